// Servers that stop one after another while a manager runs, so that all groups move to the last.

#include "simulation/harness/manager_loss.h"
#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

class StaggeredShutdownTest : public LoadScenario {
 protected:
  static constexpr uint32_t kGroupCount = 24;
  static constexpr ByteRange kAllGroups{0, uint64_t{kGroupCount} * kStripeSize};

  StaggeredShutdownTest() {
    options_.server_count = 6;
    options_.manager.groups_per_server = kGroupCount / options_.server_count;
  }

  Mutation write_all_groups() {
    start_cluster();
    Mutation write = write_range(open_file(), kAllGroups);
    run_for(20s);  // Until the servers' copy of the namespace has the file.
    return write;
  }

  void stop_servers(const std::function<void(ServerNode&)>& stop_server) {
    for (ServerNode& server : cluster_->get_servers()) {
      stop_server(server);
      wait_until("the server's exit", [&] { return !server.is_running(); });
      run_for(300ms);
    }
  }

  void restart_without(const std::set<size_t>& lost_indexes) {
    for (size_t index = 0; index < options_.server_count; ++index) {
      if (!lost_indexes.contains(index)) get_server(index).start();
    }
    run_for(2s);
    for (const size_t index : lost_indexes) {
      EXPECT_EQ(set_mode(get_server(index), ServerMode::kRemoved, /*accepts_data_loss=*/true), 0);
    }
    run_for(10s);
  }

  // The restart begins new epochs, so the last writable epoch of each group is empty.
  void restart_and_kill_servers() {
    for (ServerNode& server : cluster_->get_servers()) server.kill();
    restart_without({});
    require_ok(cluster_->wait_until_healthy());
    stop_servers([&](ServerNode& server) {
      server.kill();
      run_for(1s);
    });
  }

  // Returns how many groups give EIO although they had a copy outside the last two servers.
  int count_further_lost_groups(const std::function<void(ServerNode&)>& stop_server,
                                bool recovers_managers = false) {
    write_all_groups();
    if (starts_with_a_failed_server_) {
      get_server(0).lose_power();
      run_for(3s);
    }
    const ClusterMap map = cluster_->load_map();
    stop_servers(stop_server);
    if (recovers_managers) {
      lose_manager_data(*cluster_);
      for (const size_t index : {0, 1, 2, 3}) get_server(index).start();
      require_ok(recover_managers(*cluster_, {"server-4", "server-5"}).status());
    }
    restart_without({4, 5});
    const ClientFile file = open_file();
    const auto has_survived = [&](const Member& member) {
      return cluster_->find_server(map.get_servers()[member.server].name).is_running();
    };
    int lost_count = 0;
    for (uint64_t offset = 0; offset < kAllGroups.end; offset += kStripeSize) {
      const GroupEntry& group = map.get_groups()[locate_group(file.get_layout(), offset)];
      if (std::ranges::none_of(group.members, has_survived)) continue;
      const Status status = read_range(file, {offset, offset + 100}).status();
      if (get_errno(status) == EIO) {
        ++lost_count;
      } else {
        require_ok(status);
      }
    }
    return lost_count;
  }

  // The repair after one failure may put both copies of a group on the last two servers.
  bool starts_with_a_failed_server_ = false;
};

TEST_F(StaggeredShutdownTest, RecoveryKeepsTheGroupsWithTheirData) {
  const Mutation write = write_all_groups();
  const ClusterMap original_map = cluster_->load_map();
  stop_servers(&ServerNode::kill);
  lose_manager_data(*cluster_);
  for (ServerNode& server : cluster_->get_servers()) server.start();
  require_ok(recover_managers(*cluster_).status());
  require_ok(cluster_->wait_until_healthy());
  const ClusterMap map = cluster_->load_map();
  for (const GroupEntry& group : original_map.get_groups()) {
    EXPECT_TRUE(std::ranges::is_permutation(group.members, map.get_groups()[group.id].members, {},
                                            &Member::server, &Member::server))
        << "group " << group.id;
  }
  EXPECT_TRUE(is_stored(write));
}

TEST_F(StaggeredShutdownTest, GroupsFailOverIfAServerStopsDuringARecovery) {
  write_all_groups();
  lose_manager_data(*cluster_);
  require_ok(recover_managers(*cluster_).status());
  get_server(1).kill();
  EXPECT_TRUE(is_stored(write_range(open_file(), kAllGroups)));
}

