// The namespace while its leader, its voters and the group of its journal fail.

#include <absl/algorithm/container.h>

#include "manager/journal/system_files.h"
#include "protocol/journal_messages.h"
#include "simulation/harness/manager_loss.h"
#include "simulation/harness/stored_namespace.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class NamespaceJournalTest : public Scenario {
 protected:
  NamespaceJournalTest() {
    options_.manager_count = 3;
    options_.server_count = 4;
    options_.manager.groups_per_server = 8;
  }

  void SetUp() override {
    start_cluster();
    client_ = &cluster_->add_client();
    run_for(1s);
  }

  int make_directory(const std::string& path, Duration timeout = kTimeout) {
    auto call = client_->get_namespace().make_directory({timeout}, {path}, 0755);
    return get_errno(get_simulator().run_task(std::move(call)).status());
  }
  int look_up(const std::string& path, Duration timeout = kTimeout) {
    auto call = client_->get_namespace().look_up({timeout}, {path});
    return get_errno(get_simulator().run_task(std::move(call)).status());
  }

  std::deque<ManagerNode>& get_managers() { return cluster_->get_managers(); }
  // The leader is first. Clients start with one of the first two.
  std::vector<ManagerNode*> list_managers() {
    std::vector<ManagerNode*> managers;
    for (ManagerNode& manager : get_managers()) managers.push_back(&manager);
    const auto leader = absl::c_find_if(managers, [](const ManagerNode* manager) {
      return manager->is_running() && manager->get_metrics().status.is_leader;
    });
    if (leader != managers.end()) std::rotate(managers.begin(), leader, leader + 1);
    return managers;
  }
  static void replace_cache(ManagerNode& manager, const MemoryCacheContents& contents) {
    manager.kill();
    manager.get_cache_contents() = contents;
    manager.start();
  }
  void cut_link(const Node& first, const Node& second) {
    get_network().partition(first.get_host(), second.get_host());
  }

  NamespaceRoot read_root() { return read_namespace_root(*cluster_); }
  std::vector<ServerNode*> list_journal_servers() {
    const ClusterMap map = cluster_->load_map();
    std::vector<ServerNode*> servers;
    for (const Member& member :
         map.get_groups().at(read_root().journal_files.back().file.group).members) {
      servers.push_back(&cluster_->find_server(map.get_servers().at(member.server).name));
    }
    return servers;
  }
  void run_recovery() {
    lose_manager_data(*cluster_);
    require_ok(recover_managers(*cluster_).status());
  }

  ClientNode* client_ = nullptr;
};

TEST_F(NamespaceJournalTest, NewLeaderAdoptsTheFramesThatItLacks) {
  const std::vector<ManagerNode*> managers = list_managers();
  cut_link(*managers[0], *managers[1]);
  ASSERT_EQ(make_directory("/a"), 0);
  managers[2]->pause();
  managers[0]->kill();
  wait_until("a new leader", [&] { return managers[1]->get_metrics().status.is_leader; });
  managers[2]->resume();
  EXPECT_EQ(look_up("/a"), 0);
  EXPECT_GT(get_probe_count("namespace.frames_adopted"), 0);
}

TEST_F(NamespaceJournalTest, LeaderThatReachesNoVoterYields) {
  const std::vector<ManagerNode*> managers = list_managers();
  cut_link(*managers[0], *managers[1]);
  cut_link(*managers[0], *managers[2]);
  EXPECT_EQ(make_directory("/a", 20s), 0);
  run_for(1s);
  EXPECT_NE(list_managers().front(), managers[0]);
}

