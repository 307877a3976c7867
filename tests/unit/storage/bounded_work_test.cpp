// One call, or one iteration of the event loop, does a bounded amount of work, whatever is stored.
#include "unit/storage/store_fixture.h"

namespace ldfs {
namespace {

class BoundedWorkTest : public StoreFixture {
 public:
  void write_tiny_records(uint64_t count) {
    while (last_index < count) append_data(kInode, get_record_range(last_index, 8));
    commit_all();
  }
  void end_sessions(GroupId group, Interval<uint64_t> sessions) {
    for (uint64_t session = sessions.begin; session < sessions.end; ++session) {
      store->merge_applied(group, {{{{session, 0}, 1}, {2, session}}}, {});
    }
  }
  ScanPage scan_first_page() {
    return get_checked_value(
        simulator.run_task(store->scan(kGroup, get_all_versions(), {}, 4 * kMiB)));
  }
};

TEST_F(BoundedWorkTest, ReadOfTinyRecordsReturnsASlice) {
  open_store();
  write_tiny_records(20'000);
  const auto contents = simulator.run_task(store->read(kGroup, kInode, {0, kMiB}, {}));
  EXPECT_LE(get_checked_value(contents).extents.size(), 1024);
  EXPECT_EQ(count_intact_bytes(kInode, {0, kMiB}), 8 * 20'000);
}

TEST_F(BoundedWorkTest, ScanOfTinyRecordsReturnsFewPerPage) {
  open_store();
  write_tiny_records(20'000);
  EXPECT_LE(scan_first_page().extents.size(), 2048);
  EXPECT_EQ(scan_group(kGroup).size(), 20'000);
}

TEST_F(BoundedWorkTest, ScanCountsWholeChunks) {
  open_store();
  for (InodeId inode = 1; inode <= 200; ++inode) {
    append_data(inode, {0, 128 * kKiB});
    append_extent(make_tombstone(inode, 1, {1, ++last_index}));
  }
  commit_all();
  const uint64_t read_bytes = disk.get_statistics().read_bytes;
  EXPECT_FALSE(scan_first_page().extents.empty());
  EXPECT_LE(disk.get_statistics().read_bytes - read_bytes, 5 * kMiB);
}

TEST_F(BoundedWorkTest, CompactionReadsASharedChunkOnce) {
  open_store();
  append_data(kInode, {0, 128 * kKiB});
  write_file(kInode + 1, kMiB);
  for (uint64_t offset = 0; offset < 128 * kKiB; offset += 32)
    append_data(kInode, {offset, offset + 16});
  commit_all();
  delete_file(kInode + 1);
  const uint64_t read_bytes = disk.get_statistics().read_bytes;
  simulator.run_for(30s);
  EXPECT_LE(store->get_space().used_bytes, 512 * kKiB);
  EXPECT_LE(disk.get_statistics().read_bytes - read_bytes, 2 * kMiB);
  EXPECT_EQ(count_intact_bytes(kInode, {0, kMiB}), 128 * kKiB);
}

TEST_F(BoundedWorkTest, DeletionRunsInSlicesThatSyncAwaits) {
  options.max_page_extents = 4;
  open_store();
  write_tiny_records(20'000);
  delete_file(kInode);
  EXPECT_GE(store->get_live_bytes(kGroup), 8 * 18'000);
  EXPECT_EQ(count_intact_bytes(kInode, {0, kMiB}), 0);
  sync_store();
  reopen_store();
  EXPECT_EQ(store->get_live_bytes(kGroup), 0);
}

TEST_F(BoundedWorkTest, SnapshotOfFullAppliedTableWritesOnlyItsChanges) {
  open_store();
  end_sessions(kGroup, {1, 100'001});
  sync_store();
  const uint64_t written_bytes = disk.get_statistics().written_bytes;
  end_sessions(kGroup, {100'001, 100'101});
  sync_store();
  EXPECT_LE(disk.get_statistics().written_bytes - written_bytes, 256 * kKiB);
  const size_t entry_count = store->list_applied(kGroup).size();
  reopen_store();
  EXPECT_EQ(store->list_applied(kGroup).size(), entry_count);
  EXPECT_EQ(store->get_expired_version(kGroup), (Version{2, 100'100 - entry_count}));
}

TEST_F(BoundedWorkTest, AppliedTablesShareTheMemoryBudget) {
  options.memory_budget_bytes = 12 * kMiB;
  open_store();
  end_sessions(0, {1, 100});
  size_t entry_count = 0;
  for (GroupId group = 1; group <= 32; ++group) end_sessions(group, {1, 6001});
  for (GroupId group = 1; group <= 32; ++group) {
    const size_t count = store->list_applied(group).size();
    EXPECT_GE(count, 256);
    EXPECT_EQ(store->get_expired_version(group).index, 6000 - count);
    entry_count += count;
  }
  EXPECT_LE(entry_count, 16'384);
  EXPECT_EQ(store->get_expired_version(0), Version{});
}

}  // namespace
}  // namespace ldfs
