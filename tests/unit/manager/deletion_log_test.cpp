#include "manager/deletion_log.h"

#include "namespace/deletion_record.h"
#include "unit/manager/key_value_fixture.h"

namespace ldfs {
namespace {

struct DeletionLogTest : KeyValueFixture {
  void delete_inodes(InodeId begin, InodeId end, InodeId step) {
    for (InodeId inode = begin; inode < end; inode += step) {
      database.apply_transaction({.puts = {{make_deletion_record_key(inode), ""}}});
      deleted.insert({inode, inode + 1});
    }
  }

  void fold_all_records() {
    ASSERT_EQ(run_task(log.read_deletions()), 0);
    while (log.has_records()) ASSERT_EQ(run_task(log.fold_records()), 0);
  }

  InodeSet read_with_new_log() {
    DeletionLog new_log(key_value_store);
    EXPECT_EQ(run_task(new_log.read_deletions()), 0);
    return new_log.get_inodes();
  }

  DeletionLog log{key_value_store};
  InodeSet deleted;
};

TEST_F(DeletionLogTest, KeyCountFollowsTheGapsBetweenLiveInodes) {
  delete_inodes(1, 10001, 2);
  fold_all_records();
  EXPECT_EQ(database.get_entries().size(), 5001);
  EXPECT_EQ(read_with_new_log(), deleted);

  delete_inodes(2, 10001, 2);
  EXPECT_EQ(read_with_new_log(), deleted);
  fold_all_records();
  EXPECT_EQ(database.get_entries().size(), 2);
  EXPECT_EQ(read_with_new_log(), deleted);
}

TEST_F(DeletionLogTest, ReportsEachDeletionAsNewOnce) {
  delete_inodes(1, 5, 1);
  ASSERT_EQ(run_task(log.read_deletions()), 0);
  EXPECT_EQ(log.take_new_inodes(), deleted);
  fold_all_records();
  EXPECT_TRUE(log.take_new_inodes().empty());
}

TEST_F(DeletionLogTest, FormerLeaderCannotShortenAnInterval) {
  delete_inodes(1, 3, 1);
  DeletionLog former_leader(key_value_store);
  ASSERT_EQ(run_task(former_leader.read_deletions()), 0);
  delete_inodes(3, 6, 1);
  fold_all_records();
  EXPECT_EQ(run_task(former_leader.fold_records()), ESTALE);
  EXPECT_EQ(read_with_new_log(), deleted);
}

TEST_F(DeletionLogTest, ContinuesAfterAFoldWithALostReply) {
  delete_inodes(5, 7, 1);
  ASSERT_EQ(run_task(log.read_deletions()), 0);
  inject_fault(TransactionFault::kLoseReply);
  EXPECT_EQ(run_task(log.fold_records()), ETIMEDOUT);
  delete_inodes(3, 5, 1);
  fold_all_records();
  EXPECT_EQ(database.get_entries().size(), 2);
  EXPECT_EQ(read_with_new_log(), deleted);
}

}  // namespace
}  // namespace ldfs
