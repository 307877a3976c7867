// Rolling upgrades to the release of make_next_release().
#include <gmock/gmock.h>

#include "protocol/upgrade_messages.h"
#include "simulation/harness/manager_loss.h"
#include "simulation/scenarios/load_scenario.h"
#include "transport/acceptor.h"

namespace ldfs {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

class UpgradeTest : public LoadScenario {
 protected:
  UpgradeTest() { options_.manager_count = 3; }

  void install_release(ServerNode& server, const Release& release) {
    server.request_stop();
    wait_until("the exit", [&] { return !server.is_running(); });
    server.get_process().set_release(release);
    server.start();
  }

  static void install_release(ManagerNode& manager, const Release& release) {
    manager.kill();
    manager.get_process().set_release(release);
    manager.start();
  }

  void upgrade_nodes(auto& nodes, const Node* skipped_node = nullptr) {
    for (auto& node : nodes) {
      if (&node == skipped_node) continue;
      install_release(node, next_release_);
      run_for(500ms);
      require_ok(cluster_->wait_until_healthy());
    }
  }

  void upgrade_cluster(const Node* skipped_node = nullptr) {
    upgrade_nodes(cluster_->get_managers(), skipped_node);
    upgrade_nodes(cluster_->get_servers(), skipped_node);
  }

  StatusOr<UpgradeClusterReply> raise_level() {
    return get_simulator().run_task(cluster_->call_manager(UpgradeClusterRequest{}));
  }

  ServerStatus get_server_status(const Node& server) {
    const ClusterStatus status = get_status();
    return *std::ranges::find(status.servers, server.get_name(), &ServerStatus::name);
  }

  std::string wait_for_exit_message(const ServerNode& server) {
    wait_until("the exit", [&] { return server.get_exit_status().has_value(); });
    return get_message(server.get_exit_status().value_or(OkStatus()));
  }

