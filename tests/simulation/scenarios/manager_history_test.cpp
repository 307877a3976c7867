// Old and forked copies of the managers' data never serve, and a recovery undoes no change.

#include <gmock/gmock.h>

#include <random>

#include "manager/journal/system_files.h"
#include "protocol/revocation_messages.h"
#include "simulation/harness/manager_loss.h"
#include "simulation/harness/stored_namespace.h"
#include "simulation/scenarios/scenario.h"
#include "transport/channel.h"

namespace ldfs {
namespace {

using testing::HasSubstr;

class ManagerHistoryTest : public Scenario {
 protected:
  void SetUp() override {
    options_.server_count = 4;
    options_.manager_count = 3;
    start_cluster();
    run_for(2s);
    client_ = &cluster_->add_client();
  }

  int make_directory(const std::string& path) {
    return get_errno(
        get_simulator().run_task(get_names().make_directory({20s}, {path}, 0700)).status());
  }
  int look_up(const std::string& path) {
    return get_errno(get_simulator().run_task(get_names().look_up({20s}, {path})).status());
  }
  NamespaceClient& get_names() { return client_->get_namespace(); }
  ServerNode& get_server(size_t index) { return cluster_->get_servers()[index]; }
  ManagerBackup back_up() { return back_up_managers(*cluster_); }

  void run_recovery(std::set<std::string> omitted_servers = {}) {
    lose_manager_data(*cluster_);
    require_ok(recover_managers(*cluster_, std::move(omitted_servers)).status());
  }

  void set_mode(const ServerNode& server, ServerMode mode, bool accepts_data_loss = false) {
    const SetServerModeRequest request{server.get_name(), mode, accepts_data_loss};
    require_ok(get_simulator().run_task(cluster_->call_manager(request)).status());
  }

  void replace_disk(size_t index) {
    get_server(index).kill();
    get_server(index).wipe_disk();
    get_server(index).start();
  }

  // From now on, the launchers get no answer from one of the configured managers.
  void lose_peer_confirmations() {
    for (ManagerNode& manager : cluster_->get_managers()) {
      manager.get_store().set_health({.peer_confirmation_time = manager.get_clock().now()});
    }
  }

  void create_file(const std::string& path) {
    auto call = get_names().open_file({20s}, {path}, {.can_write = true, .creates = true});
    require_ok(get_simulator().run_task(std::move(call)).status());
  }

  // Creates the symbolic links "0", "1" and so on, which use up the preallocated space of full file
  // systems, until one fails. Returns the number of those that were acknowledged.
  int fill_journal() {
    for (int count = 0;; ++count) {
      const auto link = get_simulator().run_task(get_names().make_symbolic_link(
          {2s}, {std::to_string(count)}, std::string(kMaxPathLength, 'x')));
      if (!link.ok()) return count;
    }
  }

  // Fills the file systems, and renames the regular file `source` before the leader notices that.
  // The rename takes effect. Returns whether it has timed out, or else has found space elsewhere.
  bool rename_without_space(const std::string& first_source, const std::string& target) {
    for (ServerNode& server : cluster_->get_servers()) server.get_disk().get_options().capacity = 0;
    std::string source = first_source;
    const auto rename_source = [&](const std::string& path) {
      auto call = get_names().rename_entry({300ms}, {std::exchange(source, path)}, {path});
      return get_simulator().run_task(std::move(call)).ok();
    };
    for (int count = 0; rename_source(fmt::format("{}-{}", first_source, count)); ++count) {
      client_->start_task(get_names().make_symbolic_link({2s}, {source + ".link"},
                                                         std::string(kMaxPathLength, 'x')));
    }
    const std::string last_source = source;
    const bool has_timed_out = !rename_source(target);
    EXPECT_EQ(look_up(last_source), ENOENT);
    return has_timed_out;
  }

  void restore_space_and_recover() {
    lose_manager_data(*cluster_);
    for (ServerNode& server : cluster_->get_servers()) {
      server.lose_power();
      server.get_disk().get_options().capacity = SimulatedDiskOptions().capacity;
      server.start();
    }
    require_ok(recover_managers(*cluster_).status());
  }

  // Gives the namespace about `byte_count` bytes, and waits for their snapshot.
  void enlarge_namespace(uint64_t byte_count) {
    for (ServerNode& server : cluster_->get_servers()) {
      server.get_options().store.capacity_bytes = 16 * byte_count;
      if (server.is_running()) server.restart();
    }
    std::mt19937 random(byte_count);
    std::vector<Task<StatusOr<Attributes>>> calls;
    while (calls.size() < byte_count / kMaxPathLength) {
      std::string target(kMaxPathLength, 0);  // Random, so that it is incompressible.
      for (char& byte : target) byte = static_cast<char>(1 + (random() % 255));
      calls.push_back(
          get_names().make_symbolic_link({5min}, {fmt::format("/link-{}", calls.size())}, target));
    }
    for (const auto& result :
         get_simulator().run_task(wait_for_all(client_->get_clock(), std::move(calls)), 10min)) {
      require_ok(result.status());
    }
    run_for(5s);
  }

  NamespaceRoot read_root() { return read_namespace_root(*cluster_); }

  // Returns the lowest number of servers that have all of the snapshot or of a journal file.
  size_t count_namespace_copies() {
    const NamespaceRoot root = read_root();
    const ClusterMap map = cluster_->load_map();
    std::map<uint32_t, std::multiset<uint64_t>> sizes;  // Of the copies, by file number.
    for (const ServerEntry& server : map.get_servers()) {
      const auto inode_bytes = cluster_->scan_server(server);
      require_ok(inode_bytes.status());
      for (const SystemFile& file : list_system_files(root)) {
        sizes[file.number].insert(count_file_bytes(*inode_bytes, file).first);
      }
    }
    size_t count = sizes[root.snapshot.value().file.number].count(root.snapshot->size);
    for (const auto& [number, copy_sizes] : sizes) {
      count = std::min(count, copy_sizes.count(*copy_sizes.rbegin()));
    }
    return count;
  }

  Channel connect_to_server(size_t index) {
    return {client_->get_process().get_runtime(), get_node_address(get_server(index).get_name()),
            cluster_->issue_credential(Role::kServer, 0)};
  }

