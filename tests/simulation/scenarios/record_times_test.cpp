// The order of two calls, one of which spans a restart or a reboot of all servers.

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

struct OutageVariant : NamedVariant {
  void (Node::*stop)() = nullptr;
  bool stops_managers = false;
};

class RecordTimesTest : public VariantScenario<OutageVariant> {
 protected:
  void SetUp() override {
    start_cluster();
    file_a_ = open_file();
    file_b_ = open_file();
  }

  void stop_servers() {
    for (ServerNode& server : cluster_->get_servers()) (server.*variant_.stop)();
    if (!variant_.stops_managers) return;
    for (auto& manager : cluster_->get_managers()) manager.restart();
  }
  void start_servers() {
    for (ServerNode& server : cluster_->get_servers()) server.start();
    run_for(1s);
    require_ok(cluster_->wait_until_healthy());
  }
  void restart_servers() {
    stop_servers();
    run_for(2s);
    start_servers();
  }
  void disconnect_client(const ClientFile& file) {
    for (const ServerNode& server : cluster_->get_servers()) {
      for (const NetworkFlow& flow : file.client->get_host().list_flows_to(server.get_host()))
        flow.reset();
      get_network().partition(file.client->get_host(), server.get_host());
    }
    run_for(10ms);
  }

  ClientFile file_a_;
  ClientFile file_b_;
};
LDFS_INSTANTIATE_VARIANTS(RecordTimesTest,
                          testing::Values(OutageVariant{{"Kill"}, &Node::kill},
                                          OutageVariant{{"KillWithManagers"}, &Node::kill, true},
                                          OutageVariant{{"Reboot"}, &Node::lose_power},
                                          OutageVariant{
                                              {"RebootWithManagers"}, &Node::lose_power, true}));

TEST_P(RecordTimesTest, WriteOfADisconnectedClientReplacesNoYoungerWrite) {
  for (const Duration delay : {100ms, 2000ms}) {
    file_a_ = open_file();
    file_b_ = open_file();
    disconnect_client(file_a_);
    const Mutation a = start_write(file_a_);
    run_for(delay);
    const Mutation b = write_range(file_b_);
    restart_servers();
    get_network().heal_all();
    EXPECT_EQ(wait_for_result(a), ESTALE);
    EXPECT_TRUE(is_stored(b));
  }
}

TEST_P(RecordTimesTest, OverwriteThatPrecedesTheOutageSucceeds) {
  write_range(file_b_);
  const HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a_));
  const Mutation a = start_write(file_a_);
  wait_until_held(attempt);
  restart_servers();
  EXPECT_EQ(wait_for_result(a), 0);
  EXPECT_TRUE(is_stored(a));
}

// The client notices neither the end of its connection nor the outage.
TEST_P(RecordTimesTest, OverwriteOfAnIdleClientSucceeds) {
  file_a_.client->pause();
  write_range(file_b_);
  stop_servers();
  const Mutation a = start_write(file_a_);
  run_for(2s);
  start_servers();
  restart_servers();
  file_a_.client->resume();
  EXPECT_EQ(wait_for_result(a), 0);
  EXPECT_TRUE(is_stored(a));
}

TEST_P(RecordTimesTest, TruncateThatStartsInTheOutageCutsOlderData) {
  write_range(file_b_);
  stop_servers();
  const Mutation truncate = start_truncate(file_a_, 0, kTimeout);
  run_for(5s);
  start_servers();
  EXPECT_EQ(wait_for_result(truncate), 0);
}

TEST_P(RecordTimesTest, WriteAfterTwoTruncatesSucceeds) {
  for (const uint64_t size : {uint64_t{0}, kMiB})
    ASSERT_EQ(wait_for_result(start_truncate(file_a_, size, kTimeout)), 0);
  const HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a_));
  const Mutation a = start_write(file_a_);
  wait_until_held(attempt);
  restart_servers();
  EXPECT_EQ(wait_for_result(a), 0);
}

