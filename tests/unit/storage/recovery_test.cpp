#include "storage/snapshot/root_files.h"
#include "unit/storage/store_fixture.h"

namespace ldfs {
namespace {

using storage::kLogHeaderSize;
using testing::HasSubstr;

class RecoveryTest : public StoreFixture {
 public:
  RecoveryTest() { open_store(); }

  void expect_open_is_refused(const std::string& message) {
    kill_store();
    const uint64_t write_count = disk.get_statistics().write_count;
    EXPECT_THAT(get_message(simulator.run_task(start_opening()).status()), HasSubstr(message));
    EXPECT_EQ(disk.get_statistics().write_count, write_count);
  }

  // Each record is a batch of one block.
  void write_small_records(uint64_t count) {
    while (last_index < count) write_data(kInode, get_record_range(last_index, 100));
  }
};

TEST_F(RecoveryTest, KeepsIdentityAndMapRevision) {
  const DiskId disk_id = store->get_disk_id();
  store->set_map_revision(12);
  simulator.run_for(1100ms);
  reopen_store();
  EXPECT_EQ(store->get_disk_id(), disk_id);
  EXPECT_EQ(store->get_map_revision(), 12);
}

TEST_F(RecoveryTest, RefusesAnotherClusterOrServerEvenWithoutIdentityFile) {
  options.server_name = "other";
  expect_open_is_refused("another server");
  disk.delete_file("identity");
  options.cluster_id = 2;
  expect_open_is_refused("another cluster");
}

TEST_F(RecoveryTest, RefusesUnknownFormatVersion) {
  get_first_file("identity")
      .write(0, storage::encode_envelope("body", storage::kFormatVersion + 1).view(),
             Durability::kSynced);
  expect_open_is_refused(fmt::format("format version {}", storage::kFormatVersion + 1));
}

TEST_F(RecoveryTest, EqualBitFlipsInVersionAndBodyAreDetected) {
  write_small_records(3);
  sync_store();
  kill_store();
  get_first_file("identity").flip_bit(10);
  get_first_file("identity").flip_bit(22);
  open_store();
  EXPECT_TRUE(store->get_coverage(kGroup).contains_value({1, 3}));
}

TEST_F(RecoveryTest, ReadErrorsDoNotFormatTheDisk) {
  disk.get_options().read_error_probability = 1;
  expect_open_is_refused("read");
}

TEST_F(RecoveryTest, OneSnapshotCopySuffices) {
  write_small_records(3);
  sync_store();
  for (const std::string& kept_name : list_files("checkpoint")) {
    kill_store();
    for (const std::string& name : list_files("checkpoint")) {
      if (name != kept_name) disk.get_files().at(name)->flip_bit(30);
    }
    reopen_store();
    EXPECT_TRUE(has_full_coverage());
  }
}

TEST_F(RecoveryTest, LossOfAllSnapshotsYieldsNewEmptyDisk) {
  write_small_records(3);
  const DiskId disk_id = store->get_disk_id();
  for (const std::string& name : list_files("checkpoint")) disk.delete_file(name);
  reopen_store();
  EXPECT_NE(store->get_disk_id(), disk_id);
  EXPECT_TRUE(store->list_groups().empty());
}

TEST_F(RecoveryTest, BadPayloadIsDamagedIfCommittedAndOtherwiseDropped) {
  write_small_records(3);
  get_first_file(".log").flip_bit(kLogHeaderSize);
  get_first_file(".log").flip_bit((2 * kBlockSize) + kLogHeaderSize);
  reopen_store();
  EXPECT_TRUE(store->has_damage(kGroup));
  EXPECT_EQ(store->get_coverage(kGroup), (VersionSet{{{{1, 0}, {1, 3}}}}));
  EXPECT_TRUE(store->list_pending(kGroup).empty());
  EXPECT_EQ(read_range(kGroup, kInode, {0, 100}).extents.at(0).kind, ExtentKind::kDamaged);

  ASSERT_TRUE(install_extents(kGroup, {make_data_extent(kInode, {0, 100}, {1, 1})}).ok());
  EXPECT_FALSE(store->has_damage(kGroup));
  EXPECT_EQ(count_intact_bytes(kInode, {0, 300}), 200);
}

TEST_F(RecoveryTest, ContinuesPastDamagedHeader) {
  write_small_records(4);
  get_first_file(".log").flip_bit(kBlockSize + 20);
  reopen_store();
  EXPECT_EQ(store->get_commit_index(kGroup, 1), 3);
  EXPECT_EQ(store->get_coverage(kGroup), (VersionSet{{{{1, 0}, {1, 2}}, {{1, 3}, {1, 4}}}}));
  EXPECT_TRUE(has_expected_payload(store->find_pending(kGroup, {1, 4})->extent));
}

TEST_F(RecoveryTest, PayloadThatContainsLogEntryIsNotReplayed) {
  wait_until_durable(append_data(kInode, {0, 100}));
  const Buffer log_block = get_first_file(".log").read(0, kBlockSize);
  wait_until_durable(
      append_extent({kInode, {0, kBlockSize}, {1, 2}, ExtentKind::kData, make_payload(log_block)}));
  get_first_file(".log").flip_bit(20);
  get_first_file(".log").flip_bit(kBlockSize + 20);
  reopen_store();
  EXPECT_TRUE(store->list_groups().empty());
}

TEST_F(RecoveryTest, RecordDiscardedWhileInFlightStaysDiscarded) {
  append_data(kInode, {0, kMaxStripeSize});
  store->close_epoch(kGroup, 1, std::nullopt);
  sync_store();
  reopen_store();
  EXPECT_TRUE(store->list_pending(kGroup).empty());
}

TEST_F(RecoveryTest, RecoveredRecordsSurviveLaterPowerLoss) {
  wait_until_durable(append_data(kInode, {0, 100}));
  kill_store();
  FileImage& log = get_first_file(".log");
  const Buffer log_block = log.read(0, kBlockSize);
  log.write(0, std::string(kBlockSize, '\0'), Durability::kSynced);
  log.write(0, log_block.view(), Durability::kUnsynced);
  open_store();
  disk.get_options().keep_probability = 0;
  reopen_store();
  EXPECT_NE(store->find_pending(kGroup, {1, 1}), nullptr);
}

TEST_F(RecoveryTest, ReplaysRecordsAcrossReadWindows) {
  options.segment_bytes = 64 * kMiB;
  options.capacity_bytes = 0;
  disk.get_options().capacity = 16 * kKiB * kGiB;
  reopen_store();
  write_file(kInode, 20 * kMiB);
  reopen_store();
  commit_all();
  EXPECT_EQ(count_intact_bytes(kInode, {0, 20 * kMiB}), 20 * kMiB);
}

TEST_F(RecoveryTest, MissingSegmentIsReportedAsDamageWithoutRead) {
  write_file(kInode, kMiB);
  sync_store();
  disk.delete_file(list_files(".log").at(0));
  reopen_store();
  EXPECT_TRUE(simulator.run_until([&] { return store->has_damage(kGroup); }));
  EXPECT_TRUE(has_full_coverage());
  EXPECT_EQ(read_range(kGroup, kInode, {0, 1}).extents.at(0).kind, ExtentKind::kDamaged);
  EXPECT_GE(count_intact_bytes(kInode, {0, kMiB}), 768 * kKiB);
}

TEST_F(RecoveryTest, SegmentsDeletedWhileOpenAreSalvaged) {
  write_file(kInode, kMiB);
  sync_store();
  for (const std::string& name : list_files("segment")) disk.delete_file(name);
  simulator.run_for(1min);
  reopen_store();
  EXPECT_EQ(count_intact_bytes(kInode, {0, kMiB}), kMiB);
}

TEST_F(RecoveryTest, IndexRegainsItsSecondCopy) {
  write_file(kInode, kMiB);
  for (int round = 0; round < 3; ++round) {
    simulator.run_for(20s);
    disk.delete_file(list_files(".index").back());
    reopen_store();
    EXPECT_TRUE(has_full_coverage());
  }
  EXPECT_EQ(count_intact_bytes(kInode, {0, kMiB}), kMiB);
}

TEST_F(RecoveryTest, LossOfBothDirectoryCopiesClearsCoverage) {
  write_small_records(3);
  sync_store();
  for (const std::string& name : list_files(".index")) disk.delete_file(name);
  reopen_store();
  EXPECT_TRUE(store->get_coverage(kGroup).empty());
  EXPECT_EQ(store->get_commit_index(kGroup, 1), 3);
}

TEST_F(RecoveryTest, LossOfBothPageCopiesFailsTheReadAndShrinksCoverage) {
  write_small_records(3);
  sync_store();
  for (const std::string& name : list_files(".index")) disk.get_files().at(name)->flip_bit(0);
  reopen_store();
  EXPECT_EQ(get_errno(simulator.run_task(store->read(kGroup, kInode, {0, 100}, {})).status()), EIO);
  EXPECT_EQ(store->get_loss_count(kGroup), 1);
  sync_store();
  reopen_store();
  EXPECT_TRUE(store->get_coverage(kGroup).empty());
}

TEST_F(RecoveryTest, TransientReadErrorsLoseNothing) {
  write_small_records(1);
  FileImage& log = get_first_file(".log");
  log.add_bad_block(0);
  EXPECT_EQ(count_intact_bytes(kInode, {0, 100}), 0);
  EXPECT_TRUE(store->has_damage(kGroup));
  log.write(0, log.read(0, kBlockSize).view(), Durability::kSynced);
  EXPECT_EQ(count_intact_bytes(kInode, {0, 100}), 100);
  EXPECT_FALSE(store->has_damage(kGroup));
}

TEST_F(RecoveryTest, NothingBecomesDurableAfterFailedSync) {
  write_small_records(1);
  disk.get_options().error_number = EIO;
  disk.get_options().sync_error_probability = 1;
  const uint64_t sequence = append_data(kInode, {0, 100});
  ASSERT_TRUE(simulator.run_until([&] { return !failure.ok(); }));
  disk.get_options().sync_error_probability = 0;
  append_data(kInode, {0, 100});
  EXPECT_FALSE(simulator.run_task(store->sync()).ok());
  simulator.run_for(5s);
  EXPECT_LT(durable_sequence, sequence);
}

}  // namespace
}  // namespace ldfs