TEST_F(NamespaceJournalTest, CacheWithADiscardedFrameIsReplaced) {
  const std::vector<ManagerNode*> managers = list_managers();
  cut_link(*managers[0], *managers[2]);
  proxy_->hold_messages({.type = MessageType::kVote,
                         .is_reply = true,
                         .predicate = [&](const ObservedMessage& /*reply*/) {
                           return managers[1]->get_cache_contents().position !=
                                  managers[0]->get_cache_contents().position;
                         }});
  ASSERT_EQ(make_directory("/discarded", 500ms), ETIMEDOUT);
  ASSERT_GT(managers[1]->get_cache_contents().position, managers[0]->get_cache_contents().position);
  managers[1]->kill();
  managers[0]->pause();
  get_network().heal_all();
  wait_until("a new leader", [&] { return managers[2]->get_metrics().status.is_leader; });
  proxy_->hold_messages({.type = MessageType::kVote, .source = managers[0]}, SIZE_MAX);
  cut_link(*managers[0], *managers[1]);
  managers[0]->resume();
  const int result = look_up("/discarded");
  ASSERT_EQ(make_directory("/kept"), 0);
  const uint64_t copy_count = get_probe_count("namespace.cache_copied");
  managers[1]->start();
  run_for(2s);
  managers[2]->kill();
  get_network().heal_all();
  managers[0]->pause();
  wait_until("a new leader", [&] { return managers[1]->get_metrics().status.is_leader; });
  managers[0]->resume();
  EXPECT_EQ(look_up("/discarded"), result);
  EXPECT_EQ(look_up("/kept"), 0);
  if (result == ENOENT) {
    EXPECT_GT(get_probe_count("namespace.cache_copied"), copy_count);
  }
}

TEST_F(NamespaceJournalTest, OldCachesOfAllManagersCatchUpFromTheJournal) {
  const MemoryCacheContents backup = list_managers().front()->get_cache_contents();
  ASSERT_EQ(make_directory("/a"), 0);
  for (ManagerNode& manager : get_managers()) replace_cache(manager, backup);
  EXPECT_EQ(look_up("/a"), 0);
}

TEST_F(NamespaceJournalTest, EmptyCachesOfAllManagersAreLoadedFromTheServers) {
  ASSERT_EQ(make_directory("/a"), 0);
  for (ManagerNode& manager : get_managers()) replace_cache(manager, {});
  EXPECT_EQ(look_up("/a"), 0);
  EXPECT_GT(get_probe_count("namespace.snapshot_loaded"), 0);
}

TEST_F(NamespaceJournalTest, PowerCutThatOneServerOfTheJournalOutlastsStopsNoLookup) {
  const MemoryCacheContents backup = list_managers().front()->get_cache_contents();
  ASSERT_EQ(make_directory("/a"), 0);
  const std::vector<ServerNode*> servers = list_journal_servers();
  for (ServerNode& server : cluster_->get_servers()) server.lose_power();
  for (ManagerNode& manager : get_managers()) replace_cache(manager, backup);
  for (ServerNode& server : cluster_->get_servers()) {
    if (&server != servers.front()) server.start();
  }
  EXPECT_EQ(look_up("/a", 10s), 0);
}

TEST_F(NamespaceJournalTest, OldDiskOfTheJournalHidesNoNameWhileTheOtherServerIsLate) {
  for (const bool recovers_managers : {false, true}) {
    require_ok(cluster_->wait_until_healthy());
    ASSERT_EQ(make_directory(fmt::format("/old-{}", recovers_managers)), 0);
    run_for(2s);
    const std::vector<ServerNode*> servers = list_journal_servers();
    const DiskSnapshot old_disk = servers.front()->get_disk().take_snapshot();
    const std::string path = fmt::format("/new-{}", recovers_managers);
    ASSERT_EQ(make_directory(path), 0);
    for (ManagerNode& manager : get_managers()) manager.kill();
    for (ServerNode* server : servers) server->kill();
    servers.front()->get_disk().restore_snapshot(old_disk);
    servers.front()->start();
    if (recovers_managers) {
      servers.back()->start();
      run_recovery();
      servers.back()->kill();
    } else {
      for (ManagerNode& manager : get_managers()) replace_cache(manager, {});
    }
    EXPECT_NE(look_up(path, 10s), ENOENT);
    servers.back()->start();
    EXPECT_EQ(look_up(path), 0);
  }
}

TEST_F(NamespaceJournalTest, RecoveryAfterAPowerCutWaitsForNoOmittedServer) {
  ASSERT_EQ(make_directory("/a"), 0);
  const ServerNode& lost_server = *list_journal_servers().front();
  lose_manager_data(*cluster_);
  for (ServerNode& server : cluster_->get_servers()) {
    server.lose_power();
    if (&server != &lost_server) server.start();
  }
  require_ok(recover_managers(*cluster_, {lost_server.get_name()}).status());
  EXPECT_EQ(look_up("/a"), 0);
}

