#include "unit/storage/store_fixture.h"

namespace ldfs {
namespace {

using DataMapTest = StoreFixture;

TEST_F(DataMapTest, CoversAllPagesOnDiskWithAnyRangeLimit) {
  constexpr uint64_t kEndOffset = uint64_t{1} << 40;
  open_store();
  DataMap expected;
  write_data(kInode - 1, {0, 10});
  write_data(kInode + 1, {0, 10});
  for (uint64_t offset = 5; last_index < 20'000; offset += 10) {
    if (simulator.get_random().draw_below(100) == 0) offset += 3 * kBlockSize;
    append_data(kInode, {offset, offset + 10});
    expected.append_range(
        {offset / kBlockSize * kBlockSize, (((offset + 9) / kBlockSize) + 1) * kBlockSize});
  }
  commit_all();
  sync_store();
  for (const size_t max_range_count : {1, 7, 256}) {
    reopen_store();
    DataMap total;
    size_t query_count = 0;
    for (; total.end_offset < kEndOffset; ++query_count) {
      const ByteRange range{total.end_offset, kEndOffset};
      const DataMap map =
          simulator.run_task(store->map_data(kGroup, kInode, range, max_range_count)).value();
      ASSERT_GT(map.end_offset, total.end_offset);
      ASSERT_LE(map.ranges.size(), max_range_count);
      for (const ByteRange& data : map.ranges) total.append_range(data);
      total.end_offset = map.end_offset;
    }
    EXPECT_EQ(total.ranges, expected.ranges);
    EXPECT_GT(query_count, 1);
  }
}

TEST_F(DataMapTest, BlockWithDataIsNoHoleAtTheEndOfAMap) {
  constexpr uint64_t kStride = 256;
  constexpr uint64_t kEndOffset = 20'000 * kStride;
  open_store();
  for (uint64_t offset = 100; offset < kEndOffset; offset += kStride)
    append_data(kInode, {offset, offset + 10});
  commit_all();
  sync_store();
  reopen_store();
  for (uint64_t offset = 0; offset < kEndOffset;) {
    const DataMap map =
        simulator.run_task(store->map_data(kGroup, kInode, {offset, kEndOffset}, 256)).value();
    ASSERT_GT(map.end_offset, offset);
    EXPECT_EQ(map.ranges, (std::vector<ByteRange>{{offset, map.end_offset}}));
    EXPECT_EQ(map.end_offset % kBlockSize, 0);
    offset = map.end_offset;
  }
}

}  // namespace
}  // namespace ldfs
