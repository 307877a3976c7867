#include "unit/storage/store_fixture.h"

namespace ldfs {
namespace {

Task<StatusOr<RangeContents>> await_result(Future<StatusOr<RangeContents>> result) {
  co_return co_await result;
}

class PagingTest : public StoreFixture {
 public:
  static constexpr uint64_t kExtentCount = 50'000;

  PagingTest() { open_store(); }

  void write_extents_and_reopen() {
    while (last_index < kExtentCount) append_data(kInode, get_record_range(last_index, 10));
    commit_all();
    sync_store();
    initial_statistics = disk.get_statistics();
    reopen_store();
  }
  uint64_t take_read_bytes() {
    return disk.get_statistics().read_bytes -
           std::exchange(initial_statistics, disk.get_statistics()).read_bytes;
  }

  DiskStatistics initial_statistics;
};

TEST_F(PagingTest, RecoveryAndLookupsLoadOnlyWhatTheyNeed) {
  write_extents_and_reopen();
  EXPECT_LT(take_read_bytes(), kMiB);
  EXPECT_EQ(store->find_newer_versions(kGroup, kInode, {0, 20}, {1, kExtentCount}),
            std::vector<Version>());
  EXPECT_EQ(store->find_newer_versions(kGroup, kInode, {0, 20}, {1, 1}), std::nullopt);
  ASSERT_TRUE(simulator.run_task(store->load_index(kGroup, kInode, {0, kMaxFileSize})).ok());
  EXPECT_EQ(store->find_newer_versions(kGroup, kInode, {0, 20}, {1, 1}),
            (std::vector<Version>{{1, 2}}));
  EXPECT_EQ(store->find_newer_versions(kGroup, kInode, {0, kMaxFileSize}, {}),
            (std::vector<Version>{{1, kExtentCount}}));
  EXPECT_LT(take_read_bytes(), 64 * kKiB);
}

TEST_F(PagingTest, ScatteredInsertionsRewriteNoPagesAndSurviveARestart) {
  constexpr uint64_t kStride = 500;
  options.max_index_additions = 1000;
  reopen_store();
  while (last_index < kExtentCount) append_data(kInode, get_record_range(2 * last_index, 10));
  commit_all();
  sync_store();
  // Returns the bytes that the snapshot after one insertion into each page writes.
  const auto insert_records = [&](uint64_t round) {
    for (uint64_t number = round; number < kExtentCount; number += kStride)
      append_data(kInode, get_record_range((2 * number) + 1, 10));
    commit_all();
    const uint64_t written_bytes = disk.get_statistics().written_bytes;
    sync_store();
    return disk.get_statistics().written_bytes - written_bytes;
  };
  // The pages take over 10 bytes for each extent, in each of two copies.
  for (uint64_t round = 0; round < 3; ++round) EXPECT_LT(insert_records(round), 5 * kExtentCount);
  kill_store();
  open_store();
  EXPECT_EQ(store->get_live_bytes(kGroup), 10 * last_index);
  EXPECT_EQ(count_intact_bytes(kInode, {0, 20 * kExtentCount}), 10 * last_index);
}

TEST_F(PagingTest, TruncationDropsInteriorPagesWithoutReadingThem) {
  write_extents_and_reopen();
  take_read_bytes();
  append_extent(make_tombstone(kInode, 15, {1, ++last_index}));
  commit_all();
  EXPECT_EQ(get_checked_value(simulator.run_task(store->get_file_size(kGroup, kInode))).size, 15);
  EXPECT_EQ(store->get_live_bytes(kGroup), 15);
  EXPECT_LT(take_read_bytes(), 64 * kKiB);
}

// K76: a call should remove a bounded number of pages, as for a deletion.
TEST_F(PagingTest, KnownFailureTruncationRemovesAllPagesInOneCall) {
  options.max_page_extents = 4;
  reopen_store();
  write_extents_and_reopen();
  append_extent(make_tombstone(kInode, 0, {1, ++last_index}));
  wait_until_durable(last_sequence);
  ASSERT_EQ(store->get_live_bytes(kGroup), 10 * kExtentCount);
  store->commit(kGroup, {1, last_index});
  EXPECT_LT(store->get_live_bytes(kGroup), 100);
}

TEST_F(PagingTest, ManySmallFilesLeaveNothingAfterDeletion) {
  InodeSet odd_inodes;
  for (InodeId inode = 1; inode <= 100'000; ++inode) {
    append_extent(make_tombstone(inode, 0, {1, ++last_index}));
    append_data(inode, {0, 10});
    if (inode % 2 == 1) odd_inodes.insert({inode, inode + 1});
  }
  commit_all();
  sync_store();
  reopen_store();
  store->delete_inodes(odd_inodes);
  EXPECT_EQ(count_intact_bytes(5001, {0, 10}), 0);
  EXPECT_EQ(count_intact_bytes(5002, {0, 10}), 10);
  store->delete_inodes({{{1, 100'001}}});
  simulator.run_for(5s);
  EXPECT_LT(store->get_space().used_bytes, kKiB);
}

TEST_F(PagingTest, SmallReadOfLargeRecordReadsOneChunk) {
  write_data(kInode, {0, kMaxStripeSize});
  take_read_bytes();
  EXPECT_EQ(count_intact_bytes(kInode, {3'000'000, 3'000'001}), 1);
  EXPECT_LE(take_read_bytes(), 132 * kKiB);
  EXPECT_EQ(count_intact_bytes(kInode, {3'000'001, 3'000'002}), 1);
  EXPECT_EQ(take_read_bytes(), 0);
}

TEST_F(PagingTest, ScanBypassesTheChunkCache) {
  write_data(kInode, {0, 1000});
  EXPECT_EQ(count_intact_bytes(kInode, {0, 10}), 10);
  get_first_file(".log").flip_bit(500);
  EXPECT_EQ(scan_group(kGroup).at(0).kind, ExtentKind::kDamaged);
  EXPECT_EQ(count_intact_bytes(kInode, {0, 10}), 0);
}

// N241
TEST_F(PagingTest, ChunkCacheEvictsDuringAHungPrefetch) {
  options.memory_budget_bytes = 8 * kMiB;
  reopen_store();
  write_data(kInode, {1000, 2000});
  constexpr uint64_t kRecordCount = 200;
  write_file(kInode + 1, kRecordCount * kRecordSize);
  write_data(kInode, {0, 1000});
  const Extent bad_extent = make_data_extent(kInode, {1000, 2000}, {1, 1});
  for (const auto& [name, image] : disk.get_files()) {
    const size_t offset =
        image->read(0, image->get_size()).view().find(bad_extent.payload.data.view());
    if (offset != std::string_view::npos) image->add_bad_block(offset);
  }
  disk.get_options().bad_block_latency = 24h;
  EXPECT_EQ(count_intact_bytes(kInode, {0, 1000}), 1000);  // Prefetches the bad block.

  // The cache keeps the rest of each chunk.
  for (uint64_t offset = 0; offset < kRecordCount * kRecordSize; offset += kRecordSize) {
    EXPECT_EQ(count_intact_bytes(kInode + 1, {offset, offset + 1}), 1);
  }
  take_read_bytes();
  EXPECT_EQ(count_intact_bytes(kInode + 1, {1, 2}), 1);
  EXPECT_GE(take_read_bytes(), kRecordSize);
}

// N176
TEST_F(PagingTest, CancelledReadsDoNotAccumulateBehindHungReads) {
  constexpr uint64_t kRecordCount = 6000;
  write_file(kInode, kRecordCount * kBlockSize, kBlockSize);
  sync_store();
  const auto read_record = [&](uint64_t number) {
    return store->read(kGroup, kInode, get_record_range(number, kBlockSize),
                       {.allows_read_ahead = false});
  };
  const SimulatedDiskOptions initial_options = disk.get_options();
  disk.get_options().min_latency = disk.get_options().max_latency = 10s;
  take_read_bytes();
  TaskGroup awaited_reads;
  std::vector<Future<StatusOr<RangeContents>>> results;
  for (uint64_t number = 0; number < kRecordCount; ++number) {
    const Future<StatusOr<RangeContents>> result(process.get_clock());
    TaskGroup cancelled_read;
    const bool is_awaited = number % 100 == 0;
    (is_awaited ? awaited_reads : cancelled_read)
        .spawn(forward_result(read_record(number), result));
    if (is_awaited) results.push_back(result);
    simulator.run_for(1ms);
  }
  disk.get_options() = initial_options;
  simulator.run_for(10s);
  EXPECT_LT(take_read_bytes(), 1500 * kBlockSize);
  for (const auto& result : results) {
    ASSERT_TRUE(result.is_ready());
    const RangeContents contents = get_checked_value(simulator.run_task(await_result(result)));
    EXPECT_TRUE(has_expected_payload(contents.extents.at(0)));
  }

  // No segment stays pinned.
  const std::vector<std::string> log_files = list_files(".log");
  delete_file(kInode);
  simulator.run_for(1min);
  EXPECT_FALSE(disk.get_files().contains(log_files.front()));
}

TEST_F(PagingTest, ConcurrentNeighbouringReadsAreMerged) {
  write_file(kInode, 100 * kRecordSize);
  const uint64_t read_count = disk.get_statistics().read_count;
  std::vector<Task<StatusOr<RangeContents>>> reads;
  while (reads.size() < 100) {
    reads.push_back(store->read(kGroup, kInode, get_record_range(reads.size()), {}));
  }
  for (const auto& contents :
       simulator.run_task(wait_for_all(process.get_clock(), std::move(reads)))) {
    EXPECT_TRUE(has_expected_payload(get_checked_value(contents).extents.at(0)));
  }
  EXPECT_LE(disk.get_statistics().read_count - read_count, 25);
}

TEST_F(PagingTest, SequentialReadsArePrefetched) {
  write_file(kInode, 200 * kRecordSize);
  const uint64_t read_count = disk.get_statistics().read_count;
  for (uint64_t record = 0; record < 200; ++record) {
    EXPECT_EQ(count_intact_bytes(kInode, get_record_range(record)), kRecordSize);
  }
  EXPECT_LE(disk.get_statistics().read_count - read_count, 60);
  EXPECT_LE(take_read_bytes(), 210 * kRecordSize);
}

TEST_F(PagingTest, NextStripeIsPrefetchedInEachPassOverAFile) {
  constexpr uint64_t kRecordCount = 600;
  options.memory_budget_bytes = 32 * kMiB;
  reopen_store();
  const auto get_range = [](uint64_t record) {
    return get_record_range((record / 20 * 1000) + (record % 20));
  };
  while (last_index < kRecordCount) append_data(kInode, get_range(last_index));
  commit_all();
  for (int pass = 0; pass < 2; ++pass) {
    int wait_count = 0;
    for (uint64_t record = 0; record < kRecordCount; ++record) {
      const Duration start_time = simulator.now();
      EXPECT_EQ(count_intact_bytes(kInode, get_range(record)), kRecordSize);
      if (simulator.now() - start_time >= disk.get_options().min_latency) ++wait_count;
      simulator.run_for(10ms);
    }
    EXPECT_EQ(wait_count, 1);
  }
}

TEST_F(PagingTest, UnusedPrefetchingFadesOut) {
  options.memory_budget_bytes = 8 * kMiB;
  reopen_store();
  write_file(kInode, 1000 * kRecordSize);
  for (int count = 0; count < 1000; ++count) {
    read_range(kGroup, kInode, get_record_range(simulator.get_random().draw_below(1000)));
  }
  EXPECT_LE(take_read_bytes(), 1250 * kRecordSize);
}

TEST_F(PagingTest, SupportsTheMaximumFileSize) {
  const ByteRange last_bytes{kMaxFileSize - 10, kMaxFileSize};
  write_data(kInode, last_bytes);
  append_extent(make_tombstone(kInode + 1, kMaxFileSize, {1, ++last_index}));
  commit_all();
  sync_store();
  reopen_store();
  EXPECT_EQ(count_intact_bytes(kInode, last_bytes), 10);
  EXPECT_EQ(read_range(kGroup, kInode, {0, 1}).file_size.size, kMaxFileSize);
  EXPECT_EQ(read_range(kGroup, kInode + 1, {0, 1}).file_size.size, kMaxFileSize);
}

class PageMemoryTest : public StoreFixture {
 public:
  static constexpr uint64_t kListCount = 64;  // The pages of each take about 1 MiB.
  static constexpr uint64_t kListBytes = 2 * kMaxListRanges;

  // Returns the peak memory.
  uint64_t write_lists() {
    options.memory_budget_bytes = 2 * kMiB;
    open_store();
    uint64_t peak_bytes = 0;
    for (uint64_t offset = 0; offset < kListCount * kListBytes; offset += kListBytes) {
      append_extent(make_list_extent(
          kInode, make_strided_list({offset, offset + 1}, 2, kMaxListRanges), {1, ++last_index}));
      commit_all();
      peak_bytes = std::max(peak_bytes, store->get_page_memory_bytes());
    }
    return peak_bytes;
  }
};

TEST_F(PageMemoryTest, RecordsWaitUntilChangedPagesAreUnloaded) {
  EXPECT_LT(write_lists(), 8 * kMiB);
}

TEST_F(PageMemoryTest, ConflictChecksWaitUntilPagesAreUnloaded) {
  write_lists();
  sync_store();
  reopen_store();
  std::vector<Task<Status>> loads;
  for (uint64_t offset = 0; offset < kListCount * kListBytes; offset += 4 * kKiB) {
    loads.push_back(
        store->load_index(kGroup, kInode, make_strided_list({offset, offset + 1}, 2 * kKiB, 2)));
  }
  const Future<std::vector<Status>> results(process.get_clock());
  TaskGroup tasks;
  tasks.spawn(forward_result(wait_for_all(process.get_clock(), std::move(loads)), results));
  uint64_t peak_bytes = 0;
  ASSERT_TRUE(simulator.run_until([&] {
    peak_bytes = std::max(peak_bytes, store->get_page_memory_bytes());
    return tasks.empty();
  }));
  EXPECT_GT(peak_bytes, kMiB);
  EXPECT_LT(peak_bytes, 16 * kMiB);
}

}  // namespace
}  // namespace ldfs
