// The cells of encoded files: degraded reads, rebuilds and moves.
#include "control/cluster_view.h"
#include "protocol/cell_messages.h"
#include "simulation/harness/manager_loss.h"
#include "simulation/scenarios/encoded_file_scenario.h"
#include "transport/channel.h"

namespace ldfs {
namespace {

class CellTest : public EncodedFileScenario {
 protected:
  ServerNode& get_server(ServerId id) {
    return cluster_->find_server(cluster_->load_map().get_servers().at(id).name);
  }
  // Of the stripe of kRange.
  CellPosition get_position(uint32_t cell_index) {
    return {0, cluster_->load_map().get_code_tables().at(0).locate_set(group_), cell_index};
  }
  ServerId find_owner(uint32_t cell_index) {
    return find_cell_owner(cluster_->load_map().get_code_tables(),
                           get_position(cell_index).get_group())
        .value();
  }
  ServerStatus get_server_status(ServerId id) {
    return get_simulator()
        .run_task(cluster_->call_manager(GetStatusRequest{}))
        .value()
        .servers.at(id);
  }
  Status set_mode(ServerId id, ServerMode mode) {
    return get_simulator()
        .run_task(cluster_->call_manager(SetServerModeRequest{get_server(id).get_name(), mode}))
        .status();
  }
  void wait_until_without_cells(ServerId id) {
    require_ok(cluster_->wait_for_status([id](const ClusterStatus& status) {
      return status.health == Health::kOk && status.servers.at(id).cell_position_count == 0;
    }));
  }
  void wait_for_health(Health expected) {
    require_ok(cluster_->wait_for_status(
        [expected](const ClusterStatus& status) { return status.health == expected; }));
  }
  void wipe_servers(const std::vector<ServerId>& ids) {
    for (const ServerId id : ids) get_server(id).kill();
    for (const ServerId id : ids) {
      get_server(id).wipe_disk();
      get_server(id).start();
    }
  }
  // The read of kRange then needs each other cell of its stripe.
  testing::AssertionResult survives_two_losses() {
    get_server(find_owner(0)).lose_power();
    get_server(find_owner(5)).lose_power();
    return has_contents();
  }
  Status send_read(const ReadCellsRequest& request, const Credential& credential) {
    const ServerId owner = find_owner(0);
    Channel channel(admin_->get_process().get_runtime(),
                    get_node_address(get_server(owner).get_name()), credential,
                    Destination::make(owner));
    return get_simulator().run_task(channel.call(request, kTimeout)).status();
  }
};

TEST_F(CellTest, EachPairOfServersCanFailAcrossARestartOfAllNodes) {
  write_and_encode_file();
  std::deque<ServerNode>& servers = cluster_->get_servers();
  for (size_t second = 1; second < servers.size(); ++second) {
    for (size_t first = 0; first < second; ++first) {
      run_for(10s);
      require_ok(cluster_->wait_until_healthy());
      for (ServerNode& server : servers) server.lose_power();
      require_ok(restart_managers_from(*cluster_, back_up_managers(*cluster_)));
      for (size_t index = 0; index < servers.size(); ++index) {
        if (index != first && index != second) servers[index].start();
      }
      ASSERT_TRUE(has_contents()) << "without servers " << first << " and " << second;
      servers[first].start();
      servers[second].start();
    }
  }
}

TEST_F(CellTest, ReadDecodesAroundAPausedServer) {
  write_and_encode_file();
  const ClientFile reader = open_for_reading();
  EXPECT_TRUE(has_contents(reader));
  EXPECT_EQ(get_probe_count("parity.degraded_read"), 0);
  get_server(find_owner(0)).pause();
  EXPECT_TRUE(has_contents(reader));
  EXPECT_GT(get_probe_count("parity.fetch_abandoned"), 0);

  get_server(find_owner(0)).resume();
  run_for(15s);
  EXPECT_TRUE(has_contents(reader));
  run_for(1s);
  const uint64_t degraded_count = get_probe_count("parity.degraded_read");
  EXPECT_TRUE(has_contents(reader));
  EXPECT_EQ(get_probe_count("parity.degraded_read"), degraded_count);
}

TEST_F(CellTest, ThreeLostCellsGiveEioAndAreReportedUntilTheLossIsAccepted) {
  check_options_->is_eio_allowed = true;
  write_and_encode_file();
  run_for(3s);
  std::vector<ServerId> ids{find_owner(0)};
  // The group keeps a member, so that the primary answers.
  for (uint32_t index = 1; ids.size() < 3; ++index) {
    if (!contains_server(load_group().members, find_owner(index))) ids.push_back(find_owner(index));
  }
  wipe_servers(ids);
  EXPECT_EQ(get_errno(read_range(writer_).status()), EIO);
  wait_for_probe("server.cell_lost");
  const std::string expected_text = fmt::format("the inodes {}", writer_.get_layout().inode);
  require_ok(cluster_->wait_for_status([&](const ClusterStatus& status) {
    return std::ranges::any_of(status.problems, [&](const Problem& problem) {
      return problem.description.ends_with(expected_text);
    });
  }));
  run_for(5s);
  const auto reply = get_simulator().run_task(cluster_->call_manager(AcceptDataLossRequest{}));
  EXPECT_GT(reply.value().code_set_count, 0);
  require_ok(cluster_->wait_until_healthy());
  EXPECT_EQ(get_errno(read_range(writer_).status()), EIO);
}

TEST_F(CellTest, EmptyDisksAreRebuiltOneAfterAnother) {
  write_and_encode_file();
  for (ServerId id = 0; id < options_.server_count; ++id) {
    wipe_servers({id});
    require_ok(cluster_->wait_until_healthy());
  }
  EXPECT_GT(get_probe_count("server.cell_rebuilt"), 0);
  EXPECT_TRUE(are_replicas_equal());
  EXPECT_TRUE(survives_two_losses());
}

TEST_F(CellTest, DeadServerKeepsItsPositionsForTheGracePeriod) {
  options_.manager.backfill_grace_period = 1s;
  options_.manager.cell_grace_period = 20s;
  write_and_encode_file();
  const ServerId dead = find_owner(2);
  get_server(dead).lose_power();
  run_for(15s);
  EXPECT_EQ(find_owner(2), dead);
  wait_for_health(Health::kDegraded);
  wait_until_without_cells(dead);
  EXPECT_TRUE(survives_two_losses());
}

TEST_F(CellTest, DrainCopiesTheCellsAndThenDropsThem) {
  write_and_encode_file();
  const ServerId drained = find_owner(2);
  require_ok(set_mode(drained, ServerMode::kDraining));
  EXPECT_EQ(get_errno(set_mode(find_owner(3), ServerMode::kDraining)), EBUSY);
  wait_until_without_cells(drained);
  EXPECT_GT(get_probe_count("server.cell_group_dropped"), 0);
  EXPECT_EQ(get_probe_count("parity.degraded_read"), 0);
  require_ok(cluster_->wait_until_healthy());
  get_server(drained).kill();
  require_ok(set_mode(drained, ServerMode::kRemoved));
  EXPECT_TRUE(survives_two_losses());
}

// N921: the five other running servers cannot take the six cells of a set.
TEST_F(CellTest, DrainIsRefusedIfItsOnlyTargetIsDown) {
  write_and_encode_file();
  get_server(find_owner(0)).kill();
  run_for(2s);
  EXPECT_EQ(get_errno(set_mode(find_owner(1), ServerMode::kDraining)), EBUSY);
}

// N875: a drain ends when that count is 0.
TEST_F(CellTest, RestartedManagerCountsThePositionsOfSilentServers) {
  write_and_encode_file();
  const ServerId owner = find_owner(0);
  const uint32_t position_count = get_server_status(owner).cell_position_count;
  ASSERT_GT(position_count, 0);
  for (ServerNode& server : cluster_->get_servers()) server.kill();
  cluster_->get_managers().front().restart();
  run_for(3s);
  for (ServerNode& server : cluster_->get_servers()) {
    EXPECT_GE(get_server_status(owner).cell_position_count, position_count);
    server.start();
    run_for(20ms);
  }
  require_ok(cluster_->wait_until_healthy());
  EXPECT_EQ(get_server_status(owner).cell_position_count, position_count);
}

// N878: an alert takes repaired bytes for a failing disk.
TEST_F(CellTest, MovedCellsDoNotCountAsRepaired) {
  write_and_encode_file();
  const ServerId drained = find_owner(2);
  require_ok(set_mode(drained, ServerMode::kDraining));
  wait_until_without_cells(drained);
  EXPECT_GT(get_probe_count("server.cell_rebuilt"), 0);
  for (const ServerNode& server : cluster_->get_servers())
    EXPECT_EQ(server.get_metrics().repaired_bytes, 0);
}

TEST_F(CellTest, PositionsMoveOnlyBetweenEncodings) {
  write_file();
  HeldMessages& held =
      proxy_->hold_messages({.type = MessageType::kCommitStripes, .is_reply = true});
  const auto result = start_encoding();
  wait_until_held(held);
  for (int count = 0; count < 2; ++count) cluster_->add_server();
  run_for(4s);
  EXPECT_EQ(get_probe_count("manager.cell_position_moved"), 0);
  held.release();
  require_ok(wait_for_encoding(result));
  require_ok(cluster_->wait_for_status(
      [](const ClusterStatus& status) { return status.servers.back().cell_position_count > 0; }));
  run_for(10s);
  require_ok(cluster_->wait_until_healthy());
  EXPECT_TRUE(survives_two_losses());
}

TEST_F(CellTest, ReadNeedsTheCapabilityOfTheShadowsFile) {
  write_and_encode_file();
  const Credential credential = cluster_->issue_credential(Role::kUser, 0);
  ClientNode& client = cluster_->add_client(credential);
  const auto file =
      get_simulator().run_task(client.open_file({kPath}, kTimeout, {.can_read = true}));
  const auto other = get_simulator().run_task(client.create_file("/other", kStripeSize, kTimeout));
  const auto encoding = get_simulator().run_task(client.get_namespace().get_channel().call(
      GetEncodingRequest{file.value().get_capability()}, kTimeout));
  ReadCellsRequest request{get_position(0).get_group(),
                           make_shadow(file->get_layout(), encoding.value().shadow, 1), kRange};
  EXPECT_EQ(get_errno(send_read(request, credential)), EACCES);
  request.file_capability = other.value().get_capability();
  EXPECT_EQ(get_errno(send_read(request, credential)), EACCES);
  request.file_capability = file->get_capability();
  EXPECT_EQ(send_read(request, credential), OkStatus());
  request.range = {kGiB, kGiB + 1};
  EXPECT_EQ(get_errno(send_read(request, credential)), ENODATA);
  request.range = {0, kGiB};
  EXPECT_EQ(get_errno(send_read(request, credential)), EINVAL);
}

}  // namespace
}  // namespace ldfs
