// Silent servers, hung disks and broken links under load.

#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

class StallTest : public LoadScenario {
 protected:
  void start_load_with_backoff(int writer_count = 8) {
    start_load(writer_count);
    get_network().get_options().has_retransmission_backoff = true;
  }
};

TEST_F(StallTest, PausedServerDelaysNoWriteByMoreThan300Milliseconds) {
  start_load();
  for (size_t index = 0; index < options_.server_count; ++index) {
    get_server(index).pause();
    run_for(4s);
    get_server(index).resume();
    require_ok(cluster_->wait_until_healthy());
  }
  finish_load();
  EXPECT_LE(longest_write_ms_, 300);
  EXPECT_EQ(get_counters().eviction_count + get_counters().link_exclusion_count,
            options_.server_count);
}

TEST_F(StallTest, FirstWriteOfAnIdleClusterFindsItsPrimaryPaused) {
  start_cluster();
  const ClientFile file = open_file();
  run_for(5s);
  find_member(0).pause();
  EXPECT_EQ(wait_for_result(start_write(file, kRange, 400ms)), 0);
}

TEST_F(StallTest, ServerIsCutOffAndReturns) {
  start_load_with_backoff();
  for (const Duration duration : {4s, 7s, 15s}) {
    get_network().isolate(get_server(1).get_host());
    run_for(duration);
    get_network().heal_all();
    require_ok(cluster_->wait_until_healthy());
    run_for(2s);
  }
  finish_load();
  EXPECT_LE(longest_write_ms_, 300);
}

TEST_F(StallTest, ClientDoesNotWaitForRetransmissionsAfterAPartition) {
  start_load_with_backoff();
  for (const Duration duration : {7000ms, 13500ms, 17500ms}) {
    get_network().isolate(cluster_->get_clients().back().get_host());
    run_for(duration);
    get_network().heal_all();
    run_for(10s);
    EXPECT_LE(longest_write_ms_, (duration + 1100ms) / 1ms);
  }
  finish_load();
}

TEST_F(StallTest, ServersDoNotWaitForRetransmissionsAfterANetworkOutage) {
  start_load_with_backoff();
  for (const Duration duration : {3500ms, 8500ms, 15000ms}) {
    for (const Node* node : cluster_->get_nodes()) get_network().isolate(node->get_host());
    run_for(duration);
    get_network().heal_all();
    run_for(10s);
    EXPECT_LE(longest_write_ms_, (duration + 1200ms) / 1ms);
  }
  finish_load();
}

TEST_F(StallTest, ClientReachesAServerThroughAnotherOne) {
  start_load_with_backoff();
  const uint64_t epoch_change_count = get_counters().epoch_change_count;
  const ClientFile file = open_file();
  for (const ClientNode& client : cluster_->get_clients()) {
    get_network().partition(client.get_host(), get_server(2).get_host());
  }
  run_for(5s);
  // Larger than the window of a tunnel.
  const Mutation write = write_range(file, {kGiB, kGiB + (8 * kMiB)});
  EXPECT_TRUE(read_range(file, write.range).value() == make_content(write.tag, write.range));
  finish_load();
  EXPECT_LE(longest_write_ms_, 700);
  EXPECT_EQ(get_counters().epoch_change_count, epoch_change_count);
}

TEST_F(StallTest, ClientFindsAnotherRelayWhenOneFails) {
  start_load(1);
  get_network().partition(cluster_->get_clients().back().get_host(), get_server(0).get_host());
  for (size_t index = 1; index < options_.server_count; ++index) {
    run_for(2s);
    get_server(index).restart();
    require_ok(cluster_->wait_until_healthy());
  }
  finish_load();
  EXPECT_LE(longest_write_ms_, 1000);
}

TEST_F(StallTest, BrokenLinkBetweenServersMovesOnlyTheirCommonGroups) {
  start_load_with_backoff();
  get_network().partition(get_server(0).get_host(), get_server(1).get_host());
  run_for(1500ms);
  EXPECT_EQ(get_status().health, Health::kOk);
  for (const ServerStatus& server : get_status().servers) EXPECT_GE(server.member_count, 20);
  run_for(20s);  // Each later attempt fails its probe, and delays no write.
  EXPECT_EQ(get_counters().eviction_count, 0);
  EXPECT_EQ(get_counters().link_exclusion_count, 1);
  get_network().heal_all();
  require_ok(cluster_->wait_until_healthy());
  finish_load();
  EXPECT_LE(longest_write_ms_, 700);
}

