#include "storage/log/log_format.h"
#include "unit/storage/store_fixture.h"

namespace ldfs {
namespace {

constexpr uint64_t kRunSize = 300'000;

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

  // Writes one batch of records of `size` bytes, each at another offset in its buffer. Returns how
  // many of them start at an offset of the log that needs no copy.
  int write_shifted_records(int record_count, uint64_t size) {
    std::vector<Buffer> payloads;
    for (int count = 0; count < record_count; ++count) {
      const ByteRange range = get_record_range(last_index, size);
      Extent extent = make_data_extent(kInode, range, {1, ++last_index});
      const std::string prefix(last_index * 37 % kBlockSize, 'x');
      Buffer& data = extent.payload.data;
      data = Buffer::copy_from(prefix + std::string(data.view())).slice(prefix.size(), size);
      payloads.push_back(data);
      append_extent(std::move(extent));
    }
    commit_all();
    const FileImage& image = get_first_file(".log");
    const Buffer log = image.read(0, image.get_size());
    return std::ranges::count_if(payloads, [&](const Buffer& payload) {
      const size_t offset = log.view().find(payload.view().substr(0, 64));
      return offset != std::string_view::npos &&
             log.view().substr(offset, payload.size()) == payload.view() &&
             disk.get_options().zero_copy_rule.get_gap_size(payload, offset) == 0;
    });
  }

  Duration measure_commit_time() {
    const Duration start_time = simulator.now();
    commit_all();
    return simulator.now() - start_time;
  }

  void expect_all_records_after_power_loss(uint64_t size = kRecordSize) {
    reopen_store();
    commit_all();
    EXPECT_EQ(count_intact_bytes(kInode, {0, last_index * size}), (last_index - 1) * size);
  }
};

TEST_F(LogWriterTest, RecordsOfOneIterationShareOneWrite) {
  const uint64_t write_count = disk.get_statistics().write_count;
  while (last_index < 40) append_data(kInode, get_record_range(last_index));
  commit_all();
  EXPECT_EQ(disk.get_statistics().write_count - write_count, 1);
}

TEST_F(LogWriterTest, LargeChunksAreAlignedWithinTheirCost) {
  disk.get_options().zero_copy_rule = kSectorZeroCopyRule;
  const uint64_t available_bytes = store->get_space().available_bytes;
  EXPECT_EQ(write_shifted_records(40, kRecordSize), 40);
  EXPECT_LE(available_bytes - store->get_space().available_bytes,
            40 * get_record_cost(kRecordSize));
  expect_all_records_after_power_loss();
}

TEST_F(LogWriterTest, CopiedRecordsGetNoGaps) {
  const uint64_t used_bytes = store->get_space().used_bytes;
  write_shifted_records(40, kRecordSize);
  EXPECT_EQ(store->get_space().used_bytes - used_bytes,
            storage::round_up_to_block(40 * (storage::kLogHeaderSize + kRecordSize)));
  expect_all_records_after_power_loss();
}

TEST_F(LogWriterTest, AlignedChunksCrossTheEndOfSegment) {
  disk.get_options().zero_copy_rule = kSectorZeroCopyRule;
  write_shifted_records(400, kRecordSize);
  expect_all_records_after_power_loss();
}

TEST_F(LogWriterTest, PayloadOfSeveralChunksIsContiguousAndAlignedWithinItsCost) {
  const uint64_t available_bytes = store->get_space().available_bytes;
  EXPECT_EQ(write_shifted_records(5, kRunSize), 5);
  EXPECT_LE(available_bytes - store->get_space().available_bytes, 5 * get_record_cost(kRunSize));
  expect_all_records_after_power_loss(kRunSize);
}

TEST_F(LogWriterTest, PayloadsOfSeveralChunksCrossTheEndOfSegment) {
  write_shifted_records(60, kRunSize);
  expect_all_records_after_power_loss(kRunSize);
}

TEST_F(LogWriterTest, DamagedHeaderOfRunLosesOnlyItsChunk) {
  write_shifted_records(1, kRunSize);
  write_shifted_records(2, kRunSize);
  FileImage& image = get_first_file(".log");
  // The first block has the fixture's record.
  const size_t first_header =
      image.read(0, 3 * kBlockSize).view().find_first_not_of('\0', kBlockSize);
  image.flip_bit(first_header + (storage::kLogHeaderSize * 3 / 2));
  reopen_store();
  commit_all();
  EXPECT_EQ(count_intact_bytes(kInode, {0, 4 * kRunSize}), (3 * kRunSize) - storage::kMaxChunkSize);
  EXPECT_TRUE(has_full_coverage());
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
