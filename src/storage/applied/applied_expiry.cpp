#include "storage/applied/applied_expiry.h"

namespace ldfs::storage {
namespace {

constexpr size_t kEntriesPerSlice = 4096;
// However small the memory budget is, the tables can hold the writes that are in flight.
constexpr size_t kMinEntryLimit = 16'384;

Duration get_pass_interval(Duration lifetime) { return std::max<Duration>(lifetime / 8, 10ms); }

bool needs_early_expiry(const StoreContext& context) {
  return context.applied_entry_count * AppliedTable::kEntryDiskBytes >
             context.limits.applied_table_bytes &&
         context.segments.get_available_bytes() < context.limits.applied_expiry_space_bytes;
}

// `get_max_time` returns the argument for each table's expire_entries().
template <typename Function>
Task<> run_expiry_pass(Clock& clock, GroupMap& groups, Function get_max_time) {
  size_t remaining_count = kEntriesPerSlice;
  for (auto next = groups.begin(); next != groups.end();) {
    AppliedTable& table = next->second.get_applied();
    remaining_count -= table.expire_entries(get_max_time(table), remaining_count);
    if (remaining_count > 0) {
      ++next;
      continue;
    }
    co_await sleep_for(clock, 1us);
    remaining_count = kEntriesPerSlice;
  }
}

}  // namespace

Task<> expire_applied_entries(StoreContext& context, GroupMap& groups) {
  const Duration lifetime = context.options.applied_entry_lifetime;
  while (true) {
    co_await sleep_for(context.clock, get_pass_interval(lifetime));
    co_await run_expiry_pass(context.clock, groups, [&](const AppliedTable& /*table*/) {
      return context.clock.now() - lifetime;
    });
  }
}

Task<> limit_applied_table_space(StoreContext& context, GroupMap& groups) {
  const Duration interval = get_pass_interval(context.options.low_space_applied_entry_lifetime);
  while (true) {
    co_await sleep_for(context.clock, interval);
    if (!needs_early_expiry(context)) continue;
    co_await run_expiry_pass(context.clock, groups,
                             std::mem_fn(&AppliedTable::get_early_expiry_time));
  }
}

void limit_applied_table_memory(const StoreContext& context, GroupMap& groups) {
  constexpr size_t kEntriesPerSearch = 128;
  const size_t limit = std::max(
      kMinEntryLimit, context.options.memory_budget_bytes / 4 / AppliedTable::kEntryMemoryBytes);
  while (context.applied_entry_count > limit) {
    const auto get_size = [](const auto& item) { return item.second.get_applied().size(); };
    AppliedTable& largest = std::ranges::max_element(groups, {}, get_size)->second.get_applied();
    largest.expire_entries(TimePoint::max(), std::min(kEntriesPerSearch, (largest.size() / 8) + 1));
  }
}

}  // namespace ldfs::storage
