// What the substitutes of a slow server mean for space, removals, restarts and restores.

#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

class SubstitutionTest : public LoadScenario {
 protected:
  static constexpr uint64_t kFullSpeed = 4 * kMiB;

  // Server 3 has an eighth of the others' speed.
  void start_load_with_slow_server(uint32_t server_count, uint64_t capacity_bytes = kGiB) {
    options_.server_count = server_count;
    options_.server.store.snapshot_interval = 1000s;
    options_.server.store.capacity_bytes = capacity_bytes;
    options_.server.store.segment_bytes = 64 * kKiB;
    options_.server.store.memory_budget_bytes = 256 * kMiB;
    start_load(128, 0s, kFullSpeed);
    get_server(3).get_disk().get_options().bytes_per_second = kFullSpeed / 8;
  }

  uint64_t sum_metric(uint64_t ServerMetrics::* field) {
    uint64_t sum = 0;
    for (const ServerNode& server : cluster_->get_servers()) {
      if (server.is_running()) sum += server.get_metrics().*field;
    }
    return sum;
  }
};

TEST_F(SubstitutionTest, CheckpointThatFitsGetsNoEnospcBesideASlowServer) {
  options_.topology.shard_count = 1;  // Each has a reserve, which is large for such small disks.
  start_load_with_slow_server(8, 20 * kMiB);
  const uint64_t checkpoint_bytes = get_status().capacity_bytes / 2 * 82 / 100;
  while (sum_metric(&ServerMetrics::written_bytes) < checkpoint_bytes) {
    ASSERT_EQ(sum_metric(&ServerMetrics::no_space_count), 0);
    run_for(20ms);
  }
  finish_load();
  EXPECT_GT(get_probe_count("manager.membership_moved"), 0);
  require_ok(cluster_->wait_until_healthy());
}

TEST_F(SubstitutionTest, HostThatAPowerCutDestroyedCanBeRemoved) {
  start_load_with_slow_server(5);
  run_for(3s);
  // The primary of a group with a substitute has its only complete copy.
  const ClusterMap map = cluster_->load_map();
  const auto group = std::ranges::find_if(map.get_groups(), &GroupEntry::is_backfill_deferred);
  ASSERT_NE(group, map.get_groups().end());
  ServerNode& lost_server = cluster_->find_server(map.get_servers()[group->members[0].server].name);
  for (ServerNode& server : cluster_->get_servers()) server.lose_power();
  run_for(3s);
  for (ServerNode& server : cluster_->get_servers()) {
    if (&server != &lost_server) server.start();
  }
  require_ok(cluster_->wait_for_status([](const ClusterStatus& status) {
    return std::ranges::count(status.servers, ServerState::kDown, &ServerStatus::state) == 1;
  }));
  run_for(3s);
  ASSERT_GT(get_status().groups.unavailable, 0);
  ASSERT_EQ(set_mode(lost_server, ServerMode::kRemoved), 0);
  finish_load();
  require_ok(cluster_->wait_until_healthy());
  EXPECT_TRUE(are_replicas_equal());
}

TEST_F(SubstitutionTest, ReturningServerThatLacksLittleCopiesUnderALoadThatDoesNotEnd) {
  start_load(128, 0s, kFullSpeed / 4);
  get_server(0).kill();
  run_for(2s);
  get_server(0).start();
  run_for(4s);
  EXPECT_EQ(get_server(0).get_metrics().backfilled_bytes, 0);
  run_for(8s);
  EXPECT_GT(get_server(0).get_metrics().backfilled_bytes, 0);
  finish_load();
}

TEST_F(SubstitutionTest, CopyingAfterARestartYieldsToARestore) {
  start_load_with_slow_server(5);
  run_for(3s);
  stop_writers();
  for (ServerNode& server : cluster_->get_servers()) server.kill();
  find_leader().restart();
  for (ServerNode& server : cluster_->get_servers()) server.start();
  require_ok(cluster_->wait_for_status(
      [](const ClusterStatus& status) { return status.health == Health::kOk; }));
  // The restore starts after the copying, which must then pause.
  wait_until("a backfill", [&] { return sum_metric(&ServerMetrics::backfilled_bytes) != 0; });
  const ClientFile file = open_file();
  const auto restore_for = [&](Duration duration) {
    for (const Duration end = get_simulator().now() + duration; get_simulator().now() < end;) {
      require_ok(read_range(file, {0, 64 * uint64_t{kStripeSize}}).status());
    }
  };
  restore_for(2s);
  const uint64_t copied_bytes = sum_metric(&ServerMetrics::backfilled_bytes);
  restore_for(2s);
  EXPECT_EQ(sum_metric(&ServerMetrics::backfilled_bytes), copied_bytes);
  EXPECT_GT(get_status().backfill_remaining_bytes, 0);
  EXPECT_EQ(get_counters().eviction_count + get_counters().link_exclusion_count, 0);
  require_ok(cluster_->wait_until_healthy());
  EXPECT_TRUE(are_replicas_equal());
}

