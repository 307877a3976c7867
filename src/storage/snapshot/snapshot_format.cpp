#include "storage/snapshot/snapshot_format.h"

#include "storage/packed_rows.h"

namespace ldfs::storage {

bool IndexSnapshot::is_valid() const {
  return std::ranges::adjacent_find(directory, std::greater_equal(), &DirectoryBlock::first_key) ==
             directory.end() &&
         (directory.empty() || directory.back().first_key < kEndKey);
}

bool StoreSnapshot::is_valid() const {
  bool are_segments_valid = true;
  const bool is_unpacked = unpack_rows<3>(packed_segments, [&](const Row<3>& row) {
    const auto [id, size, written_bytes] = row;
    are_segments_valid = are_segments_valid && get_segment_number(id) > 0 &&
                         get_segment_number(id) < next_segment_number && size <= kMaxSegmentSize &&
                         size % kBlockSize == 0 && written_bytes % kBlockSize == 0;
  });
  return is_unpacked && are_segments_valid && next_segment_number <= kMaxSegmentNumber &&
         generation <= std::numeric_limits<int64_t>::max() &&
         replay_position.offset <= kMaxSegmentSize &&
         std::ranges::adjacent_find(groups, std::greater_equal(), &GroupSnapshot::group) ==
             groups.end();
}

}  // namespace ldfs::storage
