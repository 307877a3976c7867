// Failover, leadership and rebalancing under load.

#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

using PlacementTest = LoadScenario;

TEST_F(PlacementTest, KilledServersLoadSpreadsEvenlyAndReturns) {
  options_.server_count = 8;
  start_load();
  get_server(2).kill();
  EXPECT_EQ(get_status().health, Health::kDegraded);
  run_for(2s);
  EXPECT_LE(compute_spread(&ServerStatus::member_count), 2);
  EXPECT_LE(compute_spread(&ServerStatus::primary_count), 2);
  get_server(2).start();
  require_ok(cluster_->wait_until_healthy());
  finish_load();
  EXPECT_EQ(compute_spread(&ServerStatus::primary_count), 0);
  EXPECT_LE(longest_write_ms_, 100);
}

TEST_F(PlacementTest, ServersThatExitDuringFailoversCopyNothingAfterTheirRestart) {
  start_load();
  finish_load();
  run_for(2s);
  for (const Duration interval : {100us, 300us, 600us}) {
    for (ServerNode& server : cluster_->get_servers()) {
      server.kill();
      run_for(interval);
    }
    run_for(100ms);
    for (ServerNode& server : cluster_->get_servers()) server.start();
    require_ok(cluster_->wait_until_healthy());
    for (const ServerNode& server : cluster_->get_servers()) {
      EXPECT_EQ(server.get_metrics().backfilled_bytes, 0);
    }
  }
}

TEST_F(PlacementTest, StoppingServerHandsItsGroupsOver) {
  start_load();
  get_server(1).request_stop();
  run_for(500ms);
  EXPECT_EQ(get_server(1).get_exit_status(), OkStatus());
  finish_load();
  EXPECT_LE(longest_write_ms_, 100);
}

TEST_F(PlacementTest, SparesBackfillOnlyAfterTheGracePeriod) {
  start_load();
  get_server(0).lose_power();
  finish_load();
  run_for(options_.manager.backfill_grace_period / 2);
  EXPECT_EQ(get_server(1).get_metrics().backfilled_bytes, 0);
  EXPECT_EQ(get_status().health, Health::kDegraded);
  run_for(options_.manager.backfill_grace_period);
  EXPECT_GT(get_server(1).get_metrics().backfilled_bytes, 0);
  EXPECT_EQ(get_status().health, Health::kOk);
}

TEST_F(PlacementTest, PausedOrIsolatedManagerFailsNothingOver) {
  start_load();
  ManagerNode& manager = find_leader();
  manager.pause();
  run_for(3s);
  manager.resume();
  run_for(1s);
  for (const ServerNode& server : cluster_->get_servers()) {
    get_network().partition(manager.get_host(), server.get_host());
  }
  run_for(3s);
  for (const ServerNode& server : cluster_->get_servers()) {
    get_network().heal(manager.get_host(), server.get_host());
    run_for(200ms);
  }
  run_for(2s);
  finish_load();
  EXPECT_EQ(manager.get_metrics().counters.failover_count, 0);
}

TEST_F(PlacementTest, LeaderAndServerFailTogether) {
  options_.manager_count = 3;
  start_load();
  find_leader().kill();
  get_server(0).kill();
  run_for(3s);
  finish_load();
  EXPECT_LE(longest_write_ms_, 2500);
}

TEST_F(PlacementTest, LeaderThatReachesNoServerIsReplaced) {
  options_.manager_count = 3;
  start_load();
  get_network().isolate(find_leader().get_host());
  get_server(0).kill();
  run_for(1s);
  finish_load();
  EXPECT_LE(longest_write_ms_, 7000);
}

TEST_F(PlacementTest, ClusterGrowsAndDrainsWithAllCopiesThroughout) {
  start_load();
  const auto wait_for_rebalancing = [&] {
    require_ok(cluster_->wait_for_status([](const ClusterStatus& status) {
      EXPECT_EQ(status.health, Health::kOk);
      return status.groups.total == 128 && status.groups.moving == 0;
    }));
  };
  for (int index = 0; index < 4; ++index) cluster_->add_server();
  wait_for_rebalancing();
  EXPECT_EQ(get_status().servers.front().member_count, 32);
  for (size_t index = 4; index < 8; ++index) {
    EXPECT_EQ(set_mode(get_server(index), ServerMode::kDraining), 0);
  }
  run_for(500ms);
  wait_for_rebalancing();
  for (size_t index = 4; index < 8; ++index) get_server(index).kill();
  EXPECT_EQ(get_status().health, Health::kOk);
  finish_load();
  EXPECT_LE(longest_write_ms_, 100);
}

TEST_F(PlacementTest, ConcurrentDrainsLeaveEnoughFailureDomains) {
  start_cluster();
  std::vector<Task<StatusOr<EmptyReply>>> calls;
  for (const ServerNode& server : cluster_->get_servers()) {
    calls.push_back(
        cluster_->call_manager(SetServerModeRequest{server.get_name(), ServerMode::kDraining}));
  }
  get_simulator().run_task(wait_for_all(get_server(0).get_clock(), std::move(calls)));
  EXPECT_EQ(std::ranges::count(get_status().servers, ServerMode::kActive, &ServerStatus::mode), 2);
}

TEST_F(PlacementTest, SecondProcessCannotTakeTheNameOfARunningServer) {
  start_cluster();
  ServerNode& duplicate = cluster_->add_server();
  duplicate.kill();
  duplicate.get_disk().wipe();
  duplicate.get_options().name = get_server(0).get_name();
  duplicate.start();
  run_for(2s);
  EXPECT_EQ(get_status().failover_count, 0);

  get_server(0).kill();
  run_for(2s);
  require_ok(cluster_->wait_until_healthy());
  EXPECT_EQ(get_status().servers.size(), 4);
}

TEST_F(PlacementTest, RunningMemberIsRemovedOnlyAfterADrainAndResumesOnANewDisk) {
  start_cluster();
  ServerNode& server = get_server(0);
  EXPECT_EQ(set_mode(server, ServerMode::kRemoved), EBUSY);
  EXPECT_EQ(set_mode(server, ServerMode::kDraining), 0);
  run_for(2s);
  EXPECT_EQ(set_mode(server, ServerMode::kRemoved), 0);
  server.kill();
  server.get_disk().wipe();
  server.start();
  run_for(1s);
  EXPECT_EQ(std::ranges::count(get_status().servers, ServerMode::kActive, &ServerStatus::mode), 4);
}

TEST_F(PlacementTest, RemovingTheOnlyCopyNeedsAcceptedDataLoss) {
  options_.manager.replicas = 1;
  check_options_ = {.is_eio_allowed = true};
  start_cluster();
  const ClientFile file = open_file();
  write_range(file);
  ServerNode& server = find_member(0);
  server.kill();
  EXPECT_EQ(set_mode(server, ServerMode::kRemoved), EBUSY);
  EXPECT_EQ(set_mode(server, ServerMode::kRemoved, true), 0);
  require_ok(get_simulator().run_task(cluster_->call_manager(AcceptDataLossRequest{})).status());
  require_ok(cluster_->wait_until_healthy());
  EXPECT_EQ(get_errno(read_range(file).status()), EIO);
  EXPECT_GT(load_group().first_inode, file.get_layout().inode);
}

}  // namespace
}  // namespace ldfs
