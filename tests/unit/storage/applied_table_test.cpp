#include "unit/storage/store_fixture.h"

namespace ldfs {
namespace {

class AppliedTableTest : public StoreFixture {
 public:
  // Session n has the entry with version (2, n).
  void merge_sessions(uint64_t session_count) {
    for (uint64_t session = 1; session <= session_count; ++session) {
      store->merge_applied(kGroup, {{{{session, 0}, 1}, {2, session}}}, {});
    }
  }
  void fill_disk() { write_file(kInode, options.capacity_bytes * 4 / 5); }
  // One more session commits a write of `epoch` each second.
  void commit_periodically(Epoch epoch, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1s) {
      ++request_number;
      store->merge_applied(kGroup, {{{{0, 2}, request_number}, {epoch, request_number}}}, {});
      simulator.run_for(1s);
    }
  }

  // Their entries take more than 1/256 of the capacity.
  static constexpr uint64_t kLargeSessionCount = 4000;
  uint64_t request_number = kLargeSessionCount;
};

TEST_F(AppliedTableTest, LowWaterMarkDropsEntriesAcrossIncrementalSnapshots) {
  open_store();
  merge_sessions(100);
  while (last_index < 40) {
    write_data(kInode, {0, 1});
    sync_store();
    reopen_store();
    EXPECT_EQ(store->find_applied(kGroup, {{1, 1}, last_index}), (Version{1, last_index}));
    EXPECT_EQ(store->list_applied(kGroup).size(), 101);
  }
  EXPECT_EQ(store->get_expired_version(kGroup), Version{});
}

TEST_F(AppliedTableTest, FullTableExpiresItsLowestVersions) {
  options.max_applied_entries = 16;
  open_store();
  merge_sessions(100);
  const std::vector<AppliedWrite> writes = store->list_applied(kGroup);
  EXPECT_THAT(writes.size(), testing::AllOf(testing::Ge(14), testing::Le(16)));
  EXPECT_EQ(store->get_expired_version(kGroup), (Version{2, 100 - writes.size()}));
}

TEST_F(AppliedTableTest, EntriesExpireAfterTheirLifetime) {
  open_store();
  merge_sessions(3);
  simulator.run_for(59min);
  EXPECT_EQ(store->list_applied(kGroup).size(), 3);
  simulator.run_for(10min);
  reopen_store();
  EXPECT_TRUE(store->list_applied(kGroup).empty());
  EXPECT_EQ(store->get_expired_version(kGroup), (Version{2, 3}));
}

TEST_F(AppliedTableTest, MergingIncrementalBlobsKeepsEveryEntry) {
  open_store();
  merge_sessions(100);
  for (const Duration duration : {5s, 40s, 10s, 40s}) {
    commit_periodically(2, duration);
    sync_store();
    reopen_store();
    EXPECT_EQ(store->list_applied(kGroup).size(), 100 + request_number - kLargeSessionCount);
  }
}

TEST_F(AppliedTableTest, LargeTableExpiresEarlyOnlyOnNearlyFullDisk) {
  open_store();
  merge_sessions(kLargeSessionCount);
  commit_periodically(2, 60s);
  EXPECT_EQ(store->get_expired_version(kGroup), Version{});
  fill_disk();
  commit_periodically(2, 5s);
  EXPECT_GT(store->get_expired_version(kGroup), (Version{2, kLargeSessionCount}));
  EXPECT_LT(store->get_expired_version(kGroup), (Version{2, request_number - 10}));
  EXPECT_LT(store->list_applied(kGroup).size(), 30);
}

TEST_F(AppliedTableTest, SmallTableDoesNotExpireEarly) {
  open_store();
  fill_disk();
  commit_periodically(2, 60s);
  EXPECT_EQ(store->get_expired_version(kGroup), Version{});
}

TEST_F(AppliedTableTest, OutageDoesNotCountTowardEarlyExpiry) {
  open_store();
  fill_disk();
  merge_sessions(kLargeSessionCount);
  simulator.run_for(5min);
  commit_periodically(3, 14s);
  EXPECT_EQ(store->get_expired_version(kGroup), Version{});
  commit_periodically(3, 5s);
  EXPECT_GE(store->get_expired_version(kGroup), (Version{2, kLargeSessionCount}));
}

TEST_F(AppliedTableTest, TailCommittedAfterOutageDoesNotTriggerEarlyExpiry) {
  open_store();
  fill_disk();
  for (uint64_t session = 1; session <= kLargeSessionCount; ++session) {
    store->merge_applied(kGroup, {{{{session, 0}, 1}, {1, session}}}, {});
  }
  wait_until_durable(append_data(kInode, {0, 100}));
  simulator.run_for(5min);
  store->close_epoch(kGroup, 1, last_index);
  simulator.run_for(5s);
  EXPECT_EQ(store->get_expired_version(kGroup), Version{});
}

}  // namespace
}  // namespace ldfs
