// Drains and returns to the target table finish, also under a load that does not end.

#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

class PlacementConvergenceTest : public LoadScenario {
 protected:
  Status drain_host(const ServerNode& host) {
    for (const ServerStatus& server : get_status().servers) {
      if (server.failure_domain != host.get_name()) continue;
      const SetServerModeRequest request{server.name, ServerMode::kDraining};
      require_ok(get_simulator().run_task(cluster_->call_manager(request)).status());
    }
    const auto is_drained = [](const ClusterStatus& status) {
      return std::ranges::all_of(status.servers, [](const ServerStatus& server) {
        return server.mode == ServerMode::kActive || server.member_count + server.holder_count == 0;
      });
    };
    return cluster_->wait_for_status(is_drained, 30s);
  }
};

TEST_F(PlacementConvergenceTest, DrainFinishesDespiteABrokenLinkBetweenNewTargets) {
  start_load();
  stop_writers();
  get_network().partition(get_server(0).get_host(), get_server(1).get_host());
  EXPECT_EQ(drain_host(get_server(2)), OkStatus());
  finish_load();
}

TEST_F(PlacementConvergenceTest, DrainFinishesWhileAnotherServerIsDown) {
  start_load();
  stop_writers();
  get_server(0).kill();
  run_for(options_.manager.backfill_grace_period);
  EXPECT_EQ(drain_host(get_server(2)), OkStatus());
  get_server(0).start();
  finish_load();
}

// N564: server 0 answers the leader, but fails the probes that would end its eviction.
TEST_F(PlacementConvergenceTest, DrainDoesNotWaitForAnEvictedServer) {
  options_.manager.backfill_grace_period = 1h;
  start_load();
  for (size_t index = 1; index < 4; ++index)
    get_network().partition(get_server(0).get_host(), get_server(index).get_host());
  run_for(5s);
  EXPECT_EQ(drain_host(get_server(2)), OkStatus());
  EXPECT_EQ(std::ranges::count(get_status().servers, ServerState::kStalled, &ServerStatus::state),
            1);
  get_server(2).kill();
  finish_load();
}

TEST_F(PlacementConvergenceTest, NewLeaderReturnsTheRolesOfAServerThatWasOnlyAbsent) {
  start_load(8, 5ms);
  get_server(0).kill();
  run_for(1s);
  find_leader().restart();
  run_for(4s);
  get_server(0).start();
  const auto is_settled = [](const ClusterStatus& status) {
    return status.health == Health::kOk && status.groups.moving == 0;
  };
  EXPECT_EQ(cluster_->wait_for_status(is_settled, 20s), OkStatus());
  stop_writers();
}

}  // namespace
}  // namespace ldfs
