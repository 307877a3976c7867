// Reclamation of space that does not depend on free space, idle time or the previous capacity.
#include "unit/storage/store_fixture.h"

namespace ldfs {
namespace {

class FullFileSystemTest : public StoreFixture {
 protected:
  FullFileSystemTest() { open_store(); }

  void fill_file_system() { disk.get_options().capacity = disk.get_used_bytes(); }
  // Leaves a few bytes of another file in each segment.
  void write_beside_log(uint64_t size) {
    for (uint64_t number = 0; number < size / kRecordSize; ++number) {
      append_data(kInode, get_record_range(number));
      write_data(kInode + 1, get_record_range(number, 80));
    }
  }
  uint64_t get_available_bytes() const { return store->get_space().available_bytes; }
};

TEST_F(FullFileSystemTest, CompactionReclaimsDeletedFile) {
  write_beside_log(30 * kMiB);
  simulator.run_for(30s);
  fill_file_system();
  append_data(kInode + 2, {0, kMaxStripeSize});
  simulator.run_for(5s);
  delete_file(kInode);
  simulator.run_for(30s);
  EXPECT_GT(get_available_bytes(), 15 * kMiB);
  EXPECT_EQ(durable_sequence, last_sequence);
  EXPECT_EQ(count_intact_bytes(kInode + 1, {0, kMiB}), 30 * kMiB / kRecordSize * 80);
}

TEST_F(FullFileSystemTest, SnapshotsContinueWithoutLimit) {
  constexpr InodeId kFirstInode = 100;
  constexpr InodeId kEndInode = 700;
  write_file(kInode, 20 * kMiB);
  for (InodeId inode = kFirstInode; inode <= kEndInode; ++inode) append_data(inode, {0, 8});
  commit_all();
  simulator.run_for(30s);
  for (InodeId inode = kFirstInode; inode < kEndInode; ++inode) {
    fill_file_system();
    delete_file(inode);
    simulator.run_for(1300ms);
  }
  delete_file(kInode);
  simulator.run_for(5s);
  EXPECT_GT(get_available_bytes(), 10 * kMiB);
}

TEST_F(FullFileSystemTest, SyncOfRecordWithoutSpaceFails) {
  simulator.run_for(5s);
  fill_file_system();
  append_data(kInode, {0, kMaxStripeSize});
  EXPECT_EQ(get_errno(simulator.run_task(store->try_sync())), ENOSPC);
  EXPECT_EQ(get_errno(simulator.run_task(store->sync_pending(kGroup, {1, last_index}))), ENOSPC);
}

TEST_F(FullFileSystemTest, InstallReclaimsGarbageUnderLoad) {
  write_beside_log(30 * kMiB);
  delete_file(kInode);
  Status status = make_error(ENOSPC, "no attempt");
  for (uint64_t number = 0; number < 30 && !status.ok(); ++number) {
    write_data(kInode + 2, get_record_range(number, 80));
    status = simulator.run_task(
        store->install(kGroup + 1, {make_data_extent(1, {0, kMiB}, {1, 1})}, 40 * kMiB));
    simulator.run_for(300ms);
  }
  EXPECT_EQ(status, OkStatus());
}

TEST_F(FullFileSystemTest, LoweredCapacityIsUsable) {
  kill_store();
  disk.wipe();
  options.capacity_bytes = 4 * kGiB;
  open_store();
  write_file(kInode, kMiB);
  sync_store();
  options.capacity_bytes = 32 * kMiB;
  reopen_store();
  simulator.run_for(30s);
  EXPECT_GT(get_available_bytes(), 20 * kMiB);
  EXPECT_EQ(count_intact_bytes(kInode, {0, kMiB}), kMiB);
}

}  // namespace
}  // namespace ldfs