TEST_F(NamespaceJournalTest, RecoveryFindsNoUnlinkedFileWhoseDeletionMissedTheServers) {
  ClientNode& writer = cluster_->add_client();
  const auto file = get_simulator().run_task(writer.create_file("/a", kStripeSize, kTimeout));
  write_range(file.value());
  writer.kill();
  run_for(30s);  // Its lease expires.
  HeldMessages& deletions = proxy_->hold_messages({.type = MessageType::kDeleteInodes}, SIZE_MAX);
  require_ok(
      get_simulator().run_task(client_->unlink_file("/a", file->get_layout().inode, kTimeout)));
  wait_until_held(deletions);
  run_for(50ms);
  ASSERT_EQ(make_directory("/b"), 0);
  deletions.max_count = 0;
  for (ServerNode& server : cluster_->get_servers()) server.restart();
  run_recovery();
  EXPECT_EQ(look_up("/lost+found"), ENOENT);
}

TEST_F(NamespaceJournalTest, LossOfBothDisksOfTheJournalLosesNoName) {
  check_options_.reset();
  ASSERT_EQ(make_directory("/a"), 0);
  const std::vector<ServerNode*> servers = list_journal_servers();
  for (ManagerNode& manager : get_managers()) manager.lose_power();
  for (ServerNode* server : servers) {
    server->kill();
    server->wipe_disk();
  }
  for (ServerNode* server : servers) server->start();
  for (ManagerNode& manager : get_managers()) manager.start();
  EXPECT_EQ(look_up("/a"), 0);
  EXPECT_EQ(make_directory("/b"), 0);
  require_ok(cluster_->wait_for_status([&](const ClusterStatus& status) {
    get_simulator().run_task(cluster_->call_manager(AcceptDataLossRequest{})).IgnoreError();
    return status.health == Health::kOk;
  }));
  run_recovery();
  EXPECT_EQ(look_up("/a"), 0);
  EXPECT_EQ(look_up("/b"), 0);
}

TEST_F(NamespaceJournalTest, EmptyCachesAndALostJournalGiveNoAnswer) {
  check_options_.reset();
  ASSERT_EQ(make_directory("/a"), 0);
  const std::vector<ServerNode*> servers = list_journal_servers();
  for (ManagerNode& manager : get_managers()) manager.kill();
  for (ServerNode* server : servers) {
    server->kill();
    server->wipe_disk();
  }
  for (ServerNode* server : servers) server->start();
  for (ManagerNode& manager : get_managers()) replace_cache(manager, {});
  EXPECT_EQ(look_up("/a", 20s), ETIMEDOUT);
  EXPECT_TRUE(absl::c_any_of(
      list_managers().front()->get_metrics().status.problems, [](const Problem& problem) {
        return problem.description.find("ldfs manager recover") != std::string::npos;
      }));
}

TEST_F(NamespaceJournalTest, PausedServerOfTheJournalDelaysNoLookupAndChangesOnlyBriefly) {
  list_journal_servers().front()->pause();
  const auto change =
      client_->start_task(client_->get_namespace().make_directory({900ms}, {"/a"}, 0755));
  run_for(20ms);
  EXPECT_EQ(look_up(kPath, 20ms), 0);
  wait_until("the change", [&] { return change->has_value(); });
  EXPECT_EQ((*change)->status(), OkStatus());
}

TEST_F(NamespaceJournalTest, DamagedCacheOfTheLeaderIsReplaced) {
  ASSERT_EQ(make_directory("/a"), 0);
  list_managers().front()->get_cache_contents().is_damaged = true;
  EXPECT_EQ(look_up("/a"), 0);
  EXPECT_GT(get_probe_count("namespace.cache_damaged"), 0);
}

// Until a new leader has written the last frames again, only the previous file has them.
TEST_F(NamespaceJournalTest, EmptyFileOfANewLeaderHidesNoFrame) {
  ASSERT_EQ(make_directory("/a"), 0);
  HeldMessages& writes = proxy_->hold_messages(
      {.type = MessageType::kWrite, .includes_journal_writes = true}, SIZE_MAX);
  list_managers().front()->restart();
  wait_until_held(writes);
  writes.max_count = 0;
  run_recovery();
  EXPECT_EQ(look_up("/a"), 0);
  EXPECT_GT(get_probe_count("namespace.older_file_replayed"), 0);
}

