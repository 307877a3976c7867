// Failures under disjoint writers that overwrite the last checkpoint.

#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

struct Overwrite : NamedVariant {
  bool restarts_primary = false;  // Otherwise it stays down.
  Duration checkpoint_interval{};
};

// The writer's fence is older than the last checkpoint, and a failure loses its first attempt.
class OverwriteTest : public VariantScenario<Overwrite> {
 protected:
  OverwriteTest() {
    options_.server_count = 4;
    options_.server.store.applied_entry_lifetime = 5s;
  }

  void check_interrupted_overwrite(const ClientFile& file,
                                   absl::FunctionRef<void()> prepare_failure) {
    run_for(variant_.checkpoint_interval);
    ServerNode& primary = find_member(0);
    const HeldMessages& attempt = proxy_->hold_messages(match_attempts(file));
    const Mutation overwrite = start_write(file);
    wait_until_held(attempt);
    file.client->pause();  // It would otherwise replace the connection.
    prepare_failure();
    variant_.restarts_primary ? primary.restart() : primary.kill();
    file.client->resume();
    EXPECT_EQ(wait_for_result(overwrite), 0);
    EXPECT_GT(get_probe_count("server.conflict"), 0);
    EXPECT_TRUE(is_stored(overwrite));
  }
};
LDFS_INSTANTIATE_VARIANTS(OverwriteTest,
                          testing::Values(Overwrite{{"Kill"}, false, 1s},
                                          Overwrite{{"Restart"}, true, 1s},
                                          Overwrite{{"KillAfterExpiry"}, false, 20s}));

TEST_P(OverwriteTest, NewPrimaryKnowsTheAgeOfReceivedRecords) {
  start_cluster();
  const ClientFile file = open_file();
  write_range(open_file());
  check_interrupted_overwrite(file, [] {});
}

// As after the substitution of a slow server, the next primary copies the last checkpoint while the
// overwrite is running.
TEST_P(OverwriteTest, NewPrimaryKnowsTheAgeOfBackfilledRecords) {
  start_cluster();
  const ClientFile file = open_file();
  ServerNode& backup = find_member(1);
  backup.pause();
  wait_for_failover(backup);
  write_range(open_file());
  HeldMessages& scans = proxy_->hold_messages({.type = MessageType::kScan}, SIZE_MAX);
  backup.resume();
  check_interrupted_overwrite(file, [&] {
    scans.release();
    require_ok(cluster_->wait_until_healthy());
    ASSERT_EQ(&find_member(1), &backup);
  });
}

// The writer's fence is older than a record, and all members restart during its call.
class GroupRestartTest : public Scenario {
 protected:
  void SetUp() override {
    start_cluster();
    file_ = open_file();
    other_file_ = open_file();
  }

  int interrupt_write(void (Node::*stop)(), absl::FunctionRef<void()> before_stop = [] {}) {
    const HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_));
    const Mutation write = start_write(file_);
    wait_until_held(attempt);
    file_.client->pause();  // It would otherwise replace the connection.
    before_stop();
    const std::array members{&find_member(0), &find_member(1)};
    for (ServerNode* member : members) (member->*stop)();
    run_for(10s);
    for (ServerNode* member : members) member->start();
    file_.client->resume();
    return wait_for_result(write);
  }

  ClientFile file_;
  ClientFile other_file_;
};

TEST_F(GroupRestartTest, SoleWriterSurvivesAKill) {
  write_range(other_file_);
  run_for(2s);
  EXPECT_EQ(interrupt_write(&Node::kill), 0);
}

TEST_F(GroupRestartTest, YoungerWriteStands) {
  Mutation younger;
  const auto write_younger = [&] {
    run_for(10ms);
    younger = write_range(other_file_);
    run_for(2s);
  };
  EXPECT_EQ(interrupt_write(&Node::kill, write_younger), ESTALE);
  EXPECT_TRUE(is_stored(younger));
}

TEST_F(GroupRestartTest, SoleWriterOfAnOldRecordSurvivesAPowerLoss) {
  write_range(other_file_);
  file_.client->pause();  // It does not learn the new fence.
  run_for(40s);
  file_.client->resume();
  for (const ServerNode& server : cluster_->get_servers())
    server.get_disk().get_options().keep_probability = 1;
  EXPECT_EQ(interrupt_write(&Node::lose_power), 0);
  EXPECT_GT(get_probe_count("server.conflict"), 0);
}

