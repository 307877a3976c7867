#pragma once

#include "storage/store_context.h"

namespace ldfs::storage {

// Writes zeros a little ahead of a log that grows slowly in small batches. The first write to a
// preallocated block also commits the file system's journal, for which the shards of a disk queue.
// After the zeros, a batch changes no metadata. See journal/disk-costs.md.
class LogZeroer {
 public:
  // `on_finish` runs when a write of zeros has ended.
  LogZeroer(StoreContext& context, Callback on_finish);

  // Call it for each batch, after its space is assigned.
  void handle_batch(SegmentId segment, uint64_t batch_bytes);
  // Whether the next `size` bytes of `segment` overlap a write of zeros that is in progress.
  bool is_blocking(SegmentId segment, uint64_t size) const;

 private:
  void update_rate(uint64_t batch_bytes);
  Task<> write_zeros(SegmentPosition position, uint64_t size);

  StoreContext& context_;
  Callback on_finish_;
  const uint64_t fill_bytes_;  // The limit of one write. 0 if the disk needs none.
  bool is_enabled_ = false;
  // The log's progress is measured in windows of `fill_bytes_`.
  TimePoint window_start_time_;
  uint64_t window_bytes_ = 0;
  uint64_t window_batch_count_ = 0;
  uint64_t next_write_bytes_;
  Duration write_duration_{};
  SegmentPosition write_begin_;
  SegmentPosition write_end_;
  TaskGroup write_;
};

}  // namespace ldfs::storage
