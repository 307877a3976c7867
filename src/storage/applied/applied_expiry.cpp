#include "storage/applied/applied_expiry.h"

namespace ldfs::storage {
namespace {

// A pass reads every entry, and makes the next snapshot rewrite each table that it changes.
Duration get_pass_interval(Duration lifetime) { return std::max<Duration>(lifetime / 8, 10ms); }

bool needs_early_expiry(const StoreContext& context, const GroupMap& groups) {
  uint64_t table_bytes = 0;
  for (const auto& [id, group] : groups) table_bytes += group.get_applied().get_snapshot_bytes();
  return table_bytes > context.limits.applied_table_bytes &&
         context.segments.get_available_bytes() < context.limits.applied_expiry_space_bytes;
}

}  // namespace

Task<> expire_applied_entries(StoreContext& context, GroupMap& groups) {
  while (true) {
    co_await sleep_for(context.clock, get_pass_interval(context.options.applied_entry_lifetime));
    for (auto& [id, group] : groups) group.get_applied().expire_old_entries();
  }
}

Task<> limit_applied_table_space(StoreContext& context, GroupMap& groups) {
  const Duration interval = get_pass_interval(context.options.low_space_applied_entry_lifetime);
  while (true) {
    co_await sleep_for(context.clock, interval);
    if (!needs_early_expiry(context, groups)) continue;
    for (auto& [id, group] : groups) group.get_applied().expire_entries_early();
  }
}

}  // namespace ldfs::storage