TEST_F(StaggeredShutdownTest, LossOfTheLastKilledServersLosesNoFurtherGroup) {
  EXPECT_EQ(count_further_lost_groups(&ServerNode::kill), 0);
}

TEST_F(StaggeredShutdownTest, LossOfTheLastServersAfterPowerCutsLosesNoFurtherGroup) {
  starts_with_a_failed_server_ = true;
  const auto cut_power = [&](ServerNode& server) {
    server.lose_power();
    run_for(3s);
  };
  EXPECT_EQ(count_further_lost_groups(cut_power), 0);
}

TEST_F(StaggeredShutdownTest, LossOfTheLastServersAfterReadsLosesNoFurtherGroup) {
  starts_with_a_failed_server_ = true;
  ClientFile file;
  const auto stop_server = [&](ServerNode& server) {
    // An open writes to the namespace journal, so it precedes the second stop.
    if (&server == &get_server(0)) file = open_file();
    if (&server != &get_server(5)) {
      run_for(30s);
      require_ok(read_range(file, kAllGroups).status());
      auto query = file.client->get_unrecorded_client().get_size(file.handle, {});
      EXPECT_EQ(get_simulator().run_task(std::move(query)).value(), kAllGroups.end);
      run_for(1s);
    }
    server.kill();
  };
  EXPECT_EQ(count_further_lost_groups(stop_server), 0);
}

TEST_F(StaggeredShutdownTest, SimultaneousLossOfTheLastServersLosesNoFurtherGroup) {
  starts_with_a_failed_server_ = true;
  const auto stop_server = [&](ServerNode& server) {
    if (&server == &get_server(4)) {
      run_for(2min);  // Their backfill finishes.
      get_server(5).kill();
    }
    server.kill();
  };
  EXPECT_EQ(count_further_lost_groups(stop_server), 0);
}

TEST_F(StaggeredShutdownTest, RemainingServersTakeWritesAndNamespaceChanges) {
  write_all_groups();
  for (const size_t index : {0, 1, 2, 3}) {
    get_server(index).kill();
    run_for(1min);
  }
  const ClientFile file = open_file();
  require_ok(get_simulator()
                 .run_task(file.client->get_namespace().make_directory({}, {"/new"}, 0755))
                 .status());
  const Mutation truncate = start_truncate(file, 0, kTimeout);
  EXPECT_EQ(wait_for_result(truncate), 0);
  EXPECT_TRUE(is_stored(write_range(file, kAllGroups)));
}

TEST_F(StaggeredShutdownTest, WritesNeedNoManagerLongAfterTheLastStop) {
  write_all_groups();
  const ClientFile file = open_file();
  for (const size_t index : {0, 1}) {
    get_server(index).kill();
    run_for(1min);  // Its copies are restored.
  }
  run_for(5min);
  cluster_->get_managers().front().kill();
  write_range(file, kAllGroups);
}

// N780. The write should succeed.
TEST_F(StaggeredShutdownTest, KnownFailureWriteNeedsAManagerSoonAfterTwoStops) {
  write_all_groups();
  const ClientFile file = open_file();
  for (const size_t index : {0, 1}) {
    get_server(index).kill();
    run_for(1min);  // Its copies are restored.
  }
  cluster_->get_managers().front().kill();
  EXPECT_EQ(wait_for_result(start_write(file, kAllGroups, 5s)), ETIMEDOUT);
}

TEST_F(StaggeredShutdownTest, HoldersServeNoOldBytesAfterAWriteToTheLastKilledServers) {
  check_options_.reset();  // It would report the reads that give EIO.
  write_all_groups();
  const ClientFile file = open_file();
  // The client learns the stripe bound, so that its writes do not need the home group.
  require_ok(get_simulator().run_task(file.client->get_size(file, kTimeout)).status());
  std::vector<Mutation> writes;
  stop_servers([&](ServerNode& server) {
    if (&server == &get_server(4)) {
      for (uint64_t offset = 0; offset < kAllGroups.end; offset += kStripeSize)
        writes.push_back(start_write(file, {offset, offset + 100}, 1s));
      run_for(2s);
    }
    server.kill();
  });
  restart_without({4, 5});
  std::erase_if(writes, [&](const Mutation& write) { return wait_for_result(write) != 0; });
  ASSERT_FALSE(writes.empty());
  for (const Mutation& write : writes)
    EXPECT_EQ(get_errno(read_range(file, write.range).status()), EIO);
}