TEST_P(RecordTimesTest, CallsThatSpanAMoveOfTheGroupReplaceOnlyOlderData) {
  for (int count = 0; count < 2; ++count) cluster_->add_server();
  run_for(10s);
  const ClientFile file_c = open_file();
  write_range(file_b_);
  run_for(20s);
  proxy_->hold_messages(match_attempts(file_a_));
  proxy_->hold_messages(match_attempts(file_c));
  const Mutation older = start_write(file_a_, kRange, 1h);
  const Mutation overtaken = start_write(file_c, kNeighborRange, 1h);
  for (const ClientFile& file : {file_a_, file_c}) file.client->pause();
  run_for(1s);
  const Mutation younger = write_range(file_b_, kNeighborRange);
  for (ServerNode* member : {&find_member(0), &find_member(1)}) {
    const SetServerModeRequest drain{member->get_name(), ServerMode::kDraining};
    require_ok(get_simulator().run_task(cluster_->call_manager(drain)).status());
    wait_for_failover(*member);
    wait_for_group([](const GroupEntry& group) { return group.holders.empty(); });
  }
  restart_servers();
  for (const ClientFile& file : {file_a_, file_c}) file.client->resume();
  EXPECT_EQ(wait_for_result(older), 0);
  EXPECT_EQ(wait_for_result(overtaken), ESTALE);
  EXPECT_TRUE(is_stored(younger));
}

// The client has never read a server's clock.
class NewClientTest : public RecordTimesTest {
 protected:
  // Returns the result of an overwrite that starts in an outage, `idle_time` after the last write.
  int overwrite_in_outage(Duration idle_time) {
    ClientNode& client = cluster_->add_client();
    for (const ServerNode& server : cluster_->get_servers())
      get_network().partition(client.get_host(), server.get_host());
    const ClientFile file = get_simulator().run_task(client.open_file({kPath}, kTimeout)).value();
    write_range(file_b_);
    run_for(idle_time);
    stop_servers();
    run_for(500ms);
    const Mutation overwrite = start_write(file);
    run_for(10s);
    start_servers();
    get_network().heal_all();
    return wait_for_result(overwrite);
  }
};
LDFS_INSTANTIATE_VARIANTS(NewClientTest,
                          testing::Values(OutageVariant{{"KillWithManagers"}, &Node::kill, true},
                                          OutageVariant{{"Reboot"}, &Node::lose_power},
                                          OutageVariant{
                                              {"RebootWithManagers"}, &Node::lose_power, true}));

TEST_P(NewClientTest, OverwriteOfOldDataSucceeds) { EXPECT_EQ(overwrite_in_outage(120s), 0); }

// Only the leader's clock links the two boots of a server.
TEST_P(NewClientTest, OverwriteOfRecentDataNeedsAClockThatSpansTheOutage) {
  const bool has_link = variant_.stop == &Node::kill || !variant_.stops_managers;
  if (!has_link) check_options_.reset();
  EXPECT_EQ(overwrite_in_outage(0s), has_link ? 0 : ESTALE);
}

// N881. No clock links the two boots: the leader changes, and the client has never read the clock
// of the backup that becomes the primary.
class UnlinkedRebootTest : public Scenario {
 protected:
  void SetUp() override {
    options_.server_count = 12;
    start_cluster();
    file_ = open_file();
    write_range(file_);
    const HeldMessages& request = proxy_->hold_messages({.type = MessageType::kResize});
    truncate_ = start_truncate(file_, 0, kTimeout);
    wait_until_held(request);
    file_.client->pause();
  }

  int finish_truncate_after_reboot() {
    ServerNode& primary = find_member(0);
    for (ServerNode& server : cluster_->get_servers()) server.lose_power();
    for (auto& manager : cluster_->get_managers()) manager.restart();
    run_for(10s);
    for (ServerNode& server : cluster_->get_servers()) server.start();
    run_for(1s);
    require_ok(cluster_->wait_until_healthy());
    primary.kill();
    wait_for_failover(primary);
    file_.client->resume();
    const int result = wait_for_result(truncate_);
    EXPECT_GT(get_probe_count("client.truncate_fences_sent"), 0);
    return result;
  }

  ClientFile file_;
  Mutation truncate_;
};

TEST_F(UnlinkedRebootTest, TruncateCutsTheReturnedWriteOfItsClient) {
  EXPECT_EQ(finish_truncate_after_reboot(), 0);
}

TEST_F(UnlinkedRebootTest, TruncateCutsNoYoungerWriteOfAnotherClient) {
  run_for(1s);
  const Mutation younger = write_range(open_file(), kNeighborRange);
  EXPECT_EQ(finish_truncate_after_reboot(), ESTALE);
  EXPECT_TRUE(is_stored(younger));
}

using TailCopyTimesTest = Scenario;

