#include "storage/space_limits.h"

#include <algorithm>
#include <bit>

#include "storage/segments/chunk.h"

namespace ldfs::storage {
namespace {

// Small segments keep the reserve and the preallocated space small. They exceed 16 MiB only to keep
// the number of files below 32,768.
uint64_t derive_segment_bytes(uint64_t capacity_bytes) {
  const uint64_t preferred_bytes = std::clamp(capacity_bytes / 256, 128 * kKiB, 16 * kMiB);
  return std::bit_floor(std::clamp(capacity_bytes / 16'384, preferred_bytes, kMaxSegmentSize));
}

}  // namespace

SpaceLimits derive_space_limits(const StoreOptions& options, uint64_t capacity_bytes) {
  const uint64_t segment_bytes =
      options.segment_bytes != 0 ? options.segment_bytes : derive_segment_bytes(capacity_bytes);
  const uint64_t reserve_unit = std::clamp<uint64_t>(capacity_bytes / segment_bytes / 128, 1, 8);

  SpaceLimits limits;
  limits.segment_bytes = segment_bytes;
  limits.snapshot_interval_bytes =
      std::min(options.snapshot_interval_bytes, std::max(capacity_bytes / 8, segment_bytes));
  // The index of a store with smaller segments has few pages.
  const uint64_t default_addition_count =
      segment_bytes >= 16 * kMiB ? std::min<uint64_t>(segment_bytes / kKiB, 65'536) : 0;
  limits.max_index_additions =
      options.max_index_additions != 0 ? options.max_index_additions : default_addition_count;
  constexpr uint64_t kAdditionBytes = 64;
  limits.snapshot_file_bytes =
      round_up_to_block((segment_bytes / 32) + (limits.max_index_additions * kAdditionBytes));
  limits.max_record_times = std::min<uint64_t>(segment_bytes / 256, 16'384);
  limits.max_lookahead_segments = reserve_unit;
  limits.compaction_round_bytes = reserve_unit * segment_bytes;
  limits.index_reserve_bytes = 2 * segment_bytes;
  // One segment is for compaction's partly filled output, and one is for the snapshot files.
  // The index entries of tiny records take up to a quarter of their log size.
  limits.internal_reserve_bytes = limits.index_reserve_bytes + (2 * segment_bytes) +
                                  limits.compaction_round_bytes +
                                  (limits.snapshot_interval_bytes / 4);
  limits.log_reserve_bytes = (reserve_unit + 1) * segment_bytes;
  limits.critical_space_bytes =
      std::min(capacity_bytes / 8, std::max(uint64_t{2} * kMaxStripeSize, 4 * segment_bytes));
  limits.low_space_bytes = 2 * limits.critical_space_bytes;
  limits.placement_space_bytes = capacity_bytes / 8;
  limits.applied_expiry_space_bytes = capacity_bytes / 4;
  limits.applied_table_bytes = capacity_bytes / 256;
  return limits;
}

}  // namespace ldfs::storage