// Otherwise a recovery would leave the second rank writing to a file in /lost+found, and the first
// would create a new one.
TEST_F(NamespaceJournalTest, OpenOfANewFileWaitsUntilTheJournalHasItsName) {
  HeldMessages& writes = proxy_->hold_messages(
      {.type = MessageType::kWrite, .includes_journal_writes = true}, SIZE_MAX);
  const auto first_file = client_->start_task(client_->create_file("/new", kStripeSize, 5min));
  wait_until_held(writes);
  run_for(50ms);
  ClientNode& client = cluster_->add_client();
  const auto second_file = client.start_task(client.create_file("/new", kStripeSize, 5min));
  EXPECT_EQ(get_simulator().run_task(client.create_file(kPath, kStripeSize, 200ms)).status(),
            OkStatus());
  run_for(50ms);
  writes.max_count = 0;
  run_recovery();
  wait_until("both opens", [&] { return first_file->has_value() && second_file->has_value(); });
  EXPECT_EQ(first_file->value().value().get_layout().inode,
            second_file->value().value().get_layout().inode);
}

// The connection's loop executes the open on the cache, which lacks the unlink.
TEST_F(NamespaceJournalTest, OpenForWritingGetsNoFileWhoseUnlinkIsBeingCommitted) {
  ClientNode& opener = cluster_->add_client();
  for (int count = 0; count < 3; ++count)  // It moves to the leader.
    require_ok(get_simulator().run_task(opener.get_namespace().look_up({}, {kPath})).status());
  HeldMessages& removal = proxy_->hold_messages({.type = MessageType::kRemoveEntry});
  const auto unlinked = client_->start_task(client_->get_namespace().unlink_file({}, {kPath}));
  wait_until_held(removal);
  HeldMessages& votes = proxy_->hold_messages({.type = MessageType::kVote}, SIZE_MAX);
  removal.release();
  run_for(20ms);
  const auto opened =
      opener.start_task(opener.get_namespace().open_file({}, {kPath}, {.can_write = true}));
  run_for(20ms);
  votes.release();
  wait_until("both calls", [&] { return unlinked->has_value() && opened->has_value(); });
  EXPECT_EQ(unlinked->value(), OkStatus());
  EXPECT_EQ(get_errno(opened->value().status()), ENOENT);
  EXPECT_GT(get_probe_count("namespace.reads_unconfirmed"), 0);
}

TEST_F(NamespaceJournalTest, ChangeThatOnlyTheFollowersHaveSyncedSurvivesTheLeadersPowerLoss) {
  NamespaceClient& names = client_->get_namespace();
  const auto get_revision = [&] {
    return get_simulator().run_task(names.look_up({kTimeout}, {kPath})).value().revision;
  };
  ManagerNode& leader = *list_managers().front();
  Revision old_revision = 0;
  MemoryCacheContents synced_contents;
  const char* const probe = "namespace.round_finished_by_followers";
  // The leader's sync is often faster than the second follower.
  for (uint64_t count = get_probe_count(probe), attempt = 0; get_probe_count(probe) == count;
       ++attempt) {
    ASSERT_LT(attempt, 1000);
    old_revision = get_revision();
    synced_contents = leader.get_cache_contents();
    require_ok(
        get_simulator().run_task(names.open_file({}, {kPath}, {.can_write = true})).status());
  }
  replace_cache(leader, synced_contents);
  EXPECT_GT(get_revision(), old_revision);
}

struct UnstoredCreate : NamedVariant {
  bool creates = true;  // Of the second open. On a mount, that of an existing file never does.
  uint64_t max_retained_bytes = JournalOptions{}.max_retained_bytes;
};