// No gap is small, and the grace period is shorter than the backoff of an eviction.
class LargeGroupTest : public SubstitutionTest {
 protected:
  LargeGroupTest() {
    options_.manager.control.small_gap_bytes = 0;
    options_.manager.control.min_exclusion_time = 500ms;
    options_.manager.backfill_grace_period = 3s;
  }

  // Returns the member with `index` of a group that has a substitute.
  ServerNode& start_load_and_find_member(size_t index) {
    start_load_with_slow_server(6);
    // At an eighth of the speed it is evicted on some schedules, which is a second fault.
    get_server(3).get_disk().get_options().bytes_per_second = kFullSpeed / 4;
    run_for(3s);
    const ClusterMap map = cluster_->load_map();
    const auto group = std::ranges::find_if(map.get_groups(), &GroupEntry::is_backfill_deferred);
    LDFS_CHECK(group != map.get_groups().end());
    return cluster_->find_server(map.get_servers()[group->members[index].server].name);
  }

  void stall_disk(ServerNode& server, Duration duration) {
    SimulatedDiskOptions& disk = server.get_disk().get_options();
    const SimulatedDiskOptions initial_options = disk;
    for (; duration > 0s; duration -= 100ms) {
      disk.min_latency = disk.max_latency = duration;
      run_for(100ms);
    }
    disk = initial_options;
  }

  void finish_and_compare_replicas() {
    finish_load();
    require_ok(cluster_->wait_until_healthy());
    EXPECT_TRUE(are_replicas_equal());
  }
};

TEST_F(LargeGroupTest, ShortDiskStallCausesNoCopyingUntilTheLoadEnds) {
  stall_disk(start_load_and_find_member(0), 1500ms);
  EXPECT_GT(get_counters().eviction_count, 0);
  const auto count_evicted_servers = [&] {
    return std::ranges::count(get_status().servers, ServerState::kStalled, &ServerStatus::state);
  };
  for (int second = 0; second < 30 && count_evicted_servers() != 0; ++second) run_for(1s);
  ASSERT_EQ(count_evicted_servers(), 0);
  run_for(1s);
  EXPECT_EQ(sum_metric(&ServerMetrics::backfilled_bytes), 0);
  finish_and_compare_replicas();
}

TEST_F(LargeGroupTest, GroupsLeaveTheirOnlyCompleteMemberAfterALongDiskStall) {
  stall_disk(start_load_and_find_member(0), 12s);
  finish_and_compare_replicas();
  // The merge starts after 3 s, and then needs the disk of the slow server.
  EXPECT_LT(longest_write_ms_, 10000);
}

TEST_F(LargeGroupTest, KilledSubstituteHasTheGracePeriodOfATarget) {
  ServerNode& substitute = start_load_and_find_member(1);
  const ClusterMap map = cluster_->load_map();
  substitute.kill();
  run_for(2s);
  const ClusterMap later_map = cluster_->load_map();
  for (const GroupEntry& group : map.get_groups()) {
    if (map.get_servers()[group.members[1].server].name != substitute.get_name()) continue;
    EXPECT_TRUE(later_map.get_groups()[group.id].is_backfill_deferred) << "group " << group.id;
  }
  // Otherwise the copying to the slow server would take minutes.
  get_server(3).get_disk().get_options().bytes_per_second = kFullSpeed;
  for (int second = 0; second < 30 && get_status().groups.degraded != 0; ++second) run_for(1s);
  EXPECT_EQ(get_status().groups.degraded, 0);
  substitute.start();
  finish_and_compare_replicas();
}

// K34
TEST_F(SubstitutionTest, KnownFailureCheckpointThatFitsGetsEnospcBesideAVerySlowServer) {
  options_.topology.shard_count = 1;
  start_load_with_slow_server(4, 8 * kMiB);
  get_server(3).get_disk().get_options().bytes_per_second = kFullSpeed / 256;
  for (int count = 0; count < 600 && sum_metric(&ServerMetrics::no_space_count) == 0; ++count)
    run_for(1s);
  EXPECT_GT(sum_metric(&ServerMetrics::no_space_count), 0);
  EXPECT_LT(sum_metric(&ServerMetrics::written_bytes), 4 * 8 * kMiB / 2 * 80 / 100);
}

}  // namespace
}  // namespace ldfs
