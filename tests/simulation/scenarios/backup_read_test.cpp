// Reads that a backup serves because the primary is slow.

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class BackupReadTest : public Scenario {
 protected:
  void SetUp() override {
    start_cluster();
    primary_ = &find_member(0);
    backup_ = &find_member(1);
    writer_ = open_file();
    reader_ = open_file();
    write_range(writer_, {0, kStripeCount * kStripeSize});
    primary_->get_host().set_send_rate(kMiB);
    for (uint64_t index = 0; index < 8 * kStripeCount; ++index) {
      const uint64_t offset = index % kStripeCount * kStripeSize;
      require_ok(read_range(reader_, {offset, offset + kStripeSize}).status());
    }
    proxy_->add_observer({.type = MessageType::kRead, .destination = backup_},
                         [this](const ObservedMessage& /*message*/) { ++backup_read_count_; });
  }

  // A random tenth of the reads still goes to the slow primary.
  void repeat_until_backup_is_read(absl::FunctionRef<void()> check_read) const {
    for (int count = 0; count < 10 && backup_read_count_ == 0; ++count) check_read();
    EXPECT_EQ(backup_read_count_, 1);
  }

  static constexpr uint64_t kStripeCount = 12;

  ServerNode* primary_ = nullptr;
  ServerNode* backup_ = nullptr;
  ClientFile writer_;
  ClientFile reader_;
  int backup_read_count_ = 0;
};

TEST_F(BackupReadTest, ReadsLeaveASlowPrimaryAndReturn) {
  const auto count_backup_reads = [&] {
    for (int index = 0; index < 100; ++index)
      require_ok(read_range(reader_, {0, kStripeSize}).status());
    return std::exchange(backup_read_count_, 0);
  };
  EXPECT_GT(count_backup_reads(), 70);
  EXPECT_EQ(get_probe_count("server.read_on_backup_refused"), 0);
  primary_->get_host().set_send_rate(0);
  count_backup_reads();
  EXPECT_LT(count_backup_reads(), 10);
}

// A refusal would suspend the client's reads from the backups of all groups.
TEST_F(BackupReadTest, IncompleteSpareGetsNoReads) {
  backup_->kill();
  wait_for_failover(*backup_);
  write_range(reader_);  // It learns the new route.
  for (int index = 0; index < 100; ++index) {
    require_ok(read_range(reader_, {0, kStripeSize}).status());
  }
  EXPECT_EQ(get_probe_count("server.read_on_backup_refused"), 0);
}

TEST_F(BackupReadTest, BackupThatLacksTheCommitNoticeReturnsNoOldData) {
  proxy_->hold_messages({.type = MessageType::kCommit, .source = primary_}, SIZE_MAX);
  const Mutation write = write_range(writer_);
  repeat_until_backup_is_read(
      [&] { EXPECT_EQ(read_range(reader_).value(), make_content(write.tag, write.range)); });
}

TEST_F(BackupReadTest, ReplacedBackupReturnsNoOldData) {
  cluster_->partition_nodes({backup_, reader_.client});
  wait_for_failover(*backup_);
  const Mutation write = write_range(writer_);
  repeat_until_backup_is_read(
      [&] { EXPECT_EQ(get_errno(read_range(reader_, kRange, 5s).status()), ETIMEDOUT); });
  get_network().heal_all();
  EXPECT_EQ(read_range(reader_).value(), make_content(write.tag, write.range));
}

}  // namespace
}  // namespace ldfs
