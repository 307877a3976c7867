// Faults that last until new files have been written and read.

#include "simulation/scenarios/lasting_fault_scenario.h"

namespace ldfs {
namespace {

class LastingFaultTest : public testing::WithParamInterface<ClusterShape>,
                         public LastingFaultScenario {
 protected:
  LastingFaultTest() { set_shape(GetParam()); }

  void add_spare_server() {
    cluster_->add_server();
    run_for(5s);
    require_ok(cluster_->wait_until_healthy());
  }

  void replace_third_server() {
    get_server(2).kill();
    run_for(5s);
    require_ok(cluster_->wait_for_status(
        [](const ClusterStatus& status) { return status.health == Health::kOk; }, 1min));
    run_checkpoints();
  }
};

INSTANTIATE_TEST_SUITE_P(, LastingFaultTest,
                         testing::Values(ClusterShape{3, 1, 2}, ClusterShape{3, 4, 2},
                                         ClusterShape{4, 1, 2}, ClusterShape{4, 2, 2},
                                         ClusterShape{4, 1, 3}, ClusterShape{4, 3, 3},
                                         ClusterShape{12, 1, 2}),
                         testing::PrintToStringParamName());

TEST_P(LastingFaultTest, CheckpointsBypassABrokenServerLink) {
  break_link(get_server(0), get_server(1));
  run_checkpoints();
  heal_network();
}

TEST_P(LastingFaultTest, SingleCallsBypassABrokenServerLink) {
  break_link(get_server(0), get_server(1));
  run_single_calls();
  heal_network();
}

// The earlier faults make the groups avoid their spares.
TEST_P(LastingFaultTest, CallsBypassALinkFaultThatMoves) {
  for (size_t index = 0; index < 4; ++index) {
    get_network().heal_all();
    break_link(get_server(index % 3), get_server((index + 1) % 3));
    EXPECT_EQ(get_simulator().run_task(write_and_read(file_, list_records(file_))), OkStatus());
    run_for(4s);
  }
}

TEST_P(LastingFaultTest, CheckpointsBypassAServerThatReachesNoOther) {
  break_server_links(0);
  run_checkpoints();
  heal_network();
}

TEST_P(LastingFaultTest, SingleCallsBypassAServerThatReachesNoOther) {
  break_server_links(0);
  run_single_calls();
  heal_network();
}

TEST_P(LastingFaultTest, PrimaryThatOnlyTheManagerReachesIsReplaced) {
  ServerNode& primary = find_member(0);
  for (const Node* node : cluster_->get_nodes()) {
    if (node != &primary && node != &cluster_->get_managers().front()) break_link(primary, *node);
  }
  EXPECT_EQ(wait_for_result(start_write(file_, kNeighborRange, kCallTimeout)), 0);
  run_checkpoints();
  heal_network();
}

TEST_P(LastingFaultTest, CheckpointsBypassAPausedServer) {
  get_server(0).pause();
  run_checkpoints();
  get_server(0).resume();
  heal_network();
}

TEST_P(LastingFaultTest, CheckpointsBypassAHungDisk) {
  SimulatedDiskOptions& disk = get_server(0).get_disk().get_options();
  disk.min_latency = disk.max_latency = 1h;
  EXPECT_NO_THROW(run_checkpoints());
}

TEST_P(LastingFaultTest, CopiesAreRestoredDespiteABrokenLink) {
  add_spare_server();
  break_link(get_server(0), get_server(1));
  EXPECT_NO_THROW(replace_third_server());
}

TEST_P(LastingFaultTest, CopiesAreRestoredDespiteALinkThatDropsLargePackets) {
  add_spare_server();
  get_network().drop_large_packets(get_server(0).get_host(), get_server(1).get_host());
  EXPECT_NO_THROW(replace_third_server());
}

TEST_P(LastingFaultTest, ServerThatSendsNoLargePacketToTheManagerStaysDown) {
  get_network().drop_large_packets(get_server(0).get_host(),
                                   cluster_->get_managers().front().get_host());
  get_server(0).restart();
  run_for(10s);
  const Revision revision = cluster_->load_map().get_revision();
  EXPECT_FALSE(
      cluster_
          ->wait_for_status(
              [](const ClusterStatus& status) {
                return std::ranges::find(status.servers, "server-0", &ServerStatus::name)->state ==
                       ServerState::kUp;
              },
              10s)
          .ok());
  EXPECT_EQ(cluster_->load_map().get_revision(), revision);
}

}  // namespace
}  // namespace ldfs