  ClientNode* client_ = nullptr;
};

TEST_F(ManagerHistoryTest, RecoveryKeepsEveryAcknowledgedChange) {
  ASSERT_EQ(make_directory("/partial"), 0);
  require_ok(get_simulator().run_task(get_names().rename_entry({}, {"/partial"}, {"/restart"})));
  run_recovery();
  EXPECT_EQ(look_up("/restart"), 0);
  EXPECT_EQ(look_up("/partial"), ENOENT);
}

TEST_F(ManagerHistoryTest, ResendAfterARecoveryGetsItsFirstResult) {
  ASSERT_EQ(make_directory("/partial"), 0);
  const HeldMessages& replies = proxy_->hold_messages(
      {.type = MessageType::kRename, .is_reply = true, .destination = client_});
  const auto rename =
      client_->start_task(get_names().rename_entry({5min}, {"/partial"}, {"/restart"}));
  wait_until_held(replies);
  run_recovery();
  EXPECT_EQ(wait_for_result({.result = rename}), 0);
  EXPECT_EQ(look_up("/restart"), 0);
}

// It takes 15 s without a sanitizer.
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
TEST_F(ManagerHistoryTest, CopyAndRecoveryTakeANamespaceThatExceedsOneMessage) {
  enlarge_namespace(kMaxServerFrameSize + (2 * kMiB));
  for (ManagerNode& manager : cluster_->get_managers()) manager.kill();
  cluster_->get_managers().back().get_cache_contents() = {};
  for (ManagerNode& manager : cluster_->get_managers()) manager.start();
  ASSERT_EQ(get_simulator().run_task(get_names().rename_entry({}, {kPath}, {"/restart"})),
            OkStatus());
  require_ok(cluster_->wait_until_healthy());
  EXPECT_GT(get_probe_count("namespace.cache_copied") + get_probe_count("namespace.cache_adopted"),
            0);
  run_recovery();
  EXPECT_EQ(look_up("/restart"), 0);
}
#endif

TEST_F(ManagerHistoryTest, RecoveryLoadsASnapshotOfSeveralSegments) {
  enlarge_namespace(12 * kMiB);
  ASSERT_GT(read_root().snapshot.value().size, kMaxStripeSize);
  for (ManagerNode& manager : cluster_->get_managers()) manager.restart();
  ASSERT_EQ(get_simulator().run_task(get_names().rename_entry({}, {kPath}, {"/restart"})),
            OkStatus());
  run_recovery();
  EXPECT_EQ(look_up("/restart"), 0);
}

TEST_F(ManagerHistoryTest, UnappliedRenameSucceedsAfterARecovery) {
  const HeldMessages& requests = proxy_->hold_messages({.type = MessageType::kRename});
  const auto rename = client_->start_task(get_names().rename_entry({5min}, {kPath}, {"/restart"}));
  wait_until_held(requests);
  run_recovery();
  EXPECT_EQ(wait_for_result({.result = rename}), 0);
  EXPECT_EQ(look_up(kPath), ENOENT);
  EXPECT_EQ(look_up("/restart"), 0);
}

TEST_F(ManagerHistoryTest, DelayedRequestReplacesNoLaterMode) {
  const auto set_file_mode = [&](NamespaceClient& names, uint32_t mode) {
    const auto result = get_simulator().run_task(names.set_attributes({300ms}, {kPath}, {mode}));
    return get_errno(result.status());
  };
  HeldMessages& requests = proxy_->hold_messages({.type = MessageType::kSetAttributes});
  ASSERT_EQ(set_file_mode(get_names(), 0777), ETIMEDOUT);
  ASSERT_EQ(set_file_mode(cluster_->add_client().get_namespace(), 0666), 0);
  requests.release();
  run_for(1s);
  const auto entry = get_simulator().run_task(get_names().look_up({}, {kPath}));
  EXPECT_EQ(entry.value().attributes.mode & ALLPERMS, 0666);
}

TEST_F(ManagerHistoryTest, BackupThatLacksARevocationIsRefused) {
  const ManagerBackup backup = back_up();
  require_ok(get_simulator().run_task(cluster_->call_manager(RevokeCredentialRequest{7})).status());
  for (ServerNode& server : cluster_->get_servers()) server.lose_power();
  require_ok(restart_managers_from(*cluster_, backup));
  for (ServerNode& server : cluster_->get_servers()) server.start();
  EXPECT_EQ(look_up("/"), EIO);
}

TEST_F(ManagerHistoryTest, UnregisteredServersReportAnUnusedRecovery) {
  const ManagerBackup original = back_up();
  lose_manager_data(*cluster_);
  for (ServerNode& server : cluster_->get_servers()) server.restart();
  run_recovery();
  require_ok(restart_managers_from(*cluster_, original));
  EXPECT_EQ(look_up("/"), EIO);
  run_recovery();
  EXPECT_EQ(look_up(kPath), 0);
}

TEST_F(ManagerHistoryTest, StatusNamesARemovedServerThatChangesNeed) {
  for (const size_t index : {2, 3}) set_mode(get_server(index), ServerMode::kDraining);
  run_for(1min);
  for (const size_t index : {1, 2, 3}) get_server(index).kill();
  run_for(5s);
  for (const size_t index : {1, 2, 3}) set_mode(get_server(index), ServerMode::kRemoved);
  get_server(1).start();
  run_for(10s);
  EXPECT_EQ(make_directory("/new"), ETIMEDOUT);
  const auto status = get_simulator().run_task(cluster_->call_manager(GetStatusRequest{}));
  EXPECT_EQ(status.value().health, Health::kUnavailable);
  ASSERT_EQ(status->problems.size(), 1);
  EXPECT_THAT(status->problems[0].remedy, HasSubstr("`ldfs server resume server-1`"));
  set_mode(get_server(1), ServerMode::kActive);
  EXPECT_EQ(make_directory("/new"), 0);
}

TEST_F(ManagerHistoryTest, BackupThatLacksOneChangeCatchesUp) {
  const ManagerBackup backup = back_up();
  ASSERT_EQ(make_directory("/newer"), 0);
  for (ServerNode& server : cluster_->get_servers()) server.lose_power();
  require_ok(restart_managers_from(*cluster_, backup));
  for (ServerNode& server : cluster_->get_servers()) server.start();
  EXPECT_EQ(look_up("/newer"), 0);
}

TEST_F(ManagerHistoryTest, ChangeWaitsForReplicasFailureDomains) {
  for (const size_t index : {0, 1, 2}) get_server(index).kill();
  EXPECT_EQ(make_directory("/undetected"), ETIMEDOUT);  // It may wait after its commit.
  EXPECT_EQ(make_directory("/first"), ETIMEDOUT);
  EXPECT_EQ(look_up("/first"), ENOENT);
  EXPECT_EQ(look_up(kPath), 0);
  get_server(0).start();
  EXPECT_EQ(make_directory("/second"), 0);
}

TEST_F(ManagerHistoryTest, ChangeThatWaitsForServersHasNoEffectAfterItsTimeout) {
  for (const size_t index : {0, 1, 2}) get_server(index).kill();
  run_for(1s);
  const auto attributes =
      get_simulator().run_task(get_names().set_attributes({1s}, {kPath}, {.mode = 0111}));
  ASSERT_EQ(get_errno(attributes.status()), ETIMEDOUT);
  for (ServerNode& server : cluster_->get_servers()) server.start();
  run_for(10s);
  const auto entry = get_simulator().run_task(get_names().look_up({}, {kPath}));
  EXPECT_NE(entry.value().attributes.mode & ALLPERMS, 0111);
}

TEST_F(ManagerHistoryTest, ManagerWithAnotherReplicaCountUsesThatOfTheCluster) {
  ManagerOptions options = cluster_->get_managers().front().get_options();
  for (ManagerNode& manager : cluster_->get_managers()) manager.kill();
  options.name = "edited-manager";
  options.listen_address = get_node_address(options.name);
  options.manager_addresses = {{options.name, options.listen_address}};
  options.replicas = 3;
  ManagerNode manager(get_simulator(), options);
  manager.start();
  run_for(10s);
  EXPECT_EQ(manager.get_metrics().status.replicas, 2);
  EXPECT_EQ(manager.get_metrics().status.health, Health::kOk);
  manager.kill();
  for (ManagerNode& original : cluster_->get_managers()) original.start();
}

TEST_F(ManagerHistoryTest, RemovalNeedsReplicasFailureDomainsAndReachesThem) {
  const auto remove_directory = [&](size_t index) {
    const Location location{fmt::format("/{}", index)};
    return get_errno(get_simulator().run_task(get_names().remove_directory({}, location)));
  };
  for (const size_t index : {0, 1, 2, 3}) ASSERT_EQ(make_directory(fmt::format("/{}", index)), 0);
  for (const size_t index : {0, 1, 2, 3}) {
    get_server(index).lose_power();
    run_for(index < 2 ? 0s : 5s);
    EXPECT_EQ(remove_directory(index), index < 2 ? 0 : ETIMEDOUT);
  }
  for (ServerNode& server : cluster_->get_servers()) server.start();
  run_recovery();
  for (const size_t index : {0, 1, 2, 3}) {
    EXPECT_EQ(look_up(fmt::format("/{}", index)), index < 2 ? ENOENT : 0);
  }
}

TEST_F(ManagerHistoryTest, LookupsWorkAndChangesWaitWithOneHungDiskOfTwo) {
  for (int index = 0; index < 4; ++index) ASSERT_EQ(make_directory(std::to_string(index)), 0);
  for (const size_t index : {2, 3}) get_server(index).kill();
  run_for(1min);
  SimulatedDiskOptions& disk_options = get_server(1).get_disk().get_options();
  const SimulatedDiskOptions original_options = disk_options;
  disk_options.min_latency = disk_options.max_latency = 1min;
  const auto rename = client_->start_task(get_names().rename_entry({5min}, {"0"}, {"renamed"}));
  const auto removal = client_->start_task(get_names().remove_directory({5min}, {"1"}));
  for (int count = 0; count < 10; ++count) {
    EXPECT_EQ(get_simulator().run_task(get_names().look_up({100ms}, {"2"})).status(), OkStatus());
    run_for(3s);
  }
  EXPECT_FALSE(rename->has_value() || removal->has_value());
  disk_options = original_options;
  run_for(1min);
  EXPECT_EQ(wait_for_result({.result = rename}), 0);
  EXPECT_EQ(wait_for_result({.result = removal}), 0);
}

TEST_F(ManagerHistoryTest, OutdatedAndEmptyServersAdmitNoOutdatedManager) {
  const ManagerBackup backup = back_up();
  get_server(0).lose_power();
  ASSERT_EQ(make_directory("/newer"), 0);
  const Mutation write = write_range(open_file());
  for (ServerNode& server : cluster_->get_servers()) server.lose_power();
  require_ok(restart_managers_from(*cluster_, backup));
  get_server(0).start();
  replace_disk(1);
  // Each start raises the revisions of the outdated data.
  for (int count = 0; count < 20; ++count) {
    run_for(2s);
    require_ok(restart_managers_from(*cluster_, back_up()));
  }
  EXPECT_EQ(look_up("/newer"), ETIMEDOUT);
  for (ServerNode& server : cluster_->get_servers()) server.start();
  // The backup lacks a change of the map, so it cannot catch up.
  EXPECT_EQ(look_up("/newer"), EIO);
  run_recovery();
  EXPECT_EQ(look_up("/newer"), 0);
  EXPECT_TRUE(is_stored(write));
}

TEST_F(ManagerHistoryTest, RemovalOfLostServersCompletesTheQuorum) {
  for (const size_t index : {0, 1}) get_server(index).kill();
  require_ok(restart_managers_from(*cluster_, back_up()));
  require_ok(cluster_->wait_for_status([](const ClusterStatus& status) {
    return status.problems.size() == 1 &&
           status.problems.front().remedy.find("ldfs server remove") != std::string::npos;
  }));
  set_mode(get_server(0), ServerMode::kRemoved, /*accepts_data_loss=*/true);
  EXPECT_EQ(make_directory("/newer"), 0);
}

TEST_F(ManagerHistoryTest, RecoverySupersedesThePreviousDataAndEarlierRecoveries) {
  const ManagerBackup original = back_up();
  run_recovery();
  const ManagerBackup unused_recovery = back_up();
  require_ok(restart_managers_from(*cluster_, original));
  EXPECT_EQ(look_up("/"), EIO);
  run_recovery();
  const ManagerBackup current = back_up();
  require_ok(restart_managers_from(*cluster_, unused_recovery));
  EXPECT_EQ(look_up("/"), EIO);
  require_ok(restart_managers_from(*cluster_, current));
  EXPECT_EQ(look_up(kPath), 0);
}

TEST_F(ManagerHistoryTest, ServerThatMissesARestartTakesNoEntryFromItsPeers) {
  const ClientFile file = open_file();
  const ServerNode& server = find_member(1);
  for (const ManagerNode& manager : cluster_->get_managers()) {
    get_network().partition(server.get_host(), manager.get_host());
  }
  require_ok(restart_managers_from(*cluster_, back_up()));
  for (int count = 0; count < 40; ++count) {
    write_range(file);
    run_for(1s);
  }
  get_network().heal_all();
  require_ok(cluster_->wait_until_healthy());
  EXPECT_TRUE(are_replicas_equal());
}

TEST_F(ManagerHistoryTest, ServerObeysOnlyTheHighestBallotUntilTheManagersRaiseTheirs) {
  ManagerHistory history;
  proxy_->add_observer({MessageType::kAcceptHistory}, [&](const ObservedMessage& message) {
    history = message.decode_body<AcceptHistoryRequest>().history;
  });
  require_ok(restart_managers_from(*cluster_, back_up()));
  require_ok(cluster_->wait_until_healthy());
  Channel channel = connect_to_server(0);
  const auto call_server = [&](const auto& request) {
    return get_errno(get_simulator().run_task(channel.call(request, kTimeout)).status());
  };
  ASSERT_EQ(call_server(GetPositionsRequest{.ballot = history.ballot}), 0);
  ASSERT_EQ(call_server(UpdateMapRequest{}), 0);
  const ManagerHistory previous_history = history;
  const Ballot other_ballot = make_next_ballot(history.ballot, 0);
  ASSERT_EQ(call_server(AcceptHistoryRequest{{other_ballot, history.runs}}), 0);
  EXPECT_EQ(call_server(UpdateMapRequest{}), EAGAIN);
  EXPECT_EQ(call_server(AcceptHistoryRequest{previous_history}), ESTALE);
  wait_until("the managers raise their ballot", [&] { return history.ballot > other_ballot; });
  EXPECT_EQ(make_directory("/newer"), 0);
  require_ok(cluster_->wait_until_healthy());
}

TEST_F(ManagerHistoryTest, ManagersWithAnAbsentPeerServeOnlyWhileServersConfirmThem) {
  const ClientFile file = open_file();
  const auto set_lock = [&](const ClientFile& locked_file) {
    return get_errno(get_simulator().run_task(
        locked_file.client->set_lock(locked_file, {LockMode::kShared}, kTimeout)));
  };
  const ClientFile other_file = open_file();
  ASSERT_EQ(set_lock(file), 0);
  ASSERT_EQ(make_directory("/removed"), 0);
  lose_peer_confirmations();
  for (const size_t index : {0, 1}) get_server(index).kill();
  run_for(10s);
  EXPECT_EQ(look_up(kPath), 0);
  get_server(2).kill();
  EXPECT_EQ(get_errno(get_simulator().run_task(get_names().remove_directory({10s}, {"/removed"}))),
            ETIMEDOUT);
  EXPECT_EQ(look_up(kPath), ETIMEDOUT);
  EXPECT_EQ(set_lock(other_file), ETIMEDOUT);
  for (ServerNode& server : cluster_->get_servers()) server.start();
  EXPECT_EQ(look_up(kPath), 0);
  write_range(file);  // Its lock has not expired.
}

// The other server could confirm a manager that has wrongly removed its peers.
TEST_F(ManagerHistoryTest, ManagersWithAnAbsentPeerNeedBothOfTwoServers) {
  for (const size_t index : {2, 3}) {
    get_server(index).kill();
    run_for(2s);
    set_mode(get_server(index), ServerMode::kRemoved, /*accepts_data_loss=*/true);
    run_for(1min);
  }
  ASSERT_EQ(make_directory("/directory"), 0);
  lose_peer_confirmations();
  run_for(5s);
  EXPECT_EQ(look_up("/directory"), 0);
  get_server(1).kill();
  run_for(5s);
  EXPECT_EQ(look_up("/directory"), ETIMEDOUT);
  set_mode(get_server(1), ServerMode::kRemoved);
  EXPECT_EQ(look_up("/directory"), 0);
}

TEST_F(ManagerHistoryTest, RestartWithAnAbsentPeerOutlastsItsConfirmations) {
  lose_peer_confirmations();
  run_for(10s);
  const Duration start_time = get_simulator().now();
  require_ok(restart_managers_from(*cluster_, back_up()));
  EXPECT_EQ(look_up(kPath), 0);
  EXPECT_GT(get_simulator().now() - start_time, 3s);
  EXPECT_LT(get_simulator().now() - start_time, 5s);
}

TEST_F(ManagerHistoryTest, RemountedDisksCompleteTheQuorum) {
  const Mutation write = write_range(open_file(), {0, 64 * uint64_t{kStripeSize}});
  run_for(1s);
  std::vector<DiskSnapshot> disks;
  for (const size_t index : {0, 1}) get_server(index).kill();
  for (const size_t index : {0, 1}) disks.push_back(get_server(index).get_disk().take_snapshot());
  for (const size_t index : {0, 1}) get_server(index).wipe_disk();
  for (const size_t index : {0, 1}) get_server(index).start();
  run_for(5s);
  for (const size_t index : {0, 1}) get_server(index).kill();
  require_ok(restart_managers_from(*cluster_, back_up()));
  for (const size_t index : {0, 1}) get_server(index).get_disk().restore_snapshot(disks[index]);
  for (const size_t index : {0, 1}) get_server(index).start();
  require_ok(cluster_->wait_until_healthy());
  EXPECT_TRUE(is_stored(write));
}

TEST_F(ManagerHistoryTest, LossIsNotAcceptedWhileAnOriginalDiskRegisters) {
  const Mutation write = write_range(open_file(), {0, 64 * uint64_t{kStripeSize}});
  run_for(1s);
  std::vector<DiskSnapshot> disks;
  for (ServerNode& server : cluster_->get_servers()) server.kill();
  for (ServerNode& server : cluster_->get_servers()) {
    disks.push_back(server.get_disk().take_snapshot());
    server.wipe_disk();
    server.start();
  }
  run_for(5s);
  HeldMessages& registrations =
      proxy_->hold_messages({.type = MessageType::kRegisterServer}, SIZE_MAX);
  for (size_t index = 0; index < disks.size(); ++index) {
    get_server(index).kill();
    get_server(index).get_disk().restore_snapshot(disks[index]);
    get_server(index).start();
  }
  run_for(10s);
  const auto reply = get_simulator().run_task(cluster_->call_manager(AcceptDataLossRequest{}));
  EXPECT_THAT(get_message(reply.status()), HasSubstr("is starting on a disk"));
  registrations.release();
  require_ok(cluster_->wait_until_healthy());
  EXPECT_TRUE(is_stored(write));
}

TEST_F(ManagerHistoryTest, HealthyClusterHasReplicasOfTheNamespace) {
  ASSERT_EQ(make_directory("/named"), 0);
  for (const size_t index : {0, 1, 2, 3}) {
    replace_disk(index);
    run_for(1s);
    require_ok(cluster_->wait_until_healthy());
    EXPECT_GE(count_namespace_copies(), 2) << "after the replacement of disk " << index;
  }
  lose_manager_data(*cluster_);
  get_server(0).kill();
  run_recovery({"server-0"});
  EXPECT_EQ(look_up("/named"), 0);
}

TEST_F(ManagerHistoryTest, RecoveredClusterIsNotHealthyBeforeItsFirstSnapshot) {
  run_recovery();
  lose_namespace_journal(*cluster_, nullptr);
  HeldMessages& writes = proxy_->hold_messages(
      {.type = MessageType::kWrite, .includes_journal_writes = true}, SIZE_MAX);
  run_for(10s);
  const auto get_leader_health = [&] {
    for (const ManagerNode& manager : cluster_->get_managers()) {
      const ClusterStatus status = manager.get_metrics().status;
      if (status.is_leader) return status.health;
    }
    return Health::kUnavailable;
  };
  EXPECT_EQ(get_leader_health(), Health::kDegraded);
  writes.release();
  run_for(3s);
  EXPECT_EQ(get_leader_health(), Health::kOk);
}

TEST_F(ManagerHistoryTest, DrainedServersTakeNoChangeOfTheNamespace) {
  for (const size_t index : {2, 3}) set_mode(get_server(index), ServerMode::kDraining);
  run_for(1min);
  for (const size_t index : {0, 1}) get_server(index).kill();
  run_for(5s);
  EXPECT_EQ(make_directory("/new"), ETIMEDOUT);
  for (const size_t index : {0, 1}) get_server(index).start();
  EXPECT_EQ(make_directory("/new"), 0);
}

TEST_F(ManagerHistoryTest, RemovalHasNoEffectWhileOnlyDrainedServersRun) {
  for (const size_t index : {2, 3}) set_mode(get_server(index), ServerMode::kDraining);
  run_for(1min);
  for (const size_t index : {0, 1}) get_server(index).kill();
  run_for(5s);
  EXPECT_EQ(get_errno(get_simulator().run_task(get_names().unlink_file({}, {kPath}))), ETIMEDOUT);
  EXPECT_EQ(look_up(kPath), 0);
  lose_manager_data(*cluster_);
  for (const size_t index : {0, 1}) get_server(index).start();
  run_recovery();
  EXPECT_EQ(look_up(kPath), 0);
}

TEST_F(ManagerHistoryTest, BackupThatLacksAChangeOnFullFileSystemsIsRefused) {
  create_file("file");
  for (ServerNode& server : cluster_->get_servers()) server.get_disk().get_options().capacity = 0;
  fill_journal();
  const ManagerBackup backup = back_up();
  require_ok(get_simulator().run_task(get_names().unlink_file({}, {"file"})));
  ASSERT_GT(get_probe_count("namespace.flush_without_space"), 0);
  const ManagerBackup current = back_up();
  require_ok(restart_managers_from(*cluster_, backup));
  EXPECT_EQ(look_up("file"), EIO);
  require_ok(restart_managers_from(*cluster_, current));
  EXPECT_EQ(look_up("file"), ENOENT);
  for (ServerNode& server : cluster_->get_servers()) {
    server.get_disk().get_options().capacity = SimulatedDiskOptions().capacity;
  }
}

TEST_F(ManagerHistoryTest, RecoveryHasEachCreateThatFullFileSystemsAcknowledged) {
  for (ServerNode& server : cluster_->get_servers()) server.get_disk().get_options().capacity = 0;
  const int link_count = fill_journal();
  ASSERT_GT(link_count, 0);
  EXPECT_EQ(make_directory("/new"), ENOSPC);
  const auto attributes = get_simulator().run_task(get_names().set_attributes({}, {kPath}, {0600}));
  EXPECT_EQ(get_errno(attributes.status()), ENOSPC);
  EXPECT_EQ(get_simulator().run_task(client_->open_file({kPath}, kTimeout)).status(), OkStatus());
  lose_manager_data(*cluster_);
  for (ServerNode& server : cluster_->get_servers()) {
    server.get_disk().get_options().capacity = SimulatedDiskOptions().capacity;
  }
  require_ok(recover_managers(*cluster_).status());
  const auto last_link = get_simulator().run_task(
      get_names().look_up({}, {std::to_string(link_count - 1)}, /*follows_last_link=*/false));
  EXPECT_EQ(last_link.status(), OkStatus());
  EXPECT_EQ(make_directory("/new"), 0);
}

TEST_F(ManagerHistoryTest, RecoveryUndoesNoRemovalThatFullFileSystemsAcknowledged) {
  Simulator& simulator = get_simulator();
  const auto unlink_file = [&](const std::string& path) {
    return get_errno(simulator.run_task(get_names().unlink_file({10s}, {path})));
  };
  const auto has_entry = [&](const std::string& path) {
    return simulator.run_task(get_names().look_up({}, {path}, /*follows_last_link=*/false)).ok();
  };
  ASSERT_EQ(make_directory("/directory"), 0);
  create_file("/closed");
  create_file("/linked");
  require_ok(simulator.run_task(get_names().link_entry({}, {"/linked"}, {"/link"})).status());
  const ClientFile file = open_file();
  run_for(1min);
  create_file("/new");
  for (ServerNode& server : cluster_->get_servers()) server.get_disk().get_options().capacity = 0;
  fill_journal();

  // The deletion of a new file waits for its creator's lease.
  for (const char* path : {"/new", "/closed"}) EXPECT_EQ(unlink_file(path), 0) << path;
  EXPECT_EQ(get_probe_count("namespace.removal_stored_as_deletion"), 2);
  EXPECT_EQ(get_errno(simulator.run_task(get_names().remove_directory({}, {"/directory"}))),
            ENOSPC);
  for (const char* path : {"/link", "/0"}) EXPECT_EQ(unlink_file(path), ENOSPC) << path;
  for (const char* path : {"/directory", "/link", "/0"}) EXPECT_TRUE(has_entry(path)) << path;
  // An open file is not deleted, so this succeeds only if the journal finds space in another group.
  const int open_file_error = unlink_file(kPath);
  EXPECT_THAT(open_file_error, testing::AnyOf(ETIMEDOUT, 0));

  restore_space_and_recover();
  EXPECT_FALSE(has_entry("/closed"));
  EXPECT_FALSE(has_entry("/new"));
  EXPECT_FALSE(open_file_error == 0 && has_entry(kPath));
}

// The journal on the servers has the symbolic link under that name, so no deletion removes it.
TEST_F(ManagerHistoryTest, RecoveryUndoesNoUnlinkOfANameThatAnUnstoredRenameHasReplaced) {
  Simulator& simulator = get_simulator();
  require_ok(simulator.run_task(get_names().make_symbolic_link({}, {"/old"}, "/")).status());
  for (const char* path : {"/new", "/other", "/later"}) create_file(path);
  run_for(1min);
  rename_without_space("/new", "/old");
  const Status removal = simulator.run_task(get_names().unlink_file({3s}, {"/old"}));

  // The next leader also knows which names are stored.
  for (ManagerNode& manager : cluster_->get_managers()) manager.restart();
  run_for(30s);
  EXPECT_EQ(simulator.run_task(get_names().unlink_file({10s}, {"/other"})), OkStatus());
  const Status rename = simulator.run_task(get_names().rename_entry({2s}, {"/later"}, {"/moved"}));
  EXPECT_EQ(look_up("/moved"), rename.ok() ? 0 : ENOENT);

  restore_space_and_recover();
  EXPECT_FALSE(removal.ok() && look_up("/old") == 0);
  EXPECT_EQ(look_up("/other"), ENOENT);
}

// N941. The journal has no space for the create's frame. Both unlinks should succeed.
TEST_F(ManagerHistoryTest, KnownFailureUnlinkOfAFileWhoseCreateIsUnstoredTimesOut) {
  Simulator& simulator = get_simulator();
  for (ServerNode& server : cluster_->get_servers()) server.get_disk().get_options().capacity = 0;
  std::string path;
  Status creation;
  for (int count = 0; creation.ok(); ++count) {
    path = fmt::format("/file-{}", count);
    client_->start_task(
        get_names().make_symbolic_link({2s}, {path + ".link"}, std::string(kMaxPathLength, 'x')));
    auto call = get_names().open_file({300ms}, {path}, {.can_write = true, .creates = true});
    creation = simulator.run_task(std::move(call)).status();
  }
  ASSERT_EQ(get_errno(creation), ETIMEDOUT);
  run_for(5s);
  ASSERT_EQ(look_up(path), 0);
  EXPECT_EQ(simulator.run_task(get_names().unlink_file({kTimeout}, {kPath})), OkStatus());
  EXPECT_EQ(get_errno(simulator.run_task(get_names().unlink_file({kTimeout}, {path}))), ETIMEDOUT);
}

// N941. The recovery lacks both calls, so the create's resend makes the file again.
TEST_F(ManagerHistoryTest, UnlinkBesideAWaitingCreateIsNotUndoneByARecovery) {
  Simulator& simulator = get_simulator();
  for (ServerNode& server : cluster_->get_servers()) server.get_disk().get_options().capacity = 0;
  std::string path;
  PendingResult<StatusOr<OpenReply>> creation;
  for (int count = 0;; ++count) {
    ASSERT_LT(count, 1000);
    path = fmt::format("/file-{}", count);
    client_->start_task(
        get_names().make_symbolic_link({2s}, {path + ".link"}, std::string(kMaxPathLength, 'x')));
    creation = client_->start_task(
        get_names().open_file({5min}, {path}, {.can_write = true, .creates = true}));
    if (!simulator.run_until([&] { return creation->has_value(); }, 5s)) break;
  }
  ASSERT_EQ(look_up(path), 0);
  const Status removal = simulator.run_task(get_names().unlink_file({10s}, {path}));
  restore_space_and_recover();
  wait_until("the create", [&] { return creation->has_value(); });
  EXPECT_FALSE(removal.ok() && look_up(path) == 0);
}

class UnstoredRenameTest : public ManagerHistoryTest {
 protected:
  void SetUp() override {
    options_.topology.shard_count = 1;  // Each shard has an open segment with space.
    ManagerHistoryTest::SetUp();
    for (const char* path : {"/old", "/new", "/other"}) create_file(path);
    target_inode_ = find_inode("/old");
    // The journal then finds no server with space in an open segment.
    for (const size_t index : {2, 3}) set_mode(get_server(index), ServerMode::kDraining);
    run_for(1min);
  }

