// Failover, eviction, leadership and rebalancing under load. All times are virtual.

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class PlacementTest : public Scenario {
 protected:
  PlacementTest() : Scenario(PayloadRoute::kForward) {
    options_.server_count = 4;
    options_.server.store.capacity_bytes = 128 * kMiB;
    options_.server.store.segment_bytes = kMiB;
    options_.manager.groups_per_server = 16;
  }

  void start_load(int writer_count = 8, Duration write_interval = 50ms,
                  uint64_t disk_bytes_per_second = kGiB) {
    start_cluster();
    for (const ServerNode& server : cluster_->get_servers()) {
      server.get_disk().get_options().bytes_per_second = disk_bytes_per_second;
    }
    for (int index = 0; index < writer_count; ++index) {
      const ClientFile file = open_file();
      writers_.push_back(file.client->start_task(write_records(file, write_interval)));
    }
    run_for(1s);
  }

  // Requires that no write failed, and reads every record for the history check.
  void finish_load() {
    is_stopping_ = true;
    for (const PendingResult<Status>& writer : writers_) {
      wait_until("a writer", [&] { return writer->has_value(); });
      require_ok(writer->value_or(OkStatus()));
    }
    const ClientFile file = open_file();
    for (uint64_t index = 0; index < record_count_; ++index) {
      require_ok(read_range(file, get_record_range(index)).status());
    }
  }

  uint64_t count_writes(Duration duration) {
    const uint64_t initial_count = record_count_;
    run_for(duration);
    return record_count_ - initial_count;
  }

  ClusterStatus get_status() {
    const auto status = get_simulator().run_task(cluster_->call_manager(GetStatusRequest{}));
    require_ok(status.status());
    return *status;
  }

  int set_mode(const Node& server, ServerMode mode, bool accepts_data_loss = false) {
    const SetServerModeRequest request{server.get_name(), mode, accepts_data_loss};
    return get_errno(get_simulator().run_task(cluster_->call_manager(request)).status());
  }

  ServerNode& get_server(size_t index) { return cluster_->get_servers().at(index); }

  ManagerNode& find_leader() {
    return *std::ranges::find_if(cluster_->get_managers(), [](const ManagerNode& manager) {
      return manager.is_running() && manager.get_metrics().status.is_leader;
    });
  }

  // Returns the difference between the highest and the lowest nonzero count.
  uint32_t compute_spread(uint32_t ServerStatus::* field) {
    std::vector<uint32_t> counts;
    for (const ServerStatus& server : get_status().servers) {
      if (server.*field != 0) counts.push_back(server.*field);
    }
    return std::ranges::max(counts) - std::ranges::min(counts);
  }

  int64_t longest_write_ms_ = 0;

 private:
  static ByteRange get_record_range(uint64_t index) {
    return {index * kStripeSize, (index * kStripeSize) + 4000};
  }

  Task<Status> write_records(ClientFile file, Duration interval) {
    while (!is_stopping_) {
      const Duration start = get_simulator().now();
      LDFS_CO_RETURN_IF_ERROR(
          co_await file.client->write_range(file, get_record_range(record_count_++),
                                            cluster_->get_recorder().allocate_tag(), kTimeout));
      longest_write_ms_ = std::max(longest_write_ms_, (get_simulator().now() - start) / 1ms);
      co_await sleep_for(file.client->get_clock(), interval);
    }
    co_return OkStatus();
  }

  std::vector<PendingResult<Status>> writers_;
  uint64_t record_count_ = 0;
  bool is_stopping_ = false;
};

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

TEST_F(PlacementTest, PausedServerIsReplacedAndNotEvictedWhenItResumes) {
  start_load();
  get_server(1).pause();
  run_for(4s);
  get_server(1).resume();
  require_ok(cluster_->wait_until_healthy());
  finish_load();
  EXPECT_LE(longest_write_ms_, 1300);
  EXPECT_EQ(find_leader().get_metrics().counters.eviction_count, 0);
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

TEST_F(PlacementTest, BrokenLinkBetweenServersEvictsOne) {
  start_load();
  get_network().partition(get_server(0).get_host(), get_server(1).get_host());
  run_for(4s);
  EXPECT_EQ(find_leader().get_metrics().counters.eviction_count, 1);
  run_for(15s);  // It is readmitted, and evicted again.
  finish_load();
  EXPECT_LE(longest_write_ms_, 2500);
}

TEST_F(PlacementTest, ServerWithAHungDiskIsEvicted) {
  start_load();
  SimulatedDiskOptions& disk = get_server(3).get_disk().get_options();
  disk.min_latency = disk.max_latency = 1h;
  run_for(20s);
  finish_load();
  EXPECT_LE(longest_write_ms_, 2500);
}

// The parameter selects the bottleneck: the disks, or the network.
class SaturationTest : public PlacementTest, public testing::WithParamInterface<bool> {
 protected:
  void start_saturating_load(int speed_percentage) {
    options_.server_count = 8;
    // The disks are a thousand times slower than real ones, so index snapshots must be rarer too.
    options_.server.store.snapshot_interval = 1000s;
    start_load(128, 0s, kMiB);
    for (size_t index = 0; index < 8; ++index)
      set_speed(index, index == 3 ? speed_percentage : 100);
  }

  void set_speed(size_t server_index, int percentage) {
    const ServerNode& server = get_server(server_index);
    const uint64_t bytes_per_second = kMiB * percentage / 100;
    server.get_disk().get_options().bytes_per_second = GetParam() ? kGiB : bytes_per_second;
    if (GetParam()) server.get_host().set_receive_rate(bytes_per_second);
  }

  uint64_t count_evictions() { return find_leader().get_metrics().counters.eviction_count; }
};
INSTANTIATE_TEST_SUITE_P(, SaturationTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Network" : "Disk"; });

TEST_P(SaturationTest, ThroughputRecoversFromOneServerAtAThirdOfItsSpeed) {
  start_saturating_load(100);
  run_for(2s);
  const uint64_t healthy_count = count_writes(3s);
  set_speed(3, 33);
  run_for(7s);
  EXPECT_GE(count_writes(3s), healthy_count * 8 / 10);
  finish_load();
  EXPECT_EQ(count_evictions(), 1);
}

TEST_P(SaturationTest, ServerThatWasAlwaysSlowIsEvicted) {
  start_saturating_load(33);
  run_for(1s);
  const uint64_t slow_count = count_writes(3s);
  run_for(8s);
  EXPECT_GE(count_writes(3s), 2 * slow_count);
  finish_load();
}

TEST_P(SaturationTest, SlightlySlowerServerKeepsItsGroups) {
  start_saturating_load(97);
  run_for(12s);
  EXPECT_EQ(count_evictions(), 0);
  finish_load();
}

// Without an earlier throughput, only a trial tells this server from a much slower one.
TEST_P(SaturationTest, ServerIsReadmittedIfItsEvictionGainsNothing) {
  options_.manager.eviction.trial_latency_ratio = 1;
  start_saturating_load(85);
  wait_until("a trial", [&] { return count_evictions() == 1; });
  run_for(5s);
  EXPECT_EQ(std::ranges::count(get_status().servers, ServerState::kUp, &ServerStatus::state), 8);
  run_for(8s);
  EXPECT_EQ(count_evictions(), 1);
  finish_load();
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
