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

  void expect_problem(const char* pattern) {
    std::vector<std::string> descriptions;
    for (const Problem& problem : get_status().problems)
      descriptions.push_back(problem.description);
    EXPECT_THAT(descriptions, Contains(ContainsRegex(pattern)));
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

TEST_F(DegradedServerTest, StatusNamesAServerWithASlowInput) {
  start_load(32, 20ms);
  get_server(0).get_host().set_receive_rate(200 * kKiB);
  run_for(3s);
  expect_problem("server-0 is stalled.*: it completed [0-9]% of the work of its peers");
  finish_load();
  EXPECT_EQ(count_memberships(), 0);
  EXPECT_LE(longest_write_ms_, 2000);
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