  // Returns 0 if the lookup fails.
  InodeId find_inode(const std::string& path) {
    const auto entry = get_simulator().run_task(get_names().look_up({20s}, {path}));
    return entry.ok() ? entry->attributes.layout.inode : 0;
  }
  int look_up_inode(InodeId inode) {
    return get_errno(get_simulator().run_task(get_names().look_up({20s}, {"", inode})).status());
  }
  Status unlink_file(const std::string& path) {
    return get_simulator().run_task(get_names().unlink_file({10s}, {path}));
  }
  void restart_managers() {
    for (ManagerNode& manager : cluster_->get_managers()) manager.restart();
  }

  // Another file can be deleted without space, and the recovery still has the rename's target.
  void expect_recovery_of_target(Duration delay = 30s) {
    run_for(delay);
    EXPECT_EQ(unlink_file("/other"), OkStatus());
    run_for(5s);
    restore_space_and_recover();
    EXPECT_EQ(find_inode("/old"), target_inode_);
    EXPECT_EQ(look_up("/other"), ENOENT);
  }

  InodeId target_inode_ = 0;
};

TEST_F(UnstoredRenameTest, RecoveryHasTheTarget) {
  ASSERT_TRUE(rename_without_space("/new", "/old"));
  expect_recovery_of_target();
}

TEST_F(UnstoredRenameTest, NextLeaderKeepsTheTarget) {
  ASSERT_TRUE(rename_without_space("/new", "/old"));
  restart_managers();
  expect_recovery_of_target();
}

// The next leader executes the rename before it has noticed the lack of space.
TEST_F(UnstoredRenameTest, RenameThatWaitsThroughALeaderChangeKeepsItsTarget) {
  const InodeId source_inode = find_inode("/new");
  for (ServerNode& server : cluster_->get_servers()) server.get_disk().get_options().capacity = 0;
  fill_journal();
  run_for(5s);
  client_->start_task(get_names().rename_entry({30s}, {"/new"}, {"/old"}));
  run_for(2s);
  ASSERT_EQ(find_inode("/old"), target_inode_);
  restart_managers();
  run_for(30s);
  ASSERT_EQ(find_inode("/old"), source_inode);
  expect_recovery_of_target(/*delay=*/0s);
}

TEST_F(UnstoredRenameTest, UnlinkOfTheTargetsOtherNameKeepsIt) {
  require_ok(get_simulator().run_task(get_names().link_entry({20s}, {"/old"}, {"/link"})).status());
  ASSERT_TRUE(rename_without_space("/new", "/old"));
  EXPECT_EQ(get_errno(unlink_file("/link")), ETIMEDOUT);
  expect_recovery_of_target();
}

// A recovery with the target, but without the source, would match no order of the two calls.
TEST_F(UnstoredRenameTest, UnlinkOfTheNewNameKeepsTheSource) {
  const InodeId source_inode = find_inode("/new");
  ASSERT_TRUE(rename_without_space("/new", "/old"));
  EXPECT_EQ(get_errno(unlink_file("/old")), ETIMEDOUT);
  expect_recovery_of_target();
  EXPECT_EQ(look_up_inode(source_inode), 0);
}

TEST_F(UnstoredRenameTest, TargetIsDeletedOnceSpaceReturns) {
  ASSERT_TRUE(rename_without_space("/new", "/old"));
  run_for(30s);
  EXPECT_EQ(look_up_inode(target_inode_), 0);
  for (ServerNode& server : cluster_->get_servers()) {
    server.get_disk().get_options().capacity = SimulatedDiskOptions().capacity;
  }
  run_for(1min);
  EXPECT_EQ(look_up_inode(target_inode_), ENOENT);
}

// N891. No frame tells the next leader that the servers have the create.
TEST_F(UnstoredRenameTest, NextLeaderFindsANameThatItsPredecessorHasStored) {
  HeldMessages& replies = proxy_->hold_messages(
      {.type = MessageType::kWrite, .is_reply = true, .includes_journal_writes = true}, SIZE_MAX);
  client_->start_task(get_names().open_file({1s}, {"/last"}, {.can_write = true, .creates = true}));
  wait_until_held(replies);
  run_for(50ms);
  for (ManagerNode& manager : cluster_->get_managers()) manager.kill();
  replies.release();
  for (ServerNode& server : cluster_->get_servers()) {
    server.get_disk().get_options().capacity = 0;
    server.restart();
  }
  for (ManagerNode& manager : cluster_->get_managers()) manager.start();
  run_for(1min);
  ASSERT_EQ(make_directory("/directory"), ENOSPC);
  EXPECT_EQ(unlink_file("/last"), OkStatus());
  restore_space_and_recover();
  EXPECT_EQ(look_up("/last"), ENOENT);
}

// N874. The journal needs a snapshot, which does not fit, so its stored offset is unknown.
class UnknownStoredOffsetTest : public UnstoredRenameTest {
 protected:
  void SetUp() override {
    options_.manager.journal.max_retained_bytes = 4 * kKiB;
    UnstoredRenameTest::SetUp();
    source_inode_ = find_inode("/new");
  }

