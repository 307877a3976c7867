#include "unit/storage/store_fixture.h"

namespace ldfs {
namespace {

class LogWriterTest : public StoreFixture {
 public:
  LogWriterTest() {
    options.capacity_bytes = 8 * kGiB;
    options.snapshot_interval = 1h;
    open_store();
    write_data(kInode + 1, {0, 1});  // Waits until the first segment exists.
  }

  // Returns the bytes written to the disk for each byte of 100 records, written one at a time.
  double write_single_records(Duration pause) {
    constexpr int kRecordCount = 100;
    const uint64_t initial_bytes = disk.get_statistics().written_bytes;
    for (int count = 0; count < kRecordCount; ++count) {
      write_data(kInode, get_record_range(last_index));
      simulator.run_for(pause);
    }
    return static_cast<double>(disk.get_statistics().written_bytes - initial_bytes) /
           (kRecordCount * kRecordSize);
  }

  uint64_t append_delayed_record(Duration max_delay) {
    const ByteRange range = get_record_range(last_index);
    return append_extent(make_data_extent(kInode, range, {1, ++last_index}), max_delay);
  }

  Duration measure_commit_time() {
    const Duration start_time = simulator.now();
    commit_all();
    return simulator.now() - start_time;
  }

  void expect_all_records_after_power_loss() {
    reopen_store();
    commit_all();
    EXPECT_EQ(count_intact_bytes(kInode, {0, last_index * kRecordSize}),
              (last_index - 1) * kRecordSize);
  }
};

TEST_F(LogWriterTest, RecordsOfOneIterationShareOneWrite) {
  const uint64_t write_count = disk.get_statistics().write_count;
  while (last_index < 40) append_data(kInode, get_record_range(last_index));
  commit_all();
  EXPECT_EQ(disk.get_statistics().write_count - write_count, 1);
}

TEST_F(LogWriterTest, DelayedRecordsShareWrites) {
  const uint64_t write_count = disk.get_statistics().write_count;
  for (int count = 0; count < 40; ++count) {
    append_delayed_record(10ms);
    simulator.run_for(2ms);
  }
  commit_all();
  EXPECT_LE(disk.get_statistics().write_count - write_count, 11);
  expect_all_records_after_power_loss();
}

TEST_F(LogWriterTest, ShortestDelayOfBatchApplies) {
  for (const Duration max_delay : {0ms, 10ms}) {
    append_delayed_record(1h);
    append_delayed_record(max_delay);
    append_delayed_record(1h);
    EXPECT_LT(measure_commit_time(), max_delay + 5ms);
  }
}

TEST_F(LogWriterTest, LargeBatchIsNotDelayed) {
  for (int count = 0; count < 12; ++count) append_delayed_record(1h);
  EXPECT_LT(measure_commit_time(), 5ms);
}

TEST_F(LogWriterTest, SyncCancelsDelay) {
  append_delayed_record(1h);
  const Duration start_time = simulator.now();
  EXPECT_TRUE(simulator.run_task(store->sync_pending(kGroup, {1, last_index})).ok());
  EXPECT_LT(simulator.now() - start_time, 5ms);
}

TEST_F(LogWriterTest, SlowLogIsZeroedAhead) {
  EXPECT_GT(write_single_records(2ms), 1.8);
  expect_all_records_after_power_loss();
}

TEST_F(LogWriterTest, BusyDiskWritesFewZeros) {
  disk.get_options().bytes_per_second = 20 * kMiB;
  write_single_records(0s);
  EXPECT_LT(write_single_records(0s), 1.2);
}

TEST_F(LogWriterTest, BurstDoesNotOvertakeTheZeros) {
  disk.get_options().max_latency = 3ms;
  for (int round = 0; round < 10; ++round) {
    for (int count = 0; count < 30 + round; ++count) {
      simulator.run_for(10ms);
      wait_until_durable(append_data(kInode, get_record_range(last_index)));
    }
    for (int count = 0; count < 20; ++count) append_data(kInode, get_record_range(last_index));
    commit_all();
  }
  expect_all_records_after_power_loss();
}

}  // namespace
}  // namespace ldfs
