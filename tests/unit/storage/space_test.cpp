#include <cmath>

#include "unit/storage/store_fixture.h"

namespace ldfs {
namespace {

class SpaceTest : public StoreFixture {
 public:
  double get_write_amplification(uint64_t payload_bytes) const {
    return static_cast<double>(disk.get_statistics().written_bytes) /
           static_cast<double>(payload_bytes);
  }

  void expect_deletion_makes_room(uint64_t file_size) {
    EXPECT_FALSE(wait_for_space(get_record_cost(kRecordSize)));
    EXPECT_EQ(count_intact_bytes(kInode, {0, file_size}), file_size);
    delete_file(kInode);
    EXPECT_EQ(write_file(kInode + 1, file_size / 2), file_size / 2);
    EXPECT_TRUE(failure.ok());
  }
};

TEST_F(SpaceTest, FullStoreKeepsItsReserveAndRecoversAfterDeletion) {
  open_store();
  const uint64_t file_size = write_file(kInode, kGiB);
  EXPECT_GT(file_size, options.capacity_bytes * 9 / 10);
  EXPECT_LE(disk.get_used_bytes(), options.capacity_bytes);
  EXPECT_TRUE(store->has_reserve(get_record_cost(kRecordSize)));
  EXPECT_EQ(get_errno(install_extents(kGroup, {make_data_extent(1, {0, kMiB}, {2, 1})})), ENOSPC);
  EXPECT_TRUE(install_extents(kGroup, {make_data_extent(kInode, {0, kRecordSize}, {1, 1})}).ok());
  expect_deletion_makes_room(file_size);
}

TEST_F(SpaceTest, IndexGarbageDoesNotTakeTheReserveForTombstones) {
  options.segment_bytes = 16 * kKiB;
  options.capacity_bytes = 48 * options.segment_bytes;
  open_store();
  const uint64_t file_size = write_file(kInode, kGiB, kKiB);
  // Each snapshot leaves a live page of another group in the index segments.
  for (GroupId group = 10; group < 30; ++group) {
    sync_store();
    reopen_store();  // Gives up the preallocated log segments.
    ASSERT_TRUE(install_extents(group, {make_tombstone(kInode, 0, {1, 1})}).ok());
    sync_store();
    simulator.run_for(5s);
    ASSERT_TRUE(store->has_reserve(get_record_cost(0))) << group;
    append_extent(make_tombstone(kInode, file_size, {1, ++last_index}));
    commit_all();
  }
  EXPECT_EQ(count_intact_bytes(kInode, {0, file_size}), file_size);
}

TEST(SpaceShareTest, OtherFileBytesFollowGrowingAndShrinkingStores) {
  const std::vector<SpaceShare> shares = SpaceShare::divide_disk(3);
  shares[0].publish_state(100, false);
  shares[1].publish_state(20, false);
  shares[2].publish_state(3, false);
  EXPECT_EQ(shares[0].get_other_file_bytes(), 23);
  shares[0].publish_state(40, false);
  EXPECT_EQ(shares[0].get_other_file_bytes(), 23);
  EXPECT_EQ(shares[1].get_other_file_bytes(), 43);
}

TEST_F(SpaceTest, StoreKeepsAReserveWhileItsShareIsBelowASegment) {
  constexpr uint64_t kStoreCount = 4;
  const std::vector<SpaceShare> shares = SpaceShare::divide_disk(kStoreCount);
  options.space_share = shares[0];
  options.segment_bytes = 64 * kKiB;
  open_store();
  uint64_t other_bytes = 0;
  while (store->get_space().available_bytes > 0) {
    shares[1].publish_state(other_bytes += options.segment_bytes, false);
  }
  // The other stores prepare log segments for as long as their shares have a whole one.
  shares[1].publish_state(other_bytes + (kStoreCount * options.segment_bytes), false);
  // The store's own share has only its open segment.
  ASSERT_TRUE(store->has_reserve(3 * options.segment_bytes));
  write_data(kInode, {0, 2 * options.segment_bytes});
  append_extent(make_tombstone(kInode, 100, {1, ++last_index}));
  commit_all();
  EXPECT_EQ(count_intact_bytes(kInode, {0, kBlockSize}), 100);
}

TEST_F(SpaceTest, RestartOfTheLargestStoreOfAFullDiskKeepsItsReserve) {
  options.space_share = SpaceShare::divide_disk(2)[0];
  disk.get_options().capacity = std::exchange(options.capacity_bytes, 0);
  open_store();
  write_file(kInode, kGiB);
  sync_store();
  reopen_store();
  simulator.run_for(5s);
  EXPECT_TRUE(store->has_reserve(get_record_cost(0)));
}

// Its index takes about half of the capacity, in pages that are smaller than a directory block.
class FragmentedIndexTest : public StoreFixture, public testing::WithParamInterface<uint64_t> {
 public:
  // Consecutive values of `number` are in distant pages.
  static ByteRange get_scattered_range(uint64_t number) {
    return get_record_range(number * 7919 % GetParam(), 16);
  }
};
INSTANTIATE_TEST_SUITE_P(RecordCounts, FragmentedIndexTest, testing::Values(3100, 3400, 3500));

TEST_P(FragmentedIndexTest, CompactionFreesSpaceForARepairAndEnds) {
  options.capacity_bytes = kMiB;
  options.segment_bytes = 16 * kKiB;
  options.max_page_extents = 4;
  open_store();
  const uint64_t record_count = GetParam();
  for (uint64_t number = 0; number < record_count; ++number) {
    ASSERT_TRUE(append_when_space_allows(kInode, get_scattered_range(number))) << number;
  }
  commit_all();
  simulator.run_for(5s);
  for (uint64_t step = 0; step < 50; ++step) {
    const ByteRange range = get_scattered_range(simulator.get_random().draw_below(record_count));
    const Status status =
        install_extents(kGroup, {make_data_extent(kInode, range, {1, ++last_index})});
    ASSERT_TRUE(status.ok()) << "step " << step << ": " << get_message(status);
    simulator.run_for(5s);
    const uint64_t write_count = disk.get_statistics().write_count;
    const uint32_t checksum = compute_snapshot_checksum();
    simulator.run_for(2s);
    ASSERT_LE(disk.get_statistics().write_count, write_count + 1) << step;  // A probe.
    ASSERT_EQ(compute_snapshot_checksum(), checksum) << step;
  }
  EXPECT_EQ(count_intact_bytes(kInode, {0, kMiB}), record_count * 16);
}

// K35: the reserve does not cover a snapshot that rewrites most of the index.
TEST_P(FragmentedIndexTest, KnownFailureFilesExceedTheCapacity) {
  options.capacity_bytes = kMiB;
  options.segment_bytes = 16 * kKiB;
  options.max_page_extents = 4;
  open_store();
  uint64_t peak_bytes = 0;
  for (uint64_t number = 0; number < GetParam(); ++number) {
    ASSERT_TRUE(append_when_space_allows(kInode, get_scattered_range(number))) << number;
    peak_bytes = std::max(peak_bytes, disk.get_used_bytes());
  }
  EXPECT_GT(peak_bytes, options.capacity_bytes);
}

TEST_F(SpaceTest, InstallWaitsForARunningCompaction) {
  options.capacity_bytes = 16 * kMiB;
  open_store();
  uint64_t record_count = 0;
  while (
      append_when_space_allows(kInode + (record_count % 2), get_record_range(record_count / 2))) {
    ++record_count;
  }
  delete_file(kInode + 1);
  ASSERT_LT(store->get_space().available_bytes, kMiB);
  EXPECT_TRUE(install_extents(kGroup, {make_data_extent(1, {0, kMiB}, {2, 1})}).ok());
  EXPECT_EQ(count_intact_bytes(1, {0, kMiB}), kMiB);
}

TEST_F(SpaceTest, CapacityZeroStopsBeforeTheFileSystemIsFull) {
  options.capacity_bytes = 0;
  disk.get_options().capacity = 32 * kMiB;
  open_store();
  const uint64_t file_size = write_file(kInode, kGiB);
  EXPECT_GT(file_size, 28 * kMiB);
  expect_deletion_makes_room(file_size);
}

TEST_F(SpaceTest, SurvivesFileSystemFilledByAnotherProgram) {
  open_store();
  write_file(kInode, 20 * kMiB);
  disk.get_options().capacity = disk.get_used_bytes();
  append_data(kInode + 2, {0, kMaxStripeSize});
  simulator.run_for(5s);
  EXPECT_LT(durable_sequence, last_sequence);
  expect_deletion_makes_room(20 * kMiB);
  EXPECT_EQ(count_intact_bytes(kInode + 2, {0, kMaxStripeSize}), kMaxStripeSize);
}

TEST_F(SpaceTest, SeesTheEndOfAShortageBetweenTwoMaintenancePasses) {
  open_store();
  simulator.run_for(50ms);
  const uint64_t segment_bytes = options.capacity_bytes / 256;
  const uint64_t capacity =
      std::exchange(disk.get_options().capacity, disk.get_used_bytes() + segment_bytes);
  ASSERT_TRUE(install_extents(kGroup, {make_data_extent(kInode, {0, 100}, {1, 1})}).ok());
  simulator.run_for(50ms);
  ASSERT_EQ(store->get_space().available_bytes, 0);
  disk.get_options().capacity = capacity;
  simulator.run_for(400ms);
  EXPECT_GT(store->get_space().available_bytes, options.capacity_bytes / 2);
}

TEST_F(SpaceTest, RestartsRepeatedlyOnFullFileSystem) {
  open_store();
  write_file(kInode, 20 * kMiB);
  sync_store();
  for (uint64_t round = 0; round < 4; ++round) {
    disk.get_options().capacity = disk.get_used_bytes();
    reopen_store();
    EXPECT_TRUE(install_extents(round, {make_tombstone(1, 0, {2, 1})}).ok());
    sync_store();
  }
  expect_deletion_makes_room(20 * kMiB);
}

TEST_F(SpaceTest, RotatingCheckpointsAreNotCopied) {
  open_store();
  constexpr uint64_t kRoundCount = 24;
  const uint64_t file_size = options.capacity_bytes / 10;
  for (InodeId inode = 1; inode <= kRoundCount; ++inode) {
    if (inode > 8) delete_file(inode - 8);
    ASSERT_EQ(write_file(inode, file_size), file_size);
  }
  EXPECT_LT(get_write_amplification(kRoundCount * file_size), 1.1);
}

TEST_F(SpaceTest, OverwriteInPlaceIsNotCopied) {
  options.capacity_bytes = 256 * kMiB;
  open_store();
  const uint64_t file_size = options.capacity_bytes * 8 / 10;
  for (const uint64_t record_size : {47'008, 61'001, 39'999}) {
    ASSERT_EQ(write_file(kInode, file_size, record_size), file_size);
  }
  EXPECT_LT(get_write_amplification(3 * file_size), 1.1);
}

TEST_F(SpaceTest, ZipfOverwritesAtSeventyPercentNeverRunOutOfSpace) {
  options.capacity_bytes = 16 * kMiB;
  open_store();
  const uint64_t record_count = options.capacity_bytes * 7 / 10 / kRecordSize;
  write_file(kInode, record_count * kRecordSize);
  for (uint64_t bytes = 0; bytes < 20 * options.capacity_bytes; bytes += kRecordSize) {
    const double exponent = static_cast<double>(simulator.get_random().draw_below(1000)) / 1000;
    const auto rank = static_cast<uint64_t>(std::pow(record_count, exponent));
    ASSERT_TRUE(append_when_space_allows(kInode, get_record_range(rank * 7919 % record_count)));
    ASSERT_LE(disk.get_used_bytes(), options.capacity_bytes);
  }
  commit_all();
  EXPECT_EQ(count_intact_bytes(kInode, {0, kGiB}), record_count * kRecordSize);
  EXPECT_LT(get_write_amplification(20 * options.capacity_bytes), 3);
}

TEST_F(SpaceTest, UsedBytesFallAfterDeletionAndTruncationOfInterleavedFiles) {
  open_store();
  for (uint64_t record = 0; record < 400; ++record) {
    write_data(kInode + (record % 2), get_record_range(record / 2));
  }
  const uint64_t full_bytes = store->get_space().used_bytes;
  delete_file(kInode + 1);
  simulator.run_for(5s);
  EXPECT_LT(store->get_space().used_bytes, full_bytes * 6 / 10);

  append_extent(make_tombstone(kInode, 10, {1, ++last_index}));
  commit_all();
  EXPECT_LT(store->get_space().used_bytes, full_bytes / 10);
  simulator.run_for(30s);
  EXPECT_LT(store->get_space().used_bytes, 16 * kKiB);
  EXPECT_LT(disk.get_used_bytes(), 3 * kMiB);
  EXPECT_EQ(count_intact_bytes(kInode, {0, kMiB}), 10);
}

TEST_F(SpaceTest, SpaceOfDroppedGroupIsReclaimedWhenIdle) {
  open_store();
  for (uint64_t record = 0; record < 400; ++record) {
    const ByteRange range = get_record_range(record, kRecordSize / 4);
    store->append(
        {.group = kGroup + 1, .extent = make_data_extent(kInode, range, {1, record + 1})});
    write_data(kInode, get_record_range(record));
  }
  store->commit(kGroup + 1, {1, 400});
  store->drop_group(kGroup + 1);
  simulator.run_for(10s);
  EXPECT_LT(store->get_space().used_bytes, store->get_live_bytes(kGroup) * 105 / 100);
  EXPECT_FALSE(store->get_space().is_reclaiming);
  EXPECT_EQ(count_intact_bytes(kInode, {0, kGiB}), 400 * kRecordSize);
}

TEST_F(SpaceTest, SpaceOfDroppedGroupIsReclaimedAfterARestart) {
  open_store();
  for (uint64_t record = 0; record < 400; ++record) {
    const ByteRange range = get_record_range(record, kRecordSize / 4);
    store->append(
        {.group = kGroup + 1, .extent = make_data_extent(kInode, range, {1, record + 1})});
    write_data(kInode, get_record_range(record));
  }
  store->commit(kGroup + 1, {1, 400});
  store->drop_group(kGroup + 1);
  sync_store();
  reopen_store();
  simulator.run_for(10s);
  EXPECT_LT(store->get_space().used_bytes, store->get_live_bytes(kGroup) * 105 / 100);
  EXPECT_EQ(count_intact_bytes(kInode, {0, kGiB}), 400 * kRecordSize);
}

TEST_F(SpaceTest, SegmentIsNotReusedDuringRead) {
  open_store();
  write_file(kInode, kMiB);
  sync_store();
  const SimulatedDiskOptions normal_options =
      std::exchange(disk.get_options(), {.min_latency = 5s, .max_latency = 5s});
  const Future<StatusOr<RangeContents>> result(process.get_clock());
  TaskGroup tasks;
  tasks.spawn(forward_result(store->read(kGroup, kInode, get_record_range(18), {}), result));
  simulator.run_for(1us);
  disk.get_options() = normal_options;

  delete_file(kInode);
  sync_store();
  write_file(kInode + 1, 4 * kMiB);
  ASSERT_FALSE(result.is_ready());
  const auto await_result = [](auto future) -> Task<StatusOr<RangeContents>> {
    co_return co_await future;
  };
  EXPECT_TRUE(has_expected_payload(
      get_checked_value(simulator.run_task(await_result(result))).extents.at(0)));
}

TEST_F(SpaceTest, IdleStoreStopsWriting) {
  open_store();
  write_file(kInode, kMiB);
  store->close_epoch(kGroup, 1, last_index);
  simulator.run_for(30s);
  const uint64_t write_count = disk.get_statistics().write_count;
  const uint32_t checksum = compute_snapshot_checksum();
  store->close_epoch(kGroup, 1, last_index);
  sync_store();
  simulator.run_for(30s);
  EXPECT_LE(disk.get_statistics().write_count, write_count + 6);  // A probe every 5 s.
  EXPECT_EQ(compute_snapshot_checksum(), checksum);
  EXPECT_EQ(store->get_coverage(kGroup), (VersionSet{{{{1, 0}, {2, 0}}}}));
}

}  // namespace
}  // namespace ldfs
