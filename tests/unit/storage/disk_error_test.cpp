// The store under each error code of the kernel's block layer.

#include <cstring>

#include "unit/storage/store_fixture.h"

namespace ldfs {
namespace {

class DiskErrorTest : public StoreFixture, public testing::WithParamInterface<int> {
 public:
  static constexpr ByteRange kFile{0, 8 * kRecordSize};

  DiskErrorTest() {
    faults.error_number = GetParam();
    open_store();
    write_file(kInode, kFile.size());
  }

  static bool is_write_repeated() {
    return std::ranges::count(std::array{EAGAIN, EINTR, ENOSPC, ENOMEM}, GetParam()) > 0;
  }
  void wait_for_injected_error() {
    ASSERT_TRUE(
        simulator.run_until([&] { return disk.get_statistics().injected_error_count > 0; }));
  }

  SimulatedDiskOptions& faults = disk.get_options();
};

std::string get_error_name(const testing::TestParamInfo<int>& test) {
  return strerrorname_np(test.param);
}

INSTANTIATE_TEST_SUITE_P(BlockLayer, DiskErrorTest, testing::ValuesIn(kBlockLayerErrors),
                         get_error_name);
INSTANTIATE_TEST_SUITE_P(Signal, DiskErrorTest, testing::Values(EINTR), get_error_name);

TEST_P(DiskErrorTest, BadBlockDamagesOnlyItsRecordUntilRepair) {
  get_first_file(".log").add_bad_block(kBlockSize);
  EXPECT_EQ(count_intact_bytes(kInode, kFile), kFile.size() - kRecordSize);
  EXPECT_TRUE(store->has_damage(kGroup));
  ASSERT_EQ(install_extents(kGroup, {make_data_extent(kInode, get_record_range(0), {1, 1})}),
            OkStatus());
  EXPECT_EQ(count_intact_bytes(kInode, kFile), kFile.size());
  EXPECT_EQ(failure, OkStatus());
}

TEST_P(DiskErrorTest, StartsWithBadBlockInLogTail) {
  write_data(kInode, get_record_range(8));
  get_first_file(".log").add_bad_block(kBlockSize);
  reopen_store();
  EXPECT_TRUE(store->has_damage(kGroup));
  EXPECT_EQ(count_intact_bytes(kInode, kFile), kFile.size() - kRecordSize);
}

TEST_P(DiskErrorTest, StartsWithBadBlocksInMetadata) {
  sync_store();
  for (const char* name : {"identity", "checkpoint-0", "checkpoint-3", ".index"}) {
    FileImage& file = get_first_file(name);
    for (const uint64_t offset : file.list_nonzero_blocks()) file.add_bad_block(offset);
  }
  reopen_store();
  EXPECT_TRUE(has_full_coverage());
  EXPECT_EQ(count_intact_bytes(kInode, kFile), kFile.size());
  EXPECT_FALSE(get_first_file("checkpoint-0").has_bad_block({0, kBlockSize}));
}

TEST_P(DiskErrorTest, OutageOfTheDeviceLosesNoIndexPage) {
  sync_store();
  for (const Duration outage : {500ms, 5000ms}) {
    reopen_store();
    faults.read_error_probability = 1;
    simulator.get_events().schedule(outage, [&] { faults.read_error_probability = 0; });
    const auto contents = simulator.run_task(store->read(kGroup, kInode, kFile, {}));
    EXPECT_EQ(get_errno(contents.status()), failure.ok() ? 0 : EAGAIN);
    EXPECT_TRUE(failure.ok() || outage > 1s);
    simulator.run_for(outage);
    reopen_store();
    EXPECT_TRUE(has_full_coverage());
    EXPECT_EQ(count_intact_bytes(kInode, kFile), kFile.size());
  }
}

TEST_P(DiskErrorTest, FailedWriteIsRepeatedOrFailsTheDisk) {
  faults.write_error_probability = 1;
  const uint64_t sequence = append_data(kInode, get_record_range(8));
  wait_for_injected_error();
  faults.write_error_probability = 0;
  simulator.run_for(1s);
  EXPECT_EQ(failure.ok(), is_write_repeated());
  EXPECT_EQ(durable_sequence == sequence, is_write_repeated());
  if (!is_write_repeated()) return;
  reopen_store();
  EXPECT_TRUE(has_expected_payload(store->find_pending(kGroup, {1, last_index})->extent));
}

TEST_P(DiskErrorTest, FailedSyncIsNeverRepeated) {
  sync_store();
  simulator.run_for(5s);
  faults.sync_error_probability = 1;
  // The first sync is that of the directory, for the new data segment.
  const Future<Status> result(process.get_clock());
  TaskGroup tasks;
  tasks.spawn(forward_result(
      store->install(kGroup, {make_data_extent(kInode + 1, {0, 100}, {1, 1})}, 0), result));
  wait_for_injected_error();
  faults.sync_error_probability = 0;
  const uint64_t sequence = append_data(kInode, get_record_range(8));
  simulator.run_for(5s);
  EXPECT_EQ(disk.get_statistics().injected_error_count, 1);
  EXPECT_FALSE(failure.ok());
  EXPECT_LT(durable_sequence, sequence);
}

TEST_P(DiskErrorTest, IdleDeadDiskFails) {
  simulator.run_for(1min);
  faults.read_error_probability = 1;
  simulator.run_for(10s);
  EXPECT_FALSE(failure.ok());
}

}  // namespace
}  // namespace ldfs