  // Each open for writing adds a frame.
  void drop_unstored_frames() {
    const uint64_t initial_count = get_probe_count("namespace.unstored_frames_dropped");
    for (int count = 0; get_probe_count("namespace.unstored_frames_dropped") == initial_count;
         ++count) {
      ASSERT_LT(count, 1000);
      auto call = get_names().open_file({20s}, {kPath}, {.can_write = true});
      require_ok(get_simulator().run_task(std::move(call)).status());
      run_for(100ms);
    }
  }

  void store_rename_and_fill_journal() {
    require_ok(get_simulator().run_task(get_names().rename_entry({20s}, {"/new"}, {"/old"})));
    for (ServerNode& server : cluster_->get_servers()) server.get_disk().get_options().capacity = 0;
    fill_journal();
    drop_unstored_frames();
  }

  void expect_deletion_of_source() {
    EXPECT_EQ(unlink_file("/old"), OkStatus());
    run_for(30s);
    EXPECT_EQ(look_up_inode(source_inode_), ENOENT);
    restore_space_and_recover();
    EXPECT_EQ(look_up("/old"), ENOENT);
    EXPECT_EQ(look_up("/new"), ENOENT);
  }

  InodeId source_inode_ = 0;
};

TEST_F(UnknownStoredOffsetTest, SourceOfAStoredRenameIsDeleted) {
  store_rename_and_fill_journal();
  expect_deletion_of_source();
}

TEST_F(UnknownStoredOffsetTest, NextLeaderDeletesTheSourceOfAStoredRename) {
  store_rename_and_fill_journal();
  restart_managers();
  run_for(30s);
  expect_deletion_of_source();
}

TEST_F(UnknownStoredOffsetTest, NextLeaderKeepsTheTargetOfAnUnstoredRename) {
  ASSERT_TRUE(rename_without_space("/new", "/old"));
  drop_unstored_frames();
  restart_managers();
  expect_recovery_of_target();
}

TEST_F(ManagerHistoryTest, DrainedServersAcknowledgeNoRenameInProgress) {
  for (const size_t index : {2, 3}) set_mode(get_server(index), ServerMode::kDraining);
  run_for(1min);
  for (const size_t index : {0, 1}) get_server(index).lose_power();
  const auto rename = get_simulator().run_task(get_names().rename_entry({40s}, {kPath}, {"/new"}));
  EXPECT_EQ(get_errno(rename), ETIMEDOUT);
  ASSERT_EQ(look_up("/new"), 0);  // It took effect before the managers noticed the failures.
}

// N275. The first lookup should succeed too.
TEST_F(ManagerHistoryTest, KnownFailureRestartWaitsForStoppedDrainedServers) {
  for (const size_t index : {2, 3}) set_mode(get_server(index), ServerMode::kDraining);
  run_for(1min);
  for (const size_t index : {2, 3}) get_server(index).kill();
  run_for(5s);
  const auto status = get_simulator().run_task(cluster_->call_manager(GetStatusRequest{}));
  EXPECT_EQ(status.value().health, Health::kOk);
  EXPECT_THAT(status->problems, testing::Contains(testing::Field(
                                    &Problem::description,
                                    testing::ContainsRegex("draining: server-[23], server-[23]"))));
  require_ok(restart_managers_from(*cluster_, back_up()));
  EXPECT_EQ(look_up(kPath), ETIMEDOUT);
  for (const size_t index : {2, 3}) set_mode(get_server(index), ServerMode::kRemoved);
  EXPECT_EQ(look_up(kPath), 0);
}

TEST_F(ManagerHistoryTest, ShutdownMovesNoNamespaceCopyOntoDrainedServers) {
  ASSERT_EQ(make_directory("/named"), 0);
  for (const size_t index : {2, 3}) set_mode(get_server(index), ServerMode::kDraining);
  run_for(1min);
  for (ServerNode& server : cluster_->get_servers()) {
    server.request_stop();
    wait_until("the server's exit", [&] { return !server.is_running(); });
    run_for(5s);
  }
  lose_manager_data(*cluster_);
  for (const size_t index : {0, 1}) get_server(index).start();
  run_recovery({get_server(2).get_name(), get_server(3).get_name()});
  for (const size_t index : {2, 3}) set_mode(get_server(index), ServerMode::kRemoved);
  EXPECT_EQ(look_up("/named"), 0);
}

TEST_F(ManagerHistoryTest, EveryManagerReportsADrainedServerAsEmpty) {
  set_mode(get_server(0), ServerMode::kDraining);
  run_for(1min);
  for (const ManagerNode& manager : cluster_->get_managers()) {
    Channel channel(client_->get_process().get_runtime(), get_node_address(manager.get_name()),
                    cluster_->issue_credential(Role::kAdmin, 0));
    const auto status = get_simulator().run_task(channel.call(GetStatusRequest{}, kTimeout));
    require_ok(status.status());
    for (const auto& server : status->servers) EXPECT_EQ(server.holder_count, 0) << server.name;
  }
}

TEST_F(ManagerHistoryTest, FollowerThatReachesNoServerDelaysNoChange) {
  ManagerNode& follower = cluster_->get_managers().front();
  follower.kill();
  run_for(5s);
  follower.start();
  run_for(5s);
  for (const ServerNode& server : cluster_->get_servers()) {
    get_network().partition(follower.get_host(), server.get_host());
  }
  run_for(10s);
  ASSERT_FALSE(follower.get_metrics().status.is_leader);
  NamespaceClient& names = cluster_->add_client().get_namespace();
  EXPECT_EQ(get_simulator().run_task(names.make_directory({1s}, {"/new"}, 0700)).status(),
            OkStatus());
}

TEST_F(ManagerHistoryTest, SlowHolderDelaysOnlyOneChange) {
  ASSERT_EQ(make_directory("/first"), 0);
  for (ServerNode& server : cluster_->get_servers()) {
    SimulatedDiskOptions& disk_options = server.get_disk().get_options();
    const SimulatedDiskOptions original_options = disk_options;
    disk_options.min_latency = disk_options.max_latency = 1s;
    const Duration start_time = get_simulator().now();
    for (int count = 0; count < 10; ++count) {
      ASSERT_EQ(make_directory(fmt::format("/{}-{}", server.get_name(), count)), 0);
    }
    EXPECT_LT(get_simulator().now() - start_time, 3s);
    disk_options = original_options;
    run_for(20s);
  }
}

// A snapshot would take 20 s on the slow link.
TEST_F(ManagerHistoryTest, NewLeaderWaitsForNoSnapshotOnASlowLink) {
  get_server(3).kill();
  enlarge_namespace(12 * kMiB);
  for (ManagerNode& manager : cluster_->get_managers()) {
    get_network().set_link_rate(manager.get_host(), get_server(2).get_host(), 600 * kKiB);
    manager.restart();
  }
  EXPECT_EQ(get_simulator().run_task(get_names().rename_entry({10s}, {kPath}, {"/restart"})),
            OkStatus());
}

TEST_F(ManagerHistoryTest, ChangeDoesNotWaitForASnapshotInProgress) {
  get_server(3).kill();
  enlarge_namespace(12 * kMiB);
  for (ManagerNode& manager : cluster_->get_managers()) {
    for (const ServerNode& server : cluster_->get_servers()) {
      get_network().set_link_rate(manager.get_host(), server.get_host(), 600 * kKiB);
    }
  }
  const uint32_t old_number = read_root().snapshot.value().file.number;
  bool is_snapshot_started = false;
  proxy_->add_observer({.type = MessageType::kWrite, .includes_journal_writes = true},
                       [&](const ObservedMessage& message) {
                         is_snapshot_started |=
                             message.decode_body<WriteRequest>().range.size() == kSystemWriteBytes;
                       });
  // Each leader adds a journal file, and 16 of them need a snapshot.
  for (int count = 0; count < 16 && !is_snapshot_started; ++count) {
    for (ManagerNode& manager : cluster_->get_managers()) manager.restart();
    ASSERT_EQ(make_directory(fmt::format("/{}", count)), 0);
    run_for(1s);
  }
  ASSERT_TRUE(is_snapshot_started);
  EXPECT_EQ(get_simulator().run_task(get_names().rename_entry({10s}, {kPath}, {"/restart"})),
            OkStatus());
  EXPECT_EQ(read_root().snapshot.value().file.number, old_number);
  wait_until("the snapshot",
             [&] { return read_root().snapshot.value().file.number != old_number; });
  run_recovery({"server-3"});
  EXPECT_EQ(look_up("/restart"), 0);
}

TEST_F(ManagerHistoryTest, FullServerDoesNotMakeEachChangeWriteASnapshot) {
  for (const size_t index : {2, 3}) get_server(index).kill();
  run_for(5s);
  const auto get_path = [](int number) { return fmt::format("/file-{}", number); };
  for (int count = 0; count < 40; ++count) create_file(get_path(count));
  SimulatedDisk& disk = get_server(0).get_disk();
  const uint64_t capacity = std::exchange(disk.get_options().capacity, 0);
  uint32_t file_count = read_root().next_file_number;
  fill_journal();
  EXPECT_LE(read_root().next_file_number, file_count + (4 * kNumbersPerSystemFile));
  run_for(1min);  // The journal's retries, which also take numbers, reach their longest interval.
  EXPECT_LE(read_root().next_file_number, file_count + (10 * kNumbersPerSystemFile));
  file_count = read_root().next_file_number;
  for (int count = 0; count < 40; ++count)
    require_ok(get_simulator().run_task(get_names().unlink_file({20s}, {get_path(count)})));
  EXPECT_LE(read_root().next_file_number, file_count + (4 * kNumbersPerSystemFile));
  const auto rename = client_->start_task(get_names().rename_entry({10s}, {"/0"}, {"/renamed"}));
  run_for(500ms);
  const auto names_renames = [](const ManagerNode& manager) {
    return std::ranges::any_of(manager.get_metrics().status.problems, [](const Problem& problem) {
      return problem.description.starts_with("renames wait");
    });
  };
  EXPECT_TRUE(std::ranges::any_of(cluster_->get_managers(), names_renames));
  disk.get_options().capacity = capacity;
  EXPECT_EQ(wait_for_result({.result = rename}), 0);
}

TEST_F(ManagerHistoryTest, RecoveryNeedsNoRemovedServer) {
  ASSERT_EQ(make_directory("/named"), 0);
  for (int count = 0; count < 3; ++count) cluster_->add_server();
  run_for(5s);
  for (const size_t index : {0, 1, 2, 3}) set_mode(get_server(index), ServerMode::kDraining);
  run_for(1min);
  for (const size_t index : {0, 1, 2, 3}) set_mode(get_server(index), ServerMode::kRemoved);
  for (const size_t index : {0, 1, 2, 3}) get_server(index).kill();
  run_recovery();
  EXPECT_EQ(look_up("/named"), 0);
}

TEST_F(ManagerHistoryTest, RecoveryKeepsTheDrainOfAReplacedDisk) {
  set_mode(get_server(0), ServerMode::kDraining);
  run_for(1min);
  lose_manager_data(*cluster_);
  replace_disk(0);
  run_recovery();
  require_ok(cluster_->wait_until_healthy());
  const auto status = get_simulator().run_task(cluster_->call_manager(GetStatusRequest{}));
  EXPECT_EQ(std::ranges::count(status.value().servers, ServerMode::kDraining, &ServerStatus::mode),
            1);
}

TEST_F(ManagerHistoryTest, ServersOfferTheirDataToManagersThatWereAddedLater) {
  for (ServerNode& server : cluster_->get_servers()) {
    std::vector<std::string>& addresses = server.get_options().manager_addresses;
    addresses.erase(addresses.begin());  // The recovery runs on the first manager.
    server.restart();
  }
  require_ok(restart_managers_from(*cluster_, back_up()));
  require_ok(cluster_->wait_until_healthy());
  run_recovery();
  EXPECT_EQ(look_up(kPath), 0);
}

TEST_F(ManagerHistoryTest, RecoveryWithoutAJournalFindsBackfilledFiles) {
  std::vector<InodeId> inodes;  // Their groups are on all shards.
  for (int index = 0; index < 32; ++index) {
    Client& client = client_->get_unrecorded_client();
    const auto file = get_simulator().run_task(
        client.open_file({}, {std::to_string(index)}, {.can_write = true, .creates = true}));
    require_ok(file.status());
    require_ok(get_simulator().run_task(client.write(*file, "data", 0, {})));
    inodes.push_back(file->capability.layout.inode);
  }
  for (const size_t index : {0, 1, 2, 3}) {
    replace_disk(index);
    run_for(2s);
    require_ok(cluster_->wait_until_healthy());
  }
  run_recovery();
  lose_namespace_journal(*cluster_, nullptr);
  for (const InodeId inode : inodes) EXPECT_EQ(look_up(fmt::format("/lost+found/{}", inode)), 0);
}

TEST_F(ManagerHistoryTest, StatusNamesAnOmittedServerThatARecoveryRefuses) {
  const Mutation write = write_range(open_file(), {0, 64 * uint64_t{kStripeSize}});
  // Only server-0 gets a change of the next run, as if the others had been down.
  std::vector<DiskSnapshot> disks;
  for (const ServerNode& server : cluster_->get_servers()) {
    disks.push_back(server.get_disk().take_snapshot());
  }
  require_ok(restart_managers_from(*cluster_, back_up()));
  run_for(5s);
  lose_manager_data(*cluster_);
  for (ServerNode& server : cluster_->get_servers()) server.kill();
  for (const size_t index : {1, 2, 3}) {
    get_server(index).get_disk().restore_snapshot(disks[index]);
    get_server(index).start();
  }
  run_recovery({"server-0"});
  get_server(0).start();
  const auto names_refusal = [](const ClusterStatus& status) {
    return std::ranges::any_of(status.problems, [](const Problem& problem) {
      return problem.description.ends_with("has discarded: server-0");
    });
  };
  require_ok(cluster_->wait_for_status(names_refusal));
  replace_disk(0);
  require_ok(cluster_->wait_until_healthy());
  require_ok(cluster_->wait_for_status(std::not_fn(names_refusal)));
  EXPECT_TRUE(is_stored(write));
}

// No group's entry names the disks that have the rename, so only the servers' entries show them.
TEST_F(ManagerHistoryTest, RecoveryCountsASupersededDiskAsAbsent) {
  std::map<size_t, DiskSnapshot> old_disks;
  for (const size_t index : {0, 1}) {
    old_disks.emplace(index, get_server(index).get_disk().take_snapshot());
    replace_disk(index);
    run_for(5s);
    require_ok(cluster_->wait_until_healthy());
  }
  for (const size_t index : {2, 3}) {
    proxy_->hold_messages(
        {.type = MessageType::kRaiseStoreRevision, .destination = &get_server(index)}, SIZE_MAX);
  }
  require_ok(get_simulator().run_task(get_names().rename_entry({}, {kPath}, {"/new"})));
  for (const size_t index : {0, 1}) {
    get_server(index).kill();
    run_for(20s);
  }
  lose_manager_data(*cluster_);
  const DiskSnapshot current_disk = get_server(0).get_disk().take_snapshot();
  for (const auto& [index, disk] : old_disks) {
    get_server(index).get_disk().restore_snapshot(disk);
    get_server(index).start();
  }
  ASSERT_THAT(get_message(recover_managers(*cluster_).status()),
              HasSubstr("disks: server-0, server-1;"));
  get_server(0).kill();
  get_server(0).get_disk().restore_snapshot(current_disk);
  get_server(0).start();
  run_recovery();
  EXPECT_EQ(look_up("/new"), 0);
}

TEST_F(ManagerHistoryTest, RecoveriesOnFullFileSystemsRepeatNoInodeOrRevision) {
  const Mutation write = write_range(open_file());
  for (ServerNode& server : cluster_->get_servers()) {
    server.get_disk().get_options().capacity = 0;
  }
  RecoveredState previous{};
  // The first rounds use up the journals' preallocated space.
  for (int round = 0; round < 12; ++round) {
    lose_manager_data(*cluster_);
    for (ServerNode& server : cluster_->get_servers()) server.restart();
    const StatusOr<RecoveredState> state = recover_managers(*cluster_);
    ASSERT_EQ(state.status(), OkStatus()) << round;
    EXPECT_GT(state->boundary_inode, previous.boundary_inode);
    EXPECT_GT(state->map_revision, previous.map_revision);
    previous = *state;
  }
  EXPECT_EQ(look_up(kPath), 0);
  EXPECT_TRUE(is_stored(write));
  for (ServerNode& server : cluster_->get_servers()) {
    server.get_disk().get_options().capacity = SimulatedDiskOptions().capacity;
  }
}

TEST_F(ManagerHistoryTest, RecoveryWaitsForServersThatAnObsoleteRecordListsAsRemoved) {
  for (const size_t index : {0, 1}) set_mode(get_server(index), ServerMode::kDraining);
  run_for(20s);
  for (const size_t index : {0, 1}) set_mode(get_server(index), ServerMode::kRemoved);
  for (const size_t index : {2, 3}) {
    proxy_->hold_messages(
        {.type = MessageType::kRaiseStoreRevision, .destination = &get_server(index)}, SIZE_MAX);
  }
  for (const size_t index : {0, 1}) set_mode(get_server(index), ServerMode::kActive);
  ASSERT_EQ(make_directory("/new"), 0);
  run_for(10s);
  lose_manager_data(*cluster_);
  for (const size_t index : {0, 1}) get_server(index).kill();
  ASSERT_THAT(get_message(recover_managers(*cluster_).status()),
              HasSubstr("do not answer: server-0, server-1;"));
  for (const size_t index : {0, 1}) get_server(index).start();
  run_recovery();
  EXPECT_EQ(look_up("/new"), 0);
}

TEST_F(ManagerHistoryTest, RepeatedRecoveryWaitsForNoRemovedServer) {
  get_server(0).kill();
  run_for(5s);
  set_mode(get_server(0), ServerMode::kRemoved);
  run_recovery();
  run_recovery();
  EXPECT_EQ(look_up(kPath), 0);
}

TEST_F(ManagerHistoryTest, RecoveryKeepsAReplacementThatTheRecordListsAsRemoved) {
  get_server(0).kill();
  run_for(5s);
  set_mode(get_server(0), ServerMode::kRemoved);
  run_for(20s);
  proxy_->hold_messages({.type = MessageType::kRaiseStoreRevision}, SIZE_MAX);
  get_server(0).wipe_disk();
  get_server(0).start();
  run_for(3s);
  run_recovery();
  run_for(5s);
  const auto status = get_simulator().run_task(cluster_->call_manager(GetStatusRequest{}));
  ASSERT_EQ(status.value().servers.size(), 4);
  for (const auto& server : status->servers) EXPECT_EQ(server.mode, ServerMode::kActive);
}

TEST_F(ManagerHistoryTest, RepeatedRecoveryAcceptsARemountedDisk) {
  lose_manager_data(*cluster_);
  const DiskSnapshot original_disk = get_server(0).get_disk().take_snapshot();
  replace_disk(0);
  run_recovery();
  lose_manager_data(*cluster_);
  for (const size_t index : {0, 1}) get_server(index).kill();
  get_server(0).get_disk().restore_snapshot(original_disk);
  get_server(0).start();
  ASSERT_EQ(recover_managers(*cluster_, {"server-1"}).status(), OkStatus());
  EXPECT_EQ(look_up(kPath), 0);
}

TEST_F(ManagerHistoryTest, DiskThatRegistersAfterARecoverySupersedesTheOriginal) {
  set_mode(get_server(0), ServerMode::kDraining);  // No group's entry names its disks.
  run_for(20s);
  lose_manager_data(*cluster_);
  const DiskSnapshot original_disk = get_server(0).get_disk().take_snapshot();
  replace_disk(0);
  run_recovery();
  run_for(10s);
  lose_manager_data(*cluster_);
  for (const size_t index : {0, 1}) get_server(index).kill();
  get_server(0).get_disk().restore_snapshot(original_disk);
  get_server(0).start();
  EXPECT_THAT(get_message(recover_managers(*cluster_, {"server-1"}).status()),
              HasSubstr("disks: server-0;"));
  get_server(1).start();
  run_recovery();
}

// A slow server makes the leader drop a mirror, or move the journal.
TEST_F(ManagerHistoryTest, NamesSurviveAllManagersAndTheServersOfTheJournal) {
  for (ServerNode& server : cluster_->get_servers()) {
    SimulatedDiskOptions& disk_options = server.get_disk().get_options();
    const SimulatedDiskOptions original_options = disk_options;
    disk_options.min_latency = disk_options.max_latency = 1s;
    ASSERT_EQ(make_directory(server.get_name()), 0);
    disk_options = original_options;
    run_for(1min);
  }
  ASSERT_EQ(make_directory("/last"), 0);
  group_ = read_root().journal_files.back().file.group;
  const std::array lost_servers{&find_member(0), &find_member(1)};
  lose_manager_data(*cluster_);
  for (ServerNode* server : lost_servers) {
    server->kill();
    server->wipe_disk();
    server->start();
  }
  run_recovery({lost_servers[0]->get_name(), lost_servers[1]->get_name()});
  set_mode(*lost_servers[0], ServerMode::kRemoved, /*accepts_data_loss=*/true);
  EXPECT_EQ(look_up("/last"), 0);
  for (const ServerNode& server : cluster_->get_servers()) EXPECT_EQ(look_up(server.get_name()), 0);
}

TEST_F(ManagerHistoryTest, RecoveryReadsTheMirrorBesideAnOldAndAnEmptyDisk) {
  ASSERT_EQ(make_directory("/first"), 0);
  run_for(1min);
  const SystemFile file = read_root().journal_files.back().file;
  ASSERT_TRUE(file.mirror.has_value());
  group_ = file.group;
  const std::array members{&find_member(0), &find_member(1)};
  const DiskSnapshot old_disk = members[0]->get_disk().take_snapshot();
  require_ok(get_simulator().run_task(get_names().rename_entry({}, {"/first"}, {"/renamed"})));
  lose_manager_data(*cluster_);
  for (ServerNode* server : members) server->kill();
  members[0]->get_disk().restore_snapshot(old_disk);
  members[1]->wipe_disk();
  for (ServerNode* server : members) server->start();
  run_recovery({members[1]->get_name()});
  EXPECT_EQ(look_up("/renamed"), 0);
}

// The parameter is the time in seconds for which the mirror's intact servers are paused.
class LateMirrorTest : public ManagerHistoryTest, public testing::WithParamInterface<int> {};

TEST_P(LateMirrorTest, RecoveryBesideTwoOldDisksWaitsForTheMirror) {
  ASSERT_EQ(make_directory("/first"), 0);
  run_for(1min);
  const SystemFile file = read_root().journal_files.back().file;
  group_ = file.group;
  const std::array members{&find_member(0), &find_member(1)};
  const std::array old_disks{members[0]->get_disk().take_snapshot(),
                             members[1]->get_disk().take_snapshot()};
  group_ = file.mirror.value().group;
  std::vector mirror_servers{&find_member(0), &find_member(1)};
  for (ServerNode* member : members) std::erase(mirror_servers, member);
  require_ok(get_simulator().run_task(get_names().rename_entry({}, {"/first"}, {"/renamed"})));
  lose_manager_data(*cluster_);
  for (ServerNode& server : cluster_->get_servers()) server.kill();
  for (const size_t index : {0, 1}) members[index]->get_disk().restore_snapshot(old_disks[index]);
  for (ServerNode& server : cluster_->get_servers()) server.start();
  run_recovery();
  for (ServerNode* server : mirror_servers) server->pause();
  run_for(std::chrono::seconds(GetParam()));
  for (ServerNode* server : mirror_servers) server->resume();
  EXPECT_EQ(look_up("/renamed"), 0);
}

INSTANTIATE_TEST_SUITE_P(PauseSeconds, LateMirrorTest, testing::Values(1, 4, 30, 600));

TEST_F(ManagerHistoryTest, RecoveryCountsAnEmptyDiskAsAbsent) {
  lose_manager_data(*cluster_);
  for (const size_t index : {0, 1}) replace_disk(index);
  EXPECT_THAT(get_message(recover_managers(*cluster_).status()),
              HasSubstr("without their original disks: server-0, server-1;"));
  run_recovery({"server-0", "server-1"});
  set_mode(get_server(0), ServerMode::kRemoved, /*accepts_data_loss=*/true);
  EXPECT_EQ(look_up(kPath), 0);
}

}  // namespace
}  // namespace ldfs
