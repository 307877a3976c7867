#pragma once

#include <atomic>
#include <optional>

#include "preload/memory_cursor.h"
#include "preload/protocol.h"

namespace ldfs::preload {

// The process's side of one call through a sliding window; see kAdvanceWindow. It refills the
// memory of each finished transfer, so a slow server delays only its own until they fill the slot.
class Window {
 public:
  // Whether a window can run `ranges`: they must be ascending, since it keeps no order.
  static bool is_suitable(std::span<const ListRange> ranges);

  // `step` has the token, the slot's index and the operation.
  Window(const std::atomic<int>& descriptor, const WindowStep& step, char* slot,
         std::span<const ListRange> ranges, MemoryCursor memory);
  Window(const Window&) = delete;
  Window& operator=(const Window&) = delete;
  ~Window();

  // False if the kernel has no robust mutexes.
  bool is_usable() const { return is_locked_; }
  // As ldfs_preload_transfer_list().
  ssize_t run_call();
  // For a JumpGuard. Waits for the running transfers, which must not replace later writes.
  void abandon_call();
  bool has_started_transfers() const { return cursor_.stream_position > 0; }
  // After a failure, whether the mount may still access the slot.
  bool has_running_transfers() const { return running_.any(); }

 private:
  static constexpr size_t kPageSize = 4096;
  static constexpr size_t kPageCount = kWindowSize / kPageSize;

  // A position in the call's ranges.
  struct RangeCursor {
    std::span<const ListRange> ranges;
    uint64_t consumed_length = 0;  // Of the first range.
    uint64_t stream_position = 0;
  };

  struct Extent {
    uint32_t range_count = 0;
    uint32_t byte_count = 0;

    size_t get_page_count() const;
  };

  struct RunningTransfer {
    MemoryCursor memory{{}};
    uint64_t stream_position = 0;
    Extent extent;
    uint32_t first_page = 0;
  };

  // Calls visit(ListRange) for the ranges of the transfer at `cursor`, and advances it.
  template <typename Visitor>
  Extent take_ranges(RangeCursor& cursor, Visitor visit) const;
  std::optional<size_t> find_free_pages(size_t count) const;
  void mark_pages(const RunningTransfer& transfer, bool is_used);
  bool has_more_ranges() const;
  // Adds transfers to `step_`. Returns whether there is room for another.
  bool add_transfers();
  void add_transfer(size_t first_page, Extent extent);
  void finish_transfer(size_t index);
  // Sends `step_`. Returns false, with errno set, if the call has failed.
  bool advance();

  const std::atomic<int>& descriptor_;
  WindowStep step_;
  char* slot_;
  bool is_locked_ = false;
  RangeCursor cursor_;
  MemoryCursor memory_;
  uint64_t stripe_size_ = 0;
  uint64_t short_position_ = UINT64_MAX;  // Of the first byte that a read did not return.
  TransferSet running_;
  size_t running_range_count_ = 0;
  std::array<RunningTransfer, kMaxWindowTransfers> transfers_;
  std::bitset<kPageCount> used_pages_;
  size_t next_page_ = 0;
};

}  // namespace ldfs::preload