class UnstoredCreateTest : public NamespaceJournalTest,
                           public testing::WithParamInterface<UnstoredCreate> {
 protected:
  UnstoredCreateTest() {
    options_.manager.journal.max_retained_bytes = GetParam().max_retained_bytes;
  }

  int open_for_writing(const std::string& path, Duration timeout) {
    auto call = client_->get_namespace().open_file(
        {timeout}, {path}, {.can_write = true, .creates = GetParam().creates});
    return get_errno(get_simulator().run_task(std::move(call)).status());
  }
};
LDFS_INSTANTIATE_VARIANTS(UnstoredCreateTest,
                          testing::Values(UnstoredCreate{{"OpenWithCreate"}},
                                          UnstoredCreate{{"OpenWithoutCreate"}, false},
                                          UnstoredCreate{{"DroppedFrames"}, true, 1}));

TEST_P(UnstoredCreateTest, NewLeaderDelaysOnlyTheOpensOfFilesThatTheJournalLacks) {
  HeldMessages& writes = proxy_->hold_messages(
      {.type = MessageType::kWrite, .includes_journal_writes = true}, SIZE_MAX);
  client_->start_task(client_->create_file("/new", kStripeSize, kTimeout));
  wait_until_held(writes);
  run_for(50ms);
  client_->kill();
  client_->start();
  ASSERT_EQ(open_for_writing(kPath, 200ms), 0);  // Its frame follows that of the create.
  // With dropped frames, the second leader leaves no stored offset to the third.
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    list_managers().front()->restart();
    ASSERT_EQ(look_up("/new"), 0);
    EXPECT_EQ(open_for_writing("/new", 300ms), ETIMEDOUT);
    EXPECT_EQ(open_for_writing(kPath, 300ms), 0);
  }
  writes.release();
  EXPECT_EQ(open_for_writing("/new", kTimeout), 0);
  run_recovery();
  EXPECT_EQ(look_up("/new"), 0);
}

TEST_F(NamespaceJournalTest, NewLeaderOpensTheLastRenamedFileWithoutServers) {
  require_ok(get_simulator().run_task(client_->get_namespace().rename_entry({}, {kPath}, {"/a"})));
  run_for(200ms);
  for (ServerNode& server : cluster_->get_servers()) server.pause();
  list_managers().front()->restart();
  auto call =
      client_->get_namespace().open_file({20s}, {"/a"}, {.can_write = true, .creates = true});
  EXPECT_EQ(get_simulator().run_task(std::move(call)).status(), OkStatus());
}

TEST_F(NamespaceJournalTest, StatusReportsAnOutdatedJournal) {
  for (ServerNode& server : cluster_->get_servers()) server.kill();
  require_ok(get_simulator()
                 .run_task(client_->get_namespace().open_file({}, {kPath}, {.can_write = true}))
                 .status());
  const auto reports_journal = [&] {
    return absl::c_any_of(list_managers().front()->get_metrics().status.problems,
                          [](const Problem& problem) {
                            return problem.description.starts_with(
                                "the namespace journal on the servers was not updated");
                          });
  };
  run_for(1min);
  EXPECT_TRUE(reports_journal());
  for (ServerNode& server : cluster_->get_servers()) server.start();
  require_ok(cluster_->wait_until_healthy());
  run_for(15s);
  EXPECT_FALSE(reports_journal());
}

class ThreeServerJournalTest : public NamespaceJournalTest {
 protected:
  ThreeServerJournalTest() { options_.server_count = 3; }
};

TEST_F(ThreeServerJournalTest, RecoveryLosesNoTimeOlderThan15SecondsWhileGroupsHaveHolders) {
  const ClientFile file = open_file();
  const auto get_modification_time = [&] {
    const auto entry = get_simulator().run_task(client_->get_namespace().look_up({}, {kPath}));
    return entry.value().attributes.modification_time;
  };
  ServerNode& holder = *list_journal_servers().back();
  holder.kill();
  run_for(3s);
  ASSERT_FALSE(cluster_->load_map()
                   .get_groups()
                   .at(read_root().journal_files.back().file.group)
                   .holders.empty());
  const Duration old_time = get_modification_time();
  write_range(file);
  run_for(4s);
  const Duration time = get_modification_time();
  ASSERT_GT(time, old_time);
  run_for(11s);
  lose_manager_data(*cluster_);
  holder.start();
  run_recovery();
  EXPECT_EQ(get_modification_time(), time);
}

class FrequentSnapshotTest : public NamespaceJournalTest {
 protected:
  FrequentSnapshotTest() { options_.manager.journal.min_bytes_per_snapshot = 8 * kKiB; }
};

