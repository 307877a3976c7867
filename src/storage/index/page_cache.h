#pragma once

#include <utility>

#include "runtime/semaphore.h"
#include "storage/index/index_page.h"
#include "storage/snapshot/snapshot_schedule.h"

namespace ldfs::storage {

// Bounds the memory of the loaded index pages of all groups by unloading the least recently used.
// It evicts only from a timer, so a loaded page stays loaded until its user suspends.
class PageCache {
 public:
  PageCache(Clock& clock, SnapshotSchedule& schedule, const BlobStore& blobs, uint64_t budget_bytes)
      : clock_(clock), schedule_(schedule), blobs_(blobs), budget_bytes_(budget_bytes) {}

  // Notes a use of a loaded page, and its current size.
  void touch_page(const PagePointer& page);
  void remove_page(IndexPage& page);
  // Delays background loading, for a bounded time, while the cache exceeds its budget.
  Task<> wait_for_memory();
  // Limits the pages that are loaded concurrently, and then waits as wait_for_memory() does.
  Task<Semaphore::Permit> acquire_load_permit(size_t page_count);
  // Returns whether an eviction since the last call has lacked pages that are wholly on disk.
  bool take_clean_page_request() { return std::exchange(needs_clean_pages_, false); }
  uint64_t get_cached_bytes() const { return cached_bytes_; }
  // Whether pages are changed or loaded faster than they can be written and unloaded.
  bool is_overloaded() const {
    return cached_bytes_ > budget_bytes_ + std::max(budget_bytes_ / 4, 4 * kMiB);
  }

 private:
  static constexpr size_t kMaxConcurrentLoads = 128;

  void schedule_eviction();
  void evict_pages();

  Clock& clock_;
  SnapshotSchedule& schedule_;
  const BlobStore& blobs_;
  uint64_t budget_bytes_;
  uint64_t cached_bytes_ = 0;
  bool needs_clean_pages_ = false;
  std::list<std::weak_ptr<IndexPage>> pages_;  // Least recently used first.
  Timer eviction_timer_{clock_};
  Condition within_budget_{clock_};
  Semaphore load_slots_{clock_, kMaxConcurrentLoads};
};

}  // namespace ldfs::storage