TEST_F(GroupRestartTest, RecordsAreOlderThanARestartThatWaitsForAManager) {
  file_.client->pause();  // It learns of neither the new fence nor the outage.
  write_range(other_file_);
  ManagerNode& manager = cluster_->get_managers().front();
  manager.pause();
  for (ServerNode* member : {&find_member(0), &find_member(1)}) member->restart();
  run_for(1s);
  file_.client->resume();
  const Mutation write = start_write(file_);
  run_for(1us);
  file_.client->pause();
  run_for(1s);
  manager.resume();
  run_for(5s);
  file_.client->resume();
  EXPECT_EQ(wait_for_result(write), 0);
  EXPECT_GT(get_probe_count("server.conflict"), 0);
}

struct CheckpointFault : NamedVariant {
  void (Node::*inject)() = nullptr;
  bool reopens = false;
};

// Server 0 is slow during the first checkpoint, and one of its partners fails during the second.
class SecondCheckpointTest : public LoadScenario,
                             public testing::WithParamInterface<CheckpointFault> {
 protected:
  static constexpr uint64_t kRankCount = 64;
  static constexpr uint64_t kRecordCount = 2048;

  Task<Status> write_records(ClientFile file, uint64_t first_index) {
    if (GetParam().reopens) {
      const StatusOr<ClientFile> reopened = co_await file.client->open_file({kPath}, kTimeout);
      LDFS_CO_RETURN_IF_ERROR(reopened.status());
      file = *reopened;
    }
    for (uint64_t index = first_index; index < kRecordCount; index += kRankCount) {
      const ByteRange range{index * kStripeSize, (index * kStripeSize) + 4000};
      LDFS_CO_RETURN_IF_ERROR(co_await file.client->write_range(
          file, range, cluster_->get_recorder().allocate_tag(), kTimeout));
    }
    co_return OkStatus();
  }

  void start_checkpoint(uint64_t rank_shift) {
    ranks_.clear();
    for (const ClientFile& file : files_) {
      ranks_.push_back(
          file.client->start_task(write_records(file, (ranks_.size() + rank_shift) % kRankCount)));
    }
  }

  void finish_checkpoint() {
    for (const PendingResult<Status>& rank : ranks_) {
      wait_until("a rank", [&] { return rank->has_value(); });
      require_ok(rank->value_or(OkStatus()));
    }
  }

  std::vector<ClientFile> files_;
  std::vector<PendingResult<Status>> ranks_;
};
INSTANTIATE_TEST_SUITE_P(, SecondCheckpointTest,
                         testing::Values(CheckpointFault{{"Kill"}, &Node::kill},
                                         CheckpointFault{{"Pause"}, &Node::pause},
                                         CheckpointFault{{"Restart"}, &Node::restart},
                                         CheckpointFault{{"ReopenKill"}, &Node::kill, true},
                                         CheckpointFault{{"ReopenPause"}, &Node::pause, true},
                                         CheckpointFault{{"ReopenRestart"}, &Node::restart, true}),
                         testing::PrintToStringParamName());

TEST_P(SecondCheckpointTest, FailureAfterASubstitutionFailsNoWrite) {
  options_.server_count = 6;
  // With these slow disks, the clients' rate reaches the default only by chance.
  options_.manager.control.busy_bytes_per_second = 20 * kKiB;
  options_.server.store.snapshot_interval = 1000s;
  start_cluster();
  while (files_.size() < kRankCount) files_.push_back(open_file());
  for (const ServerNode& server : cluster_->get_servers()) {
    server.get_disk().get_options().bytes_per_second = 2 * kMiB;
  }
  get_server(0).get_disk().get_options().bytes_per_second = 400 * kKiB;
  start_checkpoint(0);
  finish_checkpoint();
  ASSERT_GT(get_probe_count("manager.membership_moved"), 0);
  get_server(0).get_disk().get_options().bytes_per_second = 2 * kMiB;

  start_checkpoint(1);
  SeededRandom& random = get_simulator().get_random();
  run_for(random.draw_duration(0s, 1s));
  (get_server(random.draw_between(1, 5)).*GetParam().inject)();
  finish_checkpoint();
  require_ok(read_range(files_.front(), {0, kRecordCount * kStripeSize}).status());
}

}  // namespace
}  // namespace ldfs