TEST_F(TailCopyTimesTest, PausedTruncateCutsNoYoungerRecordOfATailCopy) {
  options_.server_count = 5;
  options_.manager.replicas = 3;
  start_cluster();
  const ClientFile file = open_file();
  const ClientFile writer = open_file();
  const Mutation truncate = start_truncate(file, 0, kTimeout);
  file.client->pause();
  run_for(2s);
  ServerNode& primary = find_member(0);
  ServerNode& first_backup = find_member(1);
  ServerNode& second_backup = find_member(2);
  get_network().partition(primary.get_host(), second_backup.get_host());
  const Mutation write = start_write(writer);
  run_for(20ms);
  primary.kill();
  ASSERT_EQ(wait_for_result(write), 0);
  ASSERT_GT(get_probe_count("server.tail_copied"), 0);
  first_backup.kill();
  wait_for_failover(first_backup);
  file.client->resume();
  EXPECT_EQ(wait_for_result(truncate), ESTALE);
  EXPECT_TRUE(is_stored(write));
}

using TombstoneKindTest = Scenario;

// The group asks for the outcome after the coordinator has restarted.
TEST_F(TombstoneKindTest, RecoveredExtensionFailsNoLateWrite) {
  check_options_.reset();  // The extension is not recorded.
  start_cluster();
  const ClientFile writer = open_file();
  const ClientFile extender = open_file();
  const ClusterMap map = cluster_->load_map();
  ServerNode& coordinator = find_member(0);
  const ServerId coordinator_id = load_group().members.front().server;
  uint64_t offset = 0;
  do {
    offset += kStripeSize;
    group_ = locate_group(writer.get_layout(), offset);
  } while (
      std::ranges::count(map.get_groups().at(group_).members, coordinator_id, &Member::server) > 0);
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(writer));
  const Mutation write = start_write(writer, {offset, offset + 100});
  wait_until_held(attempt);
  writer.client->pause();
  run_for(1s);
  const HeldMessages& finishes =
      proxy_->hold_messages({.type = MessageType::kFinishFile, .source = &coordinator}, SIZE_MAX);
  extender.client->start_task(
      extender.client->get_unrecorded_client().extend(extender.handle, 100, {}));
  wait_until_held(finishes);
  coordinator.lose_power();
  attempt.reset_senders();
  writer.client->resume();
  EXPECT_EQ(wait_for_result(write), 0);
}

TEST_F(TombstoneKindTest, ExtensionsFailNoWriteToANewRange) {
  check_options_.reset();  // The extensions are not recorded.
  start_cluster();
  const ClientFile writer = open_file();
  const ClientFile extender = open_file();
  for (const bool is_late : {false, true}) {
    const uint64_t offset = is_late ? 4000 : 0;
    HeldMessages& attempt = proxy_->hold_messages(match_attempts(writer));
    const Mutation write = start_write(writer, {offset, offset + 2000}, 1h);
    wait_until_held(attempt);
    writer.client->pause();
    run_for(100ms);
    for (uint64_t size = offset + 1; size <= offset + 1500; ++size) {
      require_ok(get_simulator().run_task(
          extender.client->get_unrecorded_client().extend(extender.handle, size, {})));
    }
    if (is_late) {
      attempt.reset_senders();
    } else {
      attempt.release();
    }
    writer.client->resume();
    EXPECT_EQ(wait_for_result(write), 0);
  }
}

struct IdleVariant : NamedVariant {
  Duration idle_time{};
};

// N872
using PausedBackupTest = VariantScenario<IdleVariant>;
LDFS_INSTANTIATE_VARIANTS(PausedBackupTest, testing::Values(IdleVariant{{"BusyLink"}, 0s},
                                                            IdleVariant{{"IdleLink"}, 1000s}));

TEST_P(PausedBackupTest, TimedOutWriteRefusesNoLaterOne) {
  start_cluster();
  const ClientFile older_file = open_file();
  const ClientFile younger_file = open_file();
  write_range(older_file, {100, 200});
  write_range(younger_file, {200, 300});
  run_for(variant_.idle_time);
  ServerNode& primary = find_member(0);
  ServerNode& backup = find_member(1);
  backup.pause();
  const Mutation older = start_write(older_file, {0, 100}, 500ms);
  run_for(20ms);
  primary.kill();
  ASSERT_EQ(wait_for_result(older), ETIMEDOUT);
  run_for(700ms);
  const Mutation younger = start_write(younger_file, {0, 100}, kTimeout);
  run_for(1s);
  backup.resume();
  EXPECT_EQ(wait_for_result(younger), 0);
  EXPECT_TRUE(is_stored(younger));
}

}  // namespace
}  // namespace ldfs