TEST_F(FrequentSnapshotTest, SnapshotsFreeTheSpaceOfTheJournal) {
  InodeSet deleted_inodes;
  proxy_->add_observer({MessageType::kDeleteInodes}, [&](const ObservedMessage& message) {
    deleted_inodes.insert_all(message.decode_body<DeleteInodesRequest>().inodes);
  });
  for (int count = 0; count < 500; ++count) {
    ASSERT_EQ(make_directory("/a"), 0);
    require_ok(get_simulator().run_task(client_->get_namespace().remove_directory({}, {"/a"})));
  }
  ASSERT_EQ(make_directory("/b"), 0);
  run_for(3s);
  const uint64_t journal_bytes =
      list_managers().front()->get_cache_contents().position.value().offset;
  const NamespaceRoot root = read_root();
  EXPECT_LT(journal_bytes - root.journal_files.front().start_offset, journal_bytes / 10);
  EXPECT_TRUE(deleted_inodes.contains(get_system_inodes({0, root.snapshot.value().file.number})));
  run_recovery();
  EXPECT_EQ(look_up("/a"), ENOENT);
  EXPECT_EQ(look_up("/b"), 0);
}

// Each bug is planted by rewriting messages, and must lose or hide an acknowledged change.
struct PlantedBug : NamedVariant {
  bool is_planted = false;
};

class PlantedJournalBugTest : public NamespaceJournalTest,
                              public testing::WithParamInterface<PlantedBug> {
 protected:
  template <typename Body>
  void rewrite_if_planted(MessageFilter filter, const std::function<void(Body&)>& rewrite) {
    if (!GetParam().is_planted) return;
    proxy_->add_observer(std::move(filter), [=](ObservedMessage& message) {
      auto body = message.decode_body<Body>();
      rewrite(body);
      message.body = encode_message(body);
    });
  }
  void expect_loss_if_planted(const std::string& path) {
    EXPECT_EQ(look_up(path), GetParam().is_planted ? ENOENT : 0);
  }
};
LDFS_INSTANTIATE_VARIANTS(PlantedJournalBugTest, testing::Values(PlantedBug{{"Planted"}, true},
                                                                 PlantedBug{{"Control"}, false}));

TEST_P(PlantedJournalBugTest, TakeoverIgnoresANewerCache) {
  const std::vector<ManagerNode*> managers = list_managers();
  cut_link(*managers[0], *managers[1]);
  ASSERT_EQ(make_directory("/a"), 0);
  const auto old_position = managers[1]->get_cache_contents().position;
  rewrite_if_planted<FenceVoterReply>({.type = MessageType::kFenceVoter, .is_reply = true},
                                      [=, count = 0](FenceVoterReply& reply) mutable {
                                        if (count++ == 0) reply.position = old_position;
                                      });
  managers[2]->pause();
  managers[0]->kill();
  wait_until("a new leader", [&] { return managers[1]->get_metrics().status.is_leader; });
  managers[2]->resume();
  expect_loss_if_planted("/a");
}

TEST_P(PlantedJournalBugTest, RestartMissesTheEndOfTheJournal) {
  const MemoryCacheContents backup = list_managers().front()->get_cache_contents();
  ASSERT_EQ(make_directory("/a"), 0);
  rewrite_if_planted<ReadSystemFileReply>({.type = MessageType::kReadSystemFile, .is_reply = true},
                                          [](ReadSystemFileReply& reply) {
                                            for (Extent& extent : reply.extents) extent.range = {};
                                          });
  for (ManagerNode& manager : get_managers()) replace_cache(manager, backup);
  expect_loss_if_planted("/a");
}

TEST_P(PlantedJournalBugTest, ChangeIsAcknowledgedWithoutTheJournal) {
  rewrite_if_planted<WriteRequest>(
      {.type = MessageType::kWrite, .includes_journal_writes = true}, [](WriteRequest& request) {
        request.range = {request.range.begin + (2 * kMiB), request.range.end + (2 * kMiB)};
      });
  ASSERT_EQ(make_directory("/a"), 0);
  for (ManagerNode& manager : get_managers()) replace_cache(manager, {});
  expect_loss_if_planted("/a");
}

}  // namespace
}  // namespace ldfs
