// A file of one stripe, after the loss of a group that had none of its data.

#include "simulation/scenarios/resize_scenario.h"

namespace ldfs {
namespace {

class LostGroupTest : public ResizeScenario {
 protected:
  LostGroupTest() {
    options_.server_count = 4;
    options_.manager.groups_per_server = 16;
  }

  void SetUp() override {
    ResizeScenario::SetUp();
    const GroupEntry home = load_group_at(0);
    const ClusterMap map = cluster_->load_map();
    for (const ServerEntry& entry : map.get_servers()) {
      if (std::ranges::count(home.members, entry.id, &Member::server) != 0) continue;
      ServerNode& server = cluster_->find_server(entry.name);
      server.lose_power();
      server.wipe_disk();
      server.start();
    }
    require_ok(cluster_->wait_for_status(
        [](const ClusterStatus& status) { return status.groups.lost > 0; }));
    run_for(5s);
  }
  void accept_data_loss() {
    require_ok(cluster_->wait_for_status([this](const ClusterStatus& status) {
      if (status.groups.lost > 0)
        get_simulator().run_task(cluster_->call_manager(AcceptDataLossRequest{})).IgnoreError();
      return status.health == Health::kOk;
    }));
  }
};

TEST_F(LostGroupTest, ReadPastTheEndReturnsTheFile) {
  accept_data_loss();
  EXPECT_EQ(read_runs(), "15884*o");
}

TEST_F(LostGroupTest, FailedAppendKeepsTheFileReadable) {
  EXPECT_EQ(wait_for_result(start_append(writer_, 'a')), EIO);
  accept_data_loss();
  EXPECT_EQ(wait_for_result(start_append(writer_, 'b')), EIO);
  EXPECT_EQ(wait_for_result(start_write(writer_, {kStripeSize, kStripeSize + 1})), EIO);
  append_record(writer_, 'c', 10);
  EXPECT_EQ(get_size(), 15894);
  EXPECT_EQ(read_runs(), "15884*o 10*c");
}

}  // namespace
}  // namespace ldfs
