// Lossy and slow links that last, under a load of synchronous writers.

#include <gmock/gmock.h>

#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

using testing::Contains;
using testing::ContainsRegex;

class DegradedServerTest : public LoadScenario {
 protected:
  void set_packet_loss(double probability) {
    for (const Node* node : cluster_->get_nodes()) {
      if (node == &get_server(0)) continue;
      get_network().set_packet_loss(get_server(0).get_host(), node->get_host(), probability);
    }
  }

  std::vector<std::string> list_problems() {
    std::vector<std::string> descriptions;
    for (const Problem& problem : get_status().problems)
      descriptions.push_back(problem.description);
    return descriptions;
  }

  void expect_problem(const char* pattern) {
    EXPECT_THAT(list_problems(), Contains(ContainsRegex(pattern)));
  }

  size_t count_memberships() {
    const ClusterMap map = cluster_->load_map();
    return std::ranges::count_if(map.get_groups(), [&](const GroupEntry& group) {
      return std::ranges::any_of(group.members, [&](const Member& member) {
        return map.get_servers()[member.server].name == get_server(0).get_name();
      });
    });
  }
};

TEST_F(DegradedServerTest, LossyServerStaysOutUntilItPassesAProbe) {
  start_load(16);
  set_packet_loss(0.2);
  run_for(8s);
  stop_writers();
  run_for(20s);
  EXPECT_EQ(count_memberships(), 0);
  EXPECT_EQ(get_counters().eviction_count, 1);
  EXPECT_GT(get_probe_count("manager.evicted_server_failed_probe"), 0);
  get_network().heal_all();
  require_ok(cluster_->wait_until_healthy());
  finish_load();
  EXPECT_TRUE(are_replicas_equal());
}

// N205: none of the probe's first connections can overtake another, as is usual under heavy loss.
TEST_F(DegradedServerTest, LeaderFindsLossThatStopsAllConnectionsOfAProbe) {
  options_.manager.failure_timeout = 10s;  // The server stays up.
  start_cluster();
  run_for(2s);
  get_network().set_packet_loss(get_server(0).get_host(), find_leader().get_host(), 1);
  run_for(550ms);
  get_network().heal_all();
  run_for(500ms);
  EXPECT_EQ(get_probe_count("manager.packet_loss_found"), 1);
}

// The parameter is whether the server is down when the leader changes.
class LeaderChangeTest : public DegradedServerTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, LeaderChangeTest, testing::Bool());

TEST_P(LeaderChangeTest, LossyServerStaysOutUnderANewLeader) {
  options_.manager_count = 3;
  start_load(16);
  for (size_t index = 1; index < 4; ++index)
    get_network().set_packet_loss(get_server(0).get_host(), get_server(index).get_host(), 0.4);
  get_server(0).pause();
  run_for(2s);
  stop_writers();
  if (!GetParam()) get_server(0).resume();
  run_for(1s);
  ASSERT_EQ(count_memberships(), 0);
  ManagerNode& leader = find_leader();
  leader.kill();
  run_for(3s);
  if (GetParam()) get_server(0).resume();
  run_for(5s);
  EXPECT_EQ(get_counters().epoch_change_count, 0);
  EXPECT_EQ(count_memberships(), 0);
  EXPECT_THAT(find_leader().get_metrics().status.servers,
              Contains(testing::Field(&ServerStatus::state, ServerState::kStalled)));
  get_network().heal_all();
  leader.start();
  require_ok(cluster_->wait_until_healthy());
  finish_load();
}

// The loss can also silence or isolate it before a probe has finished.
TEST_F(DegradedServerTest, StatusNamesAServerThatLosesPackets) {
  start_load(64, 400ms);
  std::vector<std::string> descriptions;
  for (uint64_t eviction_count = 1; eviction_count <= 3; ++eviction_count) {
    set_packet_loss(0.12);
    for (int round = 0; round < 100 && get_counters().eviction_count < eviction_count; ++round) {
      run_for(100ms);
    }
    EXPECT_EQ(get_counters().eviction_count, eviction_count);
    expect_problem(
        "server-0 is stalled.*: (its link loses packets|it was silent|other servers do)");
    std::ranges::copy(list_problems(), std::back_inserter(descriptions));
    get_network().heal_all();
    get_server(0).restart();
    run_for(3s);
  }
  EXPECT_THAT(descriptions,
              Contains(ContainsRegex("server-0 is stalled.*: its link loses packets")));
  finish_load();
}

// The queue grows until each heartbeat waits for longer than the managers' request timeout.
TEST_F(DegradedServerTest, ServerWhoseHeartbeatsWaitInALongQueueIsNotDown) {
  options_.manager.control.is_enabled = false;
  start_load(64, 0s, kMiB);
  for (uint64_t rate = 256 * kKiB; rate >= 32 * kKiB; rate /= 2) {
    get_server(0).get_host().set_send_rate(rate);
    run_for(10s);
  }
  run_for(10s);
  EXPECT_EQ(get_counters().failover_count, 0);
  EXPECT_GT(longest_write_ms_, 5000);
  finish_load();
}

