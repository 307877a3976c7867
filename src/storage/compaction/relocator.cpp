#include "storage/compaction/relocator.h"

#include "storage/extents/extent_reader.h"
#include "storage/index/index_queries.h"

namespace ldfs::storage {
namespace {

constexpr uint64_t kMaxBatchCost = 4 * kMiB;
// Each flush pads to a block, so batches of tiny entries share one. Their memory limits how many.
constexpr uint64_t kMinFlushCost = kMiB;
constexpr uint64_t kUnflushedEntryCost = 8;

}  // namespace

void Relocator::add_entry(ExtentIndex& index, const IndexEntry& entry) {
  if (batch_.empty() || batch_.back().index != &index) batch_.push_back({&index});
  batch_.back().old_entries.push_back(entry);
  batch_cost_.add_entry(entry);
  unflushed_cost_ += entry.range.size() + kUnflushedEntryCost;
}

bool Relocator::is_batch_full() const { return batch_cost_.get_total() >= kMaxBatchCost; }

Task<Status> Relocator::copy_batch() {
  std::vector<Task<Status>> copies;
  copies.reserve(batch_.size());
  for (Relocation& relocation : batch_) copies.push_back(copy_payload(relocation));
  Status status = co_await run_concurrently(context_.clock, std::move(copies));
  std::ranges::move(std::exchange(batch_, {}), std::back_inserter(copied_));
  batch_cost_ = {};
  if (unflushed_cost_ >= kMinFlushCost) status.Update(co_await replace_copied_entries());
  co_return status;
}

Task<Status> Relocator::finish_copying() {
  Status status = co_await copy_batch();
  status.Update(co_await replace_copied_entries());
  co_return status;
}

Task<Status> Relocator::copy_payload(Relocation& relocation) {
  const auto extents = co_await read_entries(context_, *relocation.index, relocation.old_entries,
                                             CacheMode::kBypass);
  if (extents.ok()) relocation.new_entries = writer_.append_extents(*extents);
  co_return extents.status();
}

Task<Status> Relocator::replace_copied_entries() {
  unflushed_cost_ = 0;
  Status status = co_await writer_.flush();
  for (const auto& [index, old_entries, new_entries] : copied_) {
    if (new_entries.size() > context_.options.max_page_extents) {
      co_await sleep_for(context_.clock, 1us);
    }
    if (status.ok()) status = co_await index->load_pages(list_key_ranges(new_entries));
    auto old_entry = old_entries.begin();
    for (const IndexEntry& entry : new_entries) {
      if (old_entry->get_keys().end <= entry.get_keys().begin) ++old_entry;
      if (status.ok()) index->replace_entry(old_entry->chunk, entry);
    }
    writer_.unpin_entries(new_entries);
  }
  copied_.clear();
  co_return status;
}

}  // namespace ldfs::storage
