// Mistakes and remedies of an administrator that must cost no data and leave the cluster usable.

#include "simulation/harness/stored_namespace.h"
#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

using OperatorErrorTest = LoadScenario;

TEST_F(OperatorErrorTest, DisksThatWereUnmountedAfterAFailoverRestoreTheirGroups) {
  start_cluster();
  const Mutation write = write_range(open_file(), {0, 64 * uint64_t{kStripeSize}});
  run_for(1s);
  get_server(0).kill();
  run_for(2s);
  for (ServerNode& server : cluster_->get_servers()) server.kill();
  std::vector<DiskSnapshot> disks;
  for (const size_t index : {0, 1}) {
    disks.push_back(get_server(index).get_disk().take_snapshot());
    get_server(index).wipe_disk();
  }
  for (ServerNode& server : cluster_->get_servers()) server.start();
  run_for(5s);
  for (const size_t index : {0, 1}) get_server(index).kill();
  for (const size_t index : {0, 1}) get_server(index).get_disk().restore_snapshot(disks[index]);
  for (ServerNode& server : cluster_->get_servers()) server.start();
  run_for(1s);
  require_ok(cluster_->wait_until_healthy());
  EXPECT_TRUE(is_stored(write));
}

TEST_F(OperatorErrorTest, GroupsReturnAfterUnmountedDisksWereTheirOnlyMembers) {
  start_cluster();
  const Mutation write = write_range(open_file(), {0, 64 * uint64_t{kStripeSize}});
  const std::array unmounted_servers{&find_member(0), &find_member(1)};
  unmounted_servers[0]->kill();
  wait_for_failover(*unmounted_servers[0]);
  run_for(1s);
  std::vector<DiskSnapshot> disks;
  for (ServerNode* server : unmounted_servers) {
    server->kill();
    disks.push_back(server->get_disk().take_snapshot());
    server->wipe_disk();
    server->start();
  }
  // The other servers fail before they can complete the copies of any group.
  HeldMessages& backfills = proxy_->hold_messages({.type = MessageType::kScan}, SIZE_MAX);
  for (ServerNode& server : cluster_->get_servers()) {
    run_for(3s);
    if (std::ranges::count(unmounted_servers, &server) == 0) server.kill();
  }
  wait_for_group([&](const GroupEntry& /*group*/) {
    return std::ranges::is_permutation(unmounted_servers,
                                       std::array{&find_member(0), &find_member(1)});
  });
  for (size_t index = 0; index < disks.size(); ++index) {
    unmounted_servers[index]->kill();
    unmounted_servers[index]->get_disk().restore_snapshot(disks[index]);
  }
  backfills.release();
  for (ServerNode& server : cluster_->get_servers()) server.start();
  run_for(1s);
  require_ok(cluster_->wait_until_healthy());
  EXPECT_TRUE(is_stored(write));
}

TEST_F(OperatorErrorTest, NewClusterServesAfterOneOfItsFirstServersIsRemoved) {
  cluster_.emplace(options_);
  get_server(3).kill();
  run_for(3s);
  get_server(2).kill();
  run_for(1s);
  ASSERT_EQ(set_mode(get_server(2), ServerMode::kRemoved), 0);
  get_server(3).start();
  EXPECT_EQ(cluster_->wait_until_healthy(), OkStatus());
}

TEST_F(OperatorErrorTest, LeaderWithAnotherReplicaCountKeepsAllCopies) {
  start_cluster();
  ManagerOptions options = find_leader().get_options();
  find_leader().kill();
  options.name = "edited-manager";
  options.listen_address = get_node_address(options.name);
  options.manager_addresses = {{options.name, options.listen_address}};
  options.replicas = 1;
  ManagerNode manager(get_simulator(), options);
  manager.start();
  run_for(10s);
  EXPECT_TRUE(manager.get_metrics().status.is_leader);
  EXPECT_EQ(load_group().members.size(), 2);
  manager.kill();
}

// Disks are replaced in turn. Two of them return directly after the failover of one's server.
class PreviousDiskTest : public LoadScenario {
 protected:
  void SetUp() override {
    start_cluster();
    write_ = write_range(open_file(), {0, 64 * uint64_t{kStripeSize}});
    run_for(1min);  // The leader writes some frames of the namespace journal with a delay.
  }

  void replace_disk(ServerNode& server) {
    server.kill();
    previous_disks_[&server] = server.get_disk().take_snapshot();
    server.wipe_disk();
    server.start();
    run_for(1s);
    require_ok(cluster_->wait_until_healthy());
  }

  void swap_disk(ServerNode& server) {
    if (server.is_running()) server.kill();
    server.get_disk().restore_snapshot(
        std::exchange(previous_disks_.at(&server), server.get_disk().take_snapshot()));
    server.start();
  }

  void swap_disks_after_failover(ServerNode& first, ServerNode& second) {
    first.kill();
    require_ok(cluster_->wait_for_status([&](const ClusterStatus& status) {
      const auto server = std::ranges::find(status.servers, first.get_name(), &ServerStatus::name);
      return server->member_count == 0;
    }));
    swap_disk(first);
    swap_disk(second);
    run_for(20s);
  }

  Mutation write_;
  std::map<const ServerNode*, DiskSnapshot> previous_disks_;
};

TEST_F(PreviousDiskTest, DisksWithAllDataRestoreTheirGroups) {
  replace_disk(get_server(0));
  replace_disk(get_server(1));
  swap_disks_after_failover(get_server(0), get_server(1));
  require_ok(cluster_->wait_until_healthy());
  EXPECT_TRUE(is_stored(write_));
}

// N932
TEST_F(PreviousDiskTest, GroupOfALaterJournalWriteIsLostUntilItsDiskReturns) {
  for (ServerNode& server : cluster_->get_servers()) replace_disk(server);
  ClientNode& client = cluster_->add_client();
  require_ok(get_simulator().run_task(client.create_file("/new", kStripeSize, kTimeout)).status());
  group_ = read_namespace_root(*cluster_).journal_files.back().file.group;
  ServerNode& primary = find_member(0);
  swap_disks_after_failover(primary, find_member(1));
  EXPECT_EQ(get_status().groups.lost, 1);
  swap_disk(primary);
  require_ok(cluster_->wait_until_healthy());
  EXPECT_TRUE(is_stored(write_));
}

}  // namespace
}  // namespace ldfs