  const Release next_release_ = make_next_release();
  const FeatureLevel next_level_ = next_release_.max_feature_level;
};

TEST_F(UpgradeTest, RollingUpgradeAndDowngradeFailNoWrite) {
  start_load();
  EXPECT_EQ(raise_level()->feature_level, kBaseFeatureLevel);
  upgrade_cluster();
  install_release(get_server(1), get_release());
  install_release(cluster_->get_managers()[2], get_release());
  run_for(500ms);
  require_ok(cluster_->wait_until_healthy());
  EXPECT_EQ(get_server_status(get_server(1)).version, get_release().version);
  EXPECT_THAT(get_message(raise_level().status()),
              AllOf(HasSubstr(get_server(1).get_name() + " runs ldfs " + get_release().version),
                    HasSubstr(cluster_->get_managers()[2].get_name() + " runs"),
                    Not(HasSubstr(get_server(0).get_name()))));
  EXPECT_EQ(get_status().feature_level, kBaseFeatureLevel);

  upgrade_cluster();
  EXPECT_EQ(raise_level()->feature_level, next_level_);
  EXPECT_EQ(raise_level()->previous_level, next_level_);
  run_for(1s);
  finish_load();
  EXPECT_EQ(get_status().feature_level, next_level_);
  EXPECT_GT(get_probe_count("release.unknown_field_sent"), 0);
  EXPECT_TRUE(are_replicas_equal());
}

TEST_F(UpgradeTest, LevelWaitsForNodesThatAreDown) {
  start_cluster();
  upgrade_cluster();
  ManagerNode& manager = cluster_->get_managers()[2];
  manager.kill();
  get_server(3).kill();
  run_for(3s);
  EXPECT_THAT(get_message(raise_level().status()),
              AllOf(HasSubstr(manager.get_name() + " does not answer"),
                    HasSubstr(get_server(3).get_name() + " does not answer")));
  manager.start();
  ASSERT_EQ(set_mode(get_server(3), ServerMode::kRemoved), 0);
  EXPECT_EQ(raise_level()->feature_level, next_level_);
}

TEST_F(UpgradeTest, EarlierServerCannotStartAtRaisedLevel) {
  start_cluster();
  upgrade_cluster();
  require_ok(raise_level().status());
  run_for(1s);
  ServerNode& server = get_server(0);
  server.kill();
  server.wipe_disk();
  install_release(server, get_release());
  EXPECT_THAT(wait_for_exit_message(server), HasSubstr("has feature level 2"));

  // A disk that has seen the level needs no manager for that.
  for (ManagerNode& manager : cluster_->get_managers()) manager.kill();
  get_server(1).lose_power();
  install_release(get_server(1), get_release());
  EXPECT_THAT(wait_for_exit_message(get_server(1)), HasSubstr("has feature level 2"));
}

TEST_F(UpgradeTest, RunningEarlierServerCountsAsDownAtRaisedLevel) {
  start_load();
  ServerNode& server = get_server(3);
  upgrade_cluster(&server);
  get_network().isolate(server.get_host());
  run_for(3s);
  ASSERT_EQ(set_mode(server, ServerMode::kRemoved), 0);
  require_ok(raise_level().status());
  get_network().heal(server.get_host());
  ASSERT_EQ(set_mode(server, ServerMode::kActive), 0);
  run_for(5s);
  const ServerStatus status = get_server_status(server);
  EXPECT_EQ(status.state, ServerState::kDown);
  EXPECT_EQ(status.member_count, 0);
  finish_load();
}

TEST_F(UpgradeTest, RecoveryKeepsLevel) {
  start_cluster();
  const Mutation write = write_range(open_file());
  upgrade_cluster();
  require_ok(raise_level().status());
  run_for(1s);
  lose_manager_data(*cluster_);
  for (ServerNode& server : cluster_->get_servers()) {
    server.lose_power();
    server.start();
  }
  SimulatedProcess& recovery_process = cluster_->get_managers().front().get_process();
  recovery_process.set_release(get_release());
  EXPECT_THAT(get_message(recover_managers(*cluster_).status()), HasSubstr("has feature level 2"));
  recovery_process.set_release(next_release_);
  require_ok(recover_managers(*cluster_).status());
  require_ok(cluster_->wait_until_healthy());
  EXPECT_EQ(get_status().feature_level, next_level_);
  EXPECT_TRUE(is_stored(write));
}

// A request of a later release.
struct UnknownRequest {
  static constexpr auto kType = static_cast<MessageType>(9999);
  using Reply = EmptyReply;
};

TEST_F(UpgradeTest, UnknownRequestGetsEnosysAndKeepsConnection) {
  start_cluster();
  const Credential credential = cluster_->issue_credential(Role::kUser, 1000);
  const Runtime runtime = get_simulator().add_process("caller").get_runtime();
  const Node& manager = cluster_->get_managers().front();
  for (const std::string& name : {get_server(0).get_name(), manager.get_name()}) {
    const auto connection =
        Connection::connect(runtime, get_node_address(name), credential, {1, 2}, {});
    const auto reply = get_simulator().run_task(connection->call(UnknownRequest{}, kTimeout));
    EXPECT_EQ(get_errno(reply.status()), ENOSYS);
    require_ok(get_simulator().run_task(connection->call(GetRoutesRequest{}, kTimeout)).status());
  }
}

TEST_F(UpgradeTest, UnknownRequestOnReplicationLinkGetsEnosys) {
  start_cluster();
  const ClientFile file = open_file();
  write_range(file);
  ServerNode& backup = find_member(1);
  for (ManagerNode& manager : cluster_->get_managers()) manager.pause();
  backup.kill();
  std::vector<std::shared_ptr<Connection>> connections;
  std::shared_ptr<Connection> link;
  const auto add_connection = [&](const std::shared_ptr<Connection>& connection) {
    connection->set_handlers({[&, index = connections.size()](const Frame& frame) {
      if (!link && frame.type == MessageType::kOpenReplication) link = connections[index];
    }});
    connections.push_back(connection);
  };
  const auto acceptor = Acceptor::listen(
      backup.get_process().get_runtime(),
      {get_node_address(backup.get_name()), backup.get_options().cluster_key}, add_connection);
  require_ok(acceptor.status());
  wait_until("a replication link", [&] { return link != nullptr; });
  const auto reply = get_simulator().run_task(link->call(UnknownRequest{}, kTimeout));
  EXPECT_EQ(get_errno(reply.status()), ENOSYS);
  EXPECT_FALSE(link->is_closed());
}

}  // namespace
}  // namespace ldfs
