// List records. The model test covers their contents.
#include "unit/storage/store_fixture.h"

namespace ldfs {
namespace {

class ListTest : public StoreFixture {
 public:
  ListTest() { open_store(); }

  void write_list(InodeId inode, const RangeList& ranges) {
    append_extent(make_list_extent(inode, ranges, {1, ++last_index}));
    commit_all();
  }
  // Stores a list of 1,000 bytes whose commit only the next record in the log shows.
  void write_list_and_flip_bit(uint64_t log_offset) {
    write_list(kInode, make_strided_list({0, 10}, 30, 100));
    write_data(kInode + 1, {0, 10});
    kill_store();
    get_first_file(".log").flip_bit(log_offset);
    open_store();
  }
};

TEST_F(ListTest, RangeTakesFewBytesOfLogAndIndex) {
  constexpr uint64_t kRangeCount = 32 * 2048;
  for (uint64_t rank = 0; rank < 32; ++rank) {
    write_list(kInode, make_strided_list({16 * rank, (16 * rank) + 8}, 512, 2048));
  }
  const uint64_t log_bytes = store->get_space().used_bytes;
  EXPECT_LE(log_bytes, (8 + 4) * kRangeCount);
  sync_store();
  EXPECT_LE(store->get_space().used_bytes - log_bytes, 2 * 5 * kRangeCount);
  reopen_store();
  EXPECT_EQ(count_intact_bytes(kInode, {0, kMiB}), 8 * kRangeCount);
}

TEST_F(ListTest, ReadOfHolesInManyUnloadedPagesEnds) {
  write_list(kInode, make_strided_list({0, 8}, 16, kMaxListRanges));
  sync_store();
  reopen_store();
  EXPECT_TRUE(
      read_range(kGroup, kInode, make_strided_list({8, 16}, 16, kMaxListRanges)).extents.empty());
}

TEST_F(ListTest, CostCoversTheSpaceOfAnIrregularList) {
  RangeListBuilder builder;
  for (uint64_t offset = 0; offset < kMaxListRanges / 2 * 300; offset += 300) {
    builder.add_range({offset, offset + 1});
    builder.add_range({offset + 2, offset + 3});
  }
  const Extent extent = make_list_extent(kInode, builder.build_list(), {1, ++last_index});
  const uint64_t available_bytes = store->get_space().available_bytes;
  wait_until_durable(append_extent(extent));
  EXPECT_LE(available_bytes - store->get_space().available_bytes, get_record_cost(extent));
}

TEST_F(ListTest, DamagedPayloadMarksExactlyItsRanges) {
  write_list_and_flip_bit(117 + 500);
  const std::vector<Extent> extents = read_range(kGroup, kInode, {0, 3000}).extents;
  ASSERT_EQ(extents.size(), 100);
  for (uint64_t offset = 0; const Extent& extent : extents) {
    EXPECT_EQ(extent.kind, ExtentKind::kDamaged);
    EXPECT_EQ(extent.range, (ByteRange{offset, offset + 10}));
    offset += 30;
  }
}

TEST_F(ListTest, DamageInALargeRangeLeavesTheOthersIntact) {
  constexpr uint64_t kRecordSize = 4700;
  const RangeList ranges = make_strided_list({0, kRecordSize}, 8 * kGiB, 10);
  write_list(kInode, ranges);
  write_data(kInode + 1, {0, 10});
  kill_store();
  get_first_file(".log").flip_bit((3 * kRecordSize) + (kRecordSize / 2));
  open_store();
  for (size_t index = 0; index < ranges.size(); ++index)
    EXPECT_EQ(count_intact_bytes(kInode, ranges[index]), index == 3 ? 0 : kRecordSize) << index;
}

TEST_F(ListTest, CostCoversTheChunksOfLargeAndSmallRanges) {
  RangeListBuilder builder;
  for (uint64_t offset = 0; offset < 200 * kGiB; offset += kGiB) {
    builder.add_range({offset, offset + kMinSeparateRangeSize});
    builder.add_range({offset + kMiB, offset + kMiB + 1});
  }
  const Extent extent = make_list_extent(kInode, builder.build_list(), {1, ++last_index});
  const uint64_t available_bytes = store->get_space().available_bytes;
  wait_until_durable(append_extent(extent));
  EXPECT_LE(available_bytes - store->get_space().available_bytes, get_record_cost(extent));
}

TEST_F(ListTest, DamagedRangesLeaveTheVersionUncovered) {
  write_list_and_flip_bit(117 + 1000 + 117 + 5);
  EXPECT_EQ(store->get_commit_index(kGroup, 1), 1);
  EXPECT_FALSE(store->get_coverage(kGroup).contains_value({1, 1}));
  EXPECT_EQ(store->find_pending(kGroup, {1, 1}), nullptr);
}

TEST_F(ListTest, CompactionOfSingleBytesEnds) {
  for (uint64_t offset = 0; offset < 16 * kMiB; offset += kMiB) {
    write_list(kInode, make_strided_list({offset, offset + 1}, 2, kMaxListRanges));
  }
  simulator.run_for(30s);
  const uint64_t write_count = disk.get_statistics().write_count;
  const uint32_t checksum = compute_snapshot_checksum();
  simulator.run_for(30s);
  EXPECT_LE(disk.get_statistics().write_count, write_count + 6);  // A probe every 5 s.
  EXPECT_EQ(compute_snapshot_checksum(), checksum);
  EXPECT_FALSE(list_files(".data").empty());
  EXPECT_EQ(count_intact_bytes(kInode, {0, 16 * kMiB}), 16 * kMaxListRanges);
}

TEST_F(ListTest, DiskFilledWithSingleBytesCanBeEmptied) {
  kill_store();
  disk.wipe();
  disk.get_options().capacity = 16 * kMiB;
  open_store();
  for (uint64_t offset = 0;; offset += kMiB) {
    const Extent extent = make_list_extent(
        kInode, make_strided_list({offset, offset + 1}, 2, kMaxListRanges), {1, last_index + 1});
    if (store->get_space().available_bytes < get_record_cost(extent) || last_index % 32 == 0)
      commit_all();
    if (!wait_for_space(get_record_cost(extent))) break;
    ++last_index;
    append_extent(extent);
    simulator.run_for(1ms);
  }
  sync_store();
  delete_file(kInode);
  sync_store();
  EXPECT_TRUE(wait_for_space(8 * kMiB));
}

}  // namespace
}  // namespace ldfs