class HungDiskTest : public StallTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(WriterCount, HungDiskTest, testing::Values(1, 8));

TEST_P(HungDiskTest, ServerIsEvicted) {
  start_load(GetParam());
  SimulatedDiskOptions& disk = get_server(3).get_disk().get_options();
  disk.min_latency = disk.max_latency = 1h;
  run_for(20s);
  finish_load();
  EXPECT_LE(longest_write_ms_, 1000);
  EXPECT_EQ(std::ranges::min(get_status().servers, {}, &ServerStatus::member_count).member_count,
            0);
}

TEST_F(StallTest, RepeatedShortPausesCauseOneFailoverForEachServer) {
  start_load();
  for (size_t round = 0; round < 40; ++round) {
    ServerNode& server = get_server(round % options_.server_count);
    server.pause();
    run_for(200ms);
    server.resume();
    run_for(400ms);
  }
  finish_load();
  EXPECT_LE(get_counters().eviction_count + get_counters().link_exclusion_count,
            options_.server_count);
  EXPECT_LE(longest_write_ms_, 300);
  require_ok(cluster_->wait_until_healthy());
}

TEST_F(StallTest, ShortPausesOfOtherServersDelayNoFailover) {
  start_load();
  for (size_t round = 0; round < 60; ++round) {
    ServerNode& server = get_server(1 + (round % 3));
    server.pause();
    run_for(450ms);
    server.resume();
    run_for(550ms);
  }
  EXPECT_LE(get_counters().eviction_count + get_counters().link_exclusion_count, 3);
  longest_write_ms_ = 0;
  get_server(0).pause();
  run_for(2s);
  finish_load();
  EXPECT_LE(longest_write_ms_, 300);
}

TEST_F(StallTest, PausesBelowTheFailureTimeoutFailOnlyOvertakenWrites) {
  allow_overtaken_writes(10);
  range_count_ = 16;
  start_load(32);
  size_t index = 0;
  for (const Duration duration : {200ms, 500ms, 800ms}) {
    ServerNode& server = get_server(index++);
    server.pause();
    run_for(duration);
    server.resume();
    run_for(2s);
  }
  finish_load();
  EXPECT_EQ(get_counters().eviction_count + get_counters().link_exclusion_count, 0);
  EXPECT_GT(get_probe_count("server.conflict"), 0);
}

TEST_F(StallTest, BackfillOverASlowNetworkCausesNoEviction) {
  options_.manager.groups_per_server = 4;
  start_cluster();
  get_network().get_options().buffer_size = 4 * kMiB;  // Linux's default limit.
  const ClientFile file = open_file();
  ServerNode& server = get_server(1);
  server.kill();
  run_for(1s);
  write_range(file, {0, 48 * kMiB});
  server.start();
  server.get_host().set_receive_rate(16 * kMiB);
  const Duration end_time = get_simulator().now() + 60s;
  Duration longest_read{};
  while (server.get_metrics().backfilled_bytes < 20 * kMiB && get_simulator().now() < end_time) {
    const Duration start_time = get_simulator().now();
    require_ok(read_range(file, {0, 16 * uint64_t{kStripeSize}}).status());
    longest_read = std::max(longest_read, get_simulator().now() - start_time);
    run_for(20ms);
  }
  require_ok(cluster_->wait_until_healthy());
  EXPECT_GE(server.get_metrics().backfilled_bytes, 20 * kMiB);
  EXPECT_EQ(get_counters().eviction_count + get_counters().link_exclusion_count, 0);
  EXPECT_LE(longest_read / 1ms, 125);
}

TEST_F(StallTest, WritesReachAllFourMembersOfAMovingGroup) {
  options_.manager.replicas = 3;
  start_cluster();
  write_range(open_file());
  proxy_->hold_messages({.type = MessageType::kScan}, SIZE_MAX);
  EXPECT_EQ(set_mode(find_member(1), ServerMode::kDraining), 0);
  wait_for_group([](const GroupEntry& group) { return group.members.size() == 4; });
  EXPECT_EQ(wait_for_result(start_write(open_file(), kNeighborRange, 50ms)), 0);
}

}  // namespace
}  // namespace ldfs