TEST_F(StaggeredShutdownTest, SilentServerCausesNoSealOfAnIncompleteLastMember) {
  write_all_groups();
  const ClientFile file = open_file();
  for (const size_t index : {0, 1, 2, 3}) {
    get_server(index).kill();
    run_for(300ms);
  }
  // An idle epoch would still have its mark. This write ends before the leader has cleared that.
  start_write(file, kAllGroups, 10ms);
  run_for(600ms);
  get_server(4).pause();
  run_for(5s);
  EXPECT_EQ(get_probe_count("manager.stopped_epoch_marked_empty"), 0);
  get_server(4).kill();
  run_for(5s);
  EXPECT_GT(get_probe_count("manager.stopped_epoch_marked_empty"), 0);
  for (const size_t index : {0, 1, 2, 3, 4}) get_server(index).start();
  require_ok(cluster_->wait_until_healthy());
  EXPECT_TRUE(is_stored(write_range(open_file(), kAllGroups)));
}

// N227. The correct result is 0.
TEST_F(StaggeredShutdownTest, KnownFailureLossOfTheLastServersAndTheManagersLosesFurtherGroups) {
  check_options_.reset();  // It would report the same reads.
  EXPECT_GT(count_further_lost_groups(&ServerNode::request_stop, /*recovers_managers=*/true), 0);
}

// N249. The second recovery should succeed, and restore every byte.
TEST_F(StaggeredShutdownTest, KnownFailureRecoveryRefusesRemountedDisks) {
  options_.server_count = 4;
  options_.manager.groups_per_server = kGroupCount / options_.server_count;
  write_all_groups();
  restart_and_kill_servers();
  std::map<size_t, DiskSnapshot> disks;
  for (const size_t index : {1, 2, 3}) {
    disks.emplace(index, get_server(index).get_disk().take_snapshot());
    get_server(index).wipe_disk();
  }
  for (ServerNode& server : cluster_->get_servers()) server.start();
  run_for(6s);
  lose_manager_data(*cluster_);
  EXPECT_EQ(get_errno(recover_managers(*cluster_).status()), ENODATA);
  for (const auto& [index, disk] : disks) {
    get_server(index).kill();
    get_server(index).get_disk().restore_snapshot(disk);
    get_server(index).start();
  }
  const Status refusal = recover_managers(*cluster_).status();
  EXPECT_EQ(get_errno(refusal), ENODATA);
  EXPECT_NE(get_message(refusal).find("without their original disks"), std::string::npos)
      << refusal;
}

TEST_F(StaggeredShutdownTest, OneRequestDiscardsAllGroupsWithoutACopy) {
  write_all_groups();
  restart_and_kill_servers();
  for (const size_t index : {0, 1}) get_server(index).start();
  run_for(4s);
  // No group may depend on a failed backfill to count as lost.
  HeldMessages& backfills = proxy_->hold_messages({.type = MessageType::kScan}, SIZE_MAX);
  for (const size_t index : {2, 3, 4, 5}) {
    EXPECT_EQ(set_mode(get_server(index), ServerMode::kRemoved, /*accepts_data_loss=*/true), 0);
  }
  const auto reply = get_simulator().run_task(cluster_->call_manager(AcceptDataLossRequest{}));
  require_ok(reply.status());
  EXPECT_GT(reply->group_count, 0);
  EXPECT_LT(reply->group_count, kGroupCount);
  backfills.release();
  require_ok(cluster_->wait_until_healthy());
}

TEST_F(StaggeredShutdownTest, LossOfTheLastTerminatedServersLosesNoFurtherGroup) {
  EXPECT_EQ(count_further_lost_groups(&ServerNode::request_stop), 0);
}

// N228. The correct result is 0.
TEST_F(StaggeredShutdownTest, KnownFailureHoldersInTheLastRackServeNoReads) {
  options_.rack_count = 2;
  write_all_groups();
  const ClientFile file = open_file();
  stop_servers(&ServerNode::kill);
  restart_without({0, 2, 4});
  EXPECT_EQ(get_errno(read_range(file, kAllGroups, 10s).status()), ETIMEDOUT);
  cluster_->add_server();
  EXPECT_EQ(read_range(file, kAllGroups).status(), OkStatus());
}

}  // namespace
}  // namespace ldfs
