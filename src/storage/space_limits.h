#pragma once

#include "storage/store_options.h"

namespace ldfs::storage {

// The sizes and thresholds that follow from a store's capacity.
struct SpaceLimits {
  uint64_t segment_bytes = 0;
  uint64_t snapshot_interval_bytes = 0;
  uint64_t max_index_additions = 0;  // As in StoreOptions.
  // The preallocated size of each snapshot file.
  uint64_t snapshot_file_bytes = 0;
  uint64_t max_record_times = 0;  // In a snapshot, at about 10 bytes each.
  // The limit on the log segments that are prepared ahead of the current one.
  uint64_t max_lookahead_segments = 0;
  // The limit on the live bytes that one compaction round copies.
  uint64_t compaction_round_bytes = 0;
  // Space that the log never takes: for snapshot files, index pages and one compaction round.
  uint64_t internal_reserve_bytes = 0;
  // The part of `internal_reserve_bytes` that is for index pages.
  uint64_t index_reserve_bytes = 0;
  // Space that the log may take although StoreSpace::available_bytes is 0.
  uint64_t log_reserve_bytes = 0;
  // With less space available, segments with much garbage are compacted also under load.
  uint64_t low_space_bytes = 0;
  // The same for a large store, so that garbage keeps no group from being placed on it.
  uint64_t placement_space_bytes = 0;
  // With less space available, every segment with measurable garbage is compacted.
  uint64_t critical_space_bytes = 0;
  // Applied entries expire early while less than `applied_expiry_space_bytes` is available and the
  // tables of all groups take more than `applied_table_bytes`.
  uint64_t applied_expiry_space_bytes = 0;
  uint64_t applied_table_bytes = 0;
};

SpaceLimits derive_space_limits(const StoreOptions& options, uint64_t capacity_bytes);

}  // namespace ldfs::storage
