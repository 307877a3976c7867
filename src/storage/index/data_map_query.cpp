#include "storage/index/data_map_query.h"

#include "storage/index/index_queries.h"

namespace ldfs::storage {
namespace {

// Bounds the index memory and the event loop time of one query.
constexpr size_t kMaxPagesPerQuery = 4;

ByteRange extend_to_blocks(ByteRange range) {
  return {range.begin / kBlockSize * kBlockSize,
          (range.end + kBlockSize - 1) / kBlockSize * kBlockSize};
}

// A page can begin inside a block, which the map must not show as a hole.
void end_map_at_block(DataMap& map, ByteRange range) {
  const ByteRange block = extend_to_blocks({map.end_offset, map.end_offset});
  if (block.begin <= range.begin) {
    map = {{block.intersect(range)}, std::min(block.end, range.end)};
    return;
  }
  map.end_offset = block.begin;
  if (!map.ranges.empty() && map.ranges.back().begin >= map.end_offset) map.ranges.pop_back();
  if (!map.ranges.empty()) map.ranges.back().end = std::min(map.ranges.back().end, map.end_offset);
}

}  // namespace

Task<StatusOr<DataMap>> load_data_map(ExtentIndex& index, InodeId inode, ByteRange range,
                                      size_t max_range_count) {
  const RangeList ranges(range);
  DataMap map;
  // Pages can be split during the load.
  while (map.end_offset <= range.begin) {
    LDFS_CO_RETURN_IF_ERROR(
        co_await index.load_pages(list_page_keys(index, inode, ranges, 0, kMaxPagesPerQuery)));
    map.end_offset = range.end;
    size_t page_count = 0;
    visit_page_ranges(index, inode, ranges, 0, [&](const IndexPage& page, const KeyRange& keys) {
      if (!page.contents || ++page_count > kMaxPagesPerQuery) {
        map.end_offset = keys.begin.offset;
        return VisitResult::kStop;
      }
      for (const IndexEntry& entry : page.contents->find_entries(keys)) {
        map.append_range(extend_to_blocks(entry.range).intersect(range));
        if (map.ranges.size() <= max_range_count) continue;
        map.end_offset = map.ranges.back().begin;
        map.ranges.pop_back();
        return VisitResult::kStop;
      }
      return VisitResult::kContinue;
    });
  }
  if (map.end_offset < range.end) end_map_at_block(map, range);
  co_return map;
}

}  // namespace ldfs::storage
