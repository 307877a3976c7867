// Slow servers in a saturated cluster.

#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

// The parameter selects the bottleneck: the disks, or the network.
class BalancingTest : public LoadScenario, public testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kServerCount = 8;
  static constexpr size_t kSlowIndex = 3;
  static constexpr uint64_t kFullSpeed = 4 * kMiB;

  void start_saturating_load(int speed_percentage) {
    options_.server_count = kServerCount;
    // The disks are 400 times slower than real ones, so index snapshots must be rarer too.
    options_.server.store.snapshot_interval = 1000s;
    options_.server.store.capacity_bytes = kGiB;
    options_.server.store.memory_budget_bytes = 256 * kMiB;
    start_load(128, 0s, kFullSpeed);
    for (size_t index = 0; index < kServerCount; ++index) {
      set_speed(index, index == kSlowIndex ? speed_percentage : 100);
    }
  }

  void set_speed(size_t server_index, int percentage) {
    const ServerNode& server = get_server(server_index);
    const uint64_t bytes_per_second = kFullSpeed * percentage / 100;
    server.get_disk().get_options().bytes_per_second = GetParam() ? kGiB : bytes_per_second;
    if (GetParam()) server.get_host().set_receive_rate(bytes_per_second);
  }

  uint64_t sum_metric(uint64_t ServerMetrics::* field) {
    uint64_t sum = 0;
    for (const ServerNode& server : cluster_->get_servers()) sum += server.get_metrics().*field;
    return sum;
  }
};
INSTANTIATE_TEST_SUITE_P(, BalancingTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Network" : "Disk"; });

TEST_P(BalancingTest, ThroughputRecoversAndCopyingWaitsForTheEndOfTheLoad) {
  start_saturating_load(100);
  const uint64_t healthy_count = count_writes(1s);
  set_speed(kSlowIndex, 25);
  run_for(2s);
  EXPECT_GE(count_writes(1s), healthy_count * 8 / 10);
  EXPECT_EQ(sum_metric(&ServerMetrics::backfilled_bytes), 0);
  const ClusterStatus status = get_status();
  EXPECT_EQ(status.health, Health::kOk);
  EXPECT_EQ(std::ranges::count(status.servers, ServerState::kSlow, &ServerStatus::state), 1);
  finish_load();
  require_ok(cluster_->wait_until_healthy());
  EXPECT_TRUE(are_replicas_equal());
}

TEST_P(BalancingTest, ServerThatWasAlwaysSlowKeepsAShareWithoutOscillation) {
  start_saturating_load(70);
  run_for(4s);
  const uint64_t settled_count = get_counters().epoch_change_count;
  run_for(4s);
  // The slow server has 32 groups.
  EXPECT_LE(get_counters().epoch_change_count - settled_count, 64);
  for (const ServerStatus& server : get_status().servers) EXPECT_GE(server.member_count, 12);
  finish_load();
  require_ok(cluster_->wait_until_healthy());
}

TEST_P(BalancingTest, ThroughputDoublesDespiteAServerThatWasAlwaysSlow) {
  start_saturating_load(33);
  run_for(3s);
  // With equal shares, every server stores the slow one's rate of 4,000-byte records.
  const uint64_t equal_share_rate = kServerCount * (kFullSpeed * 33 / 100) / 4000 / 2;
  EXPECT_GE(count_writes(2s) / 2, 2 * equal_share_rate);
  finish_load();
}

TEST_P(BalancingTest, NearlyEqualServersCopyLittle) {
  start_saturating_load(97);
  run_for(4s);
  finish_load();
  require_ok(cluster_->wait_until_healthy());
  EXPECT_EQ(get_counters().eviction_count + get_counters().link_exclusion_count, 0);
  EXPECT_LT(sum_metric(&ServerMetrics::backfilled_bytes),
            sum_metric(&ServerMetrics::written_bytes) / 50);
}

TEST_P(BalancingTest, SlowServerFailsOnlyOvertakenWrites) {
  allow_overtaken_writes(GetParam() ? 70 : 0);
  range_count_ = 256;
  start_saturating_load(25);
  run_for(3s);
  finish_load();
  EXPECT_GT(get_probe_count("server.conflict"), 0);
}

// The other members of the slow server's groups have the only complete copies.
TEST_P(BalancingTest, PartnerOfARelievedServerLosesItsDisk) {
  start_saturating_load(25);
  run_for(2s);
  get_server(0).pause();
  run_for(1s);
  get_server(0).kill();
  get_server(0).wipe_disk();
  get_server(0).start();
  finish_load();
  require_ok(cluster_->wait_until_healthy());
  EXPECT_GT(get_probe_count("manager.membership_moved"), 0);
}

}  // namespace
}  // namespace ldfs