TEST_F(DegradedServerTest, ClientAddsOneLargeProbeToALongQueue) {
  options_.manager.control.is_enabled = false;
  start_cluster();
  const ClientFile file = open_file();
  write_range(file);
  int probe_count = 0;
  proxy_->add_observer({.type = MessageType::kGetFences, .source = file.client},
                       [&](const ObservedMessage& message) {
                         if (!message.decode_body<GetFencesRequest>().padding.empty())
                           ++probe_count;
                       });
  for (const ServerNode& server : cluster_->get_servers()) server.get_host().set_receive_rate(kKiB);
  const Mutation write = start_write(file, {0, 4000});
  run_for(3500ms);
  EXPECT_EQ(probe_count, 1);
  for (const ServerNode& server : cluster_->get_servers()) server.get_host().set_receive_rate(0);
  EXPECT_EQ(wait_for_result(write), 0);
}

TEST_F(DegradedServerTest, StatusNamesAServerWithASlowInput) {
  start_load(32, 20ms);
  get_server(0).get_host().set_receive_rate(200 * kKiB);
  run_for(3s);
  expect_problem("server-0 is stalled.*: it completed [0-9]% of the work of its peers");
  finish_load();
  EXPECT_EQ(count_memberships(), 0);
  EXPECT_LE(longest_write_ms_, 2000);
}

class LossyClientLinkTest : public LoadScenario, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(LossPercentage, LossyClientLinkTest, testing::Values(10, 30, 50, 70));

TEST_P(LossyClientLinkTest, ClientUsesATunnelUntilTheLossEnds) {
  start_load(1, 10ms);
  const uint64_t healthy_count = count_writes(2s);
  const uint64_t epoch_change_count = get_counters().epoch_change_count;
  get_network().set_packet_loss(cluster_->get_clients().back().get_host(), get_server(0).get_host(),
                                GetParam() / 100.0);
  run_for(GetParam() < 20 ? 12s : 4s);
  EXPECT_GE(count_writes(6s), 3 * healthy_count * 3 / 4);
  const uint64_t left_count = get_probe_count("client.tunnel_left");
  EXPECT_GT(get_probe_count("server.tunnel_opened"), 0);
  get_network().heal_all();
  run_for(3s);
  EXPECT_LE(get_probe_count("client.tunnel_left"), left_count + 1);
  EXPECT_GT(get_probe_count("client.tunnel_left"), 0);
  finish_load();
  EXPECT_EQ(get_counters().epoch_change_count, epoch_change_count);
}

// N205: a connection that has answered once after a stall must then be silent for four times as
// long, and under heavy loss no direct connection of the loss test overtakes another.
TEST_F(DegradedServerTest, NoneOfManyClientsWaitsForSecondsOnALossyLink) {
  start_load(256, 100ms);
  for (const ClientNode& client : cluster_->get_clients())
    get_network().set_packet_loss(client.get_host(), get_server(0).get_host(), 0.42);
  run_for(4s);
  finish_load();
  EXPECT_LE(longest_write_ms_, 1200);
}

// The connection is seldom silent for long enough that a tunnel would answer first.
TEST_F(DegradedServerTest, ClientBypassesALossyLinkWithinSeconds) {
  start_load(1, 1ms);
  get_network().set_packet_loss(cluster_->get_clients().back().get_host(), get_server(0).get_host(),
                                0.14);
  run_for(4s);
  const uint64_t lossy_count = count_writes(3s);
  get_network().heal_all();
  EXPECT_GE(lossy_count, count_writes(3s) * 3 / 4);
  finish_load();
}

TEST_F(DegradedServerTest, ClientTestsAStalledHostOnceForAllOfItsDisks) {
  options_.topology.disk_count = 4;
  start_cluster();
  const ClientFile file = open_file();
  write_range(file, {0, 64 * kStripeSize});
  cluster_->get_managers().front().pause();
  get_server(0).pause();
  std::vector<Mutation> writes;
  writes.reserve(64);
  for (uint64_t stripe = 0; stripe < 64; ++stripe)
    writes.push_back(start_write(file, {stripe * kStripeSize, (stripe * kStripeSize) + 4000}));
  run_for(2s);
  EXPECT_EQ(get_probe_count("client.packet_loss_tested"), 1);
  get_server(0).resume();
  cluster_->get_managers().front().resume();
  for (const Mutation& write : writes) EXPECT_EQ(wait_for_result(write), 0);
}

TEST_F(DegradedServerTest, BackfillContinuesAfterABrokenConnection) {
  options_.server_count = 2;
  options_.manager.groups_per_server = 1;
  options_.server.copy_page_bytes = kStripeSize;
  start_cluster();
  constexpr uint64_t kSize = uint64_t{64} * kStripeSize;
  const Mutation write = write_range(open_file(), {0, kSize});
  int page_count = 0;
  HeldMessages& held =
      proxy_->hold_messages({.type = MessageType::kScan, .predicate = [&](const ObservedMessage&) {
                               return ++page_count == 30;
                             }});
  get_server(0).kill();
  get_server(0).wipe_disk();
  get_server(0).start();
  wait_until_held(held);
  held.reset_senders();
  require_ok(cluster_->wait_until_healthy());
  EXPECT_LE(get_server(0).get_metrics().backfilled_bytes, kSize + (4 * kStripeSize));
  EXPECT_TRUE(is_stored(write));
  EXPECT_TRUE(are_replicas_equal());
}

TEST_F(DegradedServerTest, StatusNamesAnExcludedLink) {
  start_load();
  get_network().partition(get_server(0).get_host(), get_server(1).get_host());
  run_for(1s);
  expect_problem("server-[01] shares no group with server-[01]");
  finish_load();
}

}  // namespace
}  // namespace ldfs
