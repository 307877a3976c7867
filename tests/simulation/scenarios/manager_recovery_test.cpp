// `ldfs manager recover` after the loss of all managers' data.

#include "simulation/harness/manager_loss.h"
#include "simulation/harness/stored_namespace.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

constexpr uint32_t kOwnerId = 1234;
constexpr uint32_t kOddStripeSize = 5000;
constexpr ByteRange kFileRange{0, 40'000};

class ManagerRecoveryTest : public Scenario {
 protected:
  ManagerRecoveryTest() { options_.server_count = 4; }

  void SetUp() override {
    start_cluster();
    run_for(2s);  // Until the servers have the first snapshot.
    owner_ = &cluster_->add_client(cluster_->issue_credential(Role::kUser, kOwnerId));
  }

  template <typename T>
  T await_value(Task<StatusOr<T>> task) {
    StatusOr<T> result = get_simulator().run_task(std::move(task));
    require_ok(result.status());
    return *std::move(result);
  }

  ClientFile create_file(const std::string& path) {
    return await_value(owner_->create_file(path, kOddStripeSize, kTimeout));
  }

  InodeId write_file(const std::string& path) {
    const ClientFile file = create_file(path);
    tags_[file.get_layout().inode] = write_range(file, kFileRange).tag;
    return file.get_layout().inode;
  }

  void unlink_file(const std::string& path, InodeId inode) {
    require_ok(get_simulator().run_task(owner_->unlink_file(path, inode, kTimeout)));
  }

  StatusOr<LookupReply> look_up(const Location& location) {
    return get_simulator().run_task(owner_->get_namespace().look_up({}, location));
  }

  void expect_file(const std::string& path, InodeId inode) {
    SCOPED_TRACE(path);
    ClientNode& reader = cluster_->add_client(cluster_->issue_credential(Role::kUser, kOwnerId));
    const ClientFile file = await_value(reader.open_file({path}, kTimeout));
    EXPECT_EQ(file.get_layout().inode, inode);
    EXPECT_EQ(look_up({path})->attributes.uid, kOwnerId);
    EXPECT_TRUE(await_value(reader.read_range(file, kFileRange, kTimeout)) ==
                make_content(tags_.at(inode), kFileRange));
  }

  void expect_found_file(InodeId inode) {
    expect_file(fmt::format("/lost+found/{}", inode), inode);
    EXPECT_EQ(look_up({.base = inode})->attributes.mode, S_IFREG | 0600);
  }

  void cycle_server_power() {
    for (ServerNode& server : cluster_->get_servers()) server.lose_power();
    for (ServerNode& server : cluster_->get_servers()) server.start();
  }

  void run_recovery() {
    require_ok(recover_managers(*cluster_).status());
    require_ok(cluster_->wait_until_healthy());
  }

  static std::vector<std::string> find_files(const ServerNode& server, std::string_view name_part) {
    std::vector<std::string> names;
    for (const auto& [name, image] : server.get_disk().get_files()) {
      if (name.find(name_part) != std::string::npos) names.push_back(name);
    }
    return names;
  }

  // Returns whether the disk has `text`.
  static bool damage_text(const ServerNode& server, std::string_view text) {
    bool is_found = false;
    for (const auto& [name, image] : server.get_disk().get_files()) {
      for (const uint64_t offset : image->list_nonzero_blocks()) {
        const size_t position = image->read(offset, kBlockSize).view().find(text);
        if (position == std::string_view::npos) continue;
        image->flip_bit(offset + position, 0);
        is_found = true;
      }
    }
    return is_found;
  }

  // Only old caches are left of the namespace.
  void recover_from_caches(const ManagerBackup& backup) {
    require_ok(recover_managers(*cluster_).status());
    lose_namespace_journal(*cluster_, &backup);
  }

  ClientNode* owner_ = nullptr;
  std::map<InodeId, uint64_t> tags_;
};

TEST_F(ManagerRecoveryTest, WaitsForOtherServersIfAnEmptyDiskAnswersFirst) {
  const InodeId inode = write_file("/state");
  run_for(1min);
  lose_manager_data(*cluster_);
  std::deque<ServerNode>& servers = cluster_->get_servers();
  for (ServerNode& server : servers) server.kill();
  servers.front().wipe_disk();
  servers.front().start();
  run_for(4500ms);
  for (ServerNode& server : servers) server.start();
  run_recovery();
  expect_file("/state", inode);
}

enum class ServerFault : uint8_t { kNone, kPowerLoss, kEmptyDisk, kDamagedRecords };

class RecoveryWithServerFaultTest : public ManagerRecoveryTest,
                                    public testing::WithParamInterface<ServerFault> {};
INSTANTIATE_TEST_SUITE_P(, RecoveryWithServerFaultTest,
                         testing::Values(ServerFault::kNone, ServerFault::kPowerLoss,
                                         ServerFault::kEmptyDisk, ServerFault::kDamagedRecords));

TEST_P(RecoveryWithServerFaultTest, RestoresNamesAndNewerFilesButNoDeletedFile) {
  NamespaceClient& names = owner_->get_namespace();
  await_value(names.make_directory({}, {"/run"}, 0750));
  await_value(names.make_symbolic_link({}, {"/latest"}, "run/state"));
  const InodeId named = write_file("/run/state");
  const InodeId deleted = write_file("/run/deleted");
  run_for(1min);
  unlink_file("/run/deleted", deleted);
  run_for(50ms);  // Until the servers have deleted its data.
  const ManagerBackup backup = back_up_managers(*cluster_);
  const InodeId newer = write_file("/run/newer");
  const InodeId unwritten = create_file("/run/unwritten").get_layout().inode;

  lose_manager_data(*cluster_);
  std::deque<ServerNode>& servers = cluster_->get_servers();
  if (GetParam() == ServerFault::kEmptyDisk) {
    servers[0].kill();
    servers[0].wipe_disk();
  }
  for (size_t index = 0; GetParam() == ServerFault::kDamagedRecords && index < 3; ++index) {
    const std::string name = find_files(servers[index], "recovery.managers").at(0);
    FileImage& image = *servers[index].get_disk().get_files().at(name);
    for (const uint64_t offset : image.list_nonzero_blocks()) image.flip_bit(offset + 24, 0);
  }
  if (GetParam() != ServerFault::kNone) cycle_server_power();
  recover_from_caches(backup);
  require_ok(cluster_->wait_until_healthy());

  expect_file("/latest", named);
  expect_found_file(newer);
  EXPECT_EQ(look_up({"/run"})->attributes.mode, S_IFDIR | 0750);
  EXPECT_EQ(get_errno(look_up({"/run/deleted"}).status()), ENOENT);
  EXPECT_EQ(get_errno(look_up({.base = deleted}).status()), ENOENT);
  EXPECT_GT(write_file("/run/next"), unwritten);
  EXPECT_TRUE(are_replicas_equal());
}

TEST_F(ManagerRecoveryTest, DirectoryAndLinkThatWereDeletedAfterTheCacheReturn) {
  NamespaceClient& names = owner_->get_namespace();
  await_value(names.make_directory({}, {"/old"}, 0700));
  await_value(names.make_symbolic_link({}, {"/latest"}, "old/file"));
  const InodeId inode = write_file("/old/file");
  run_for(1min);
  const ManagerBackup backup = back_up_managers(*cluster_);
  await_value(names.make_symbolic_link({}, {"/latest.tmp"}, "moved"));
  require_ok(get_simulator().run_task(names.rename_entry({}, {"/old/file"}, {"/moved"})));
  require_ok(get_simulator().run_task(names.rename_entry({}, {"/latest.tmp"}, {"/latest"})));
  require_ok(get_simulator().run_task(names.remove_directory({}, {"/old"})));
  run_for(1s);  // Until the servers know of the deletions.
  lose_manager_data(*cluster_);
  recover_from_caches(backup);
  expect_file("/latest", inode);
  EXPECT_EQ(look_up({"/old"})->attributes.mode, S_IFDIR | 0700);
}

TEST_F(ManagerRecoveryTest, DepthLimitHoldsForRecoveredDirectories) {
  NamespaceClient& names = owner_->get_namespace();
  std::string path;
  for (size_t depth = 1; depth <= kMaxDirectoryDepth; ++depth) {
    await_value(names.make_directory({}, {path += "/deep"}, 0700));
  }
  await_value(names.make_directory({}, {"/other"}, 0700));
  run_for(1min);
  lose_manager_data(*cluster_);
  run_recovery();
  const auto move_tree = [&] {
    return get_errno(get_simulator().run_task(names.rename_entry({}, {"/deep"}, {"/other/deep"})));
  };
  EXPECT_EQ(move_tree(), ENAMETOOLONG);
  require_ok(get_simulator().run_task(names.remove_directory({}, {path})));
  EXPECT_EQ(move_tree(), 0);
}

// The parameter is the time between the rename and the loss.
class PublicationRecoveryTest : public ManagerRecoveryTest,
                                public testing::WithParamInterface<Duration> {};
INSTANTIATE_TEST_SUITE_P(, PublicationRecoveryTest, testing::Values(0s, 2ms, 5ms, 20ms, 3s));

TEST_P(PublicationRecoveryTest, ReplacedNameHasTheOldOrTheNewFile) {
  check_options_.reset();  // The recovery may undo the replacement.
  const InodeId old_inode = write_file("/restart");
  run_for(1min);
  const InodeId new_inode = write_file("/restart.tmp");
  require_ok(get_simulator().run_task(
      owner_->get_namespace().rename_entry({}, {"/restart.tmp"}, {"/restart"})));
  run_for(GetParam());
  lose_manager_data(*cluster_);
  run_recovery();
  const bool is_undone =
      GetParam() < 1s && look_up({fmt::format("/lost+found/{}", new_inode)}).ok();
  expect_file("/restart", is_undone ? old_inode : new_inode);
}

TEST_F(ManagerRecoveryTest, JournalContinuesOnAnotherServerAfterEachDamagedFrame) {
  std::map<std::string, InodeId> inodes;
  for (const char* path : {"/first", "/second", "/third"}) {
    inodes[path] = write_file(path);
    run_for(20s);
  }
  lose_manager_data(*cluster_);
  // Each frame is damaged on another of its servers than the previous one.
  const ServerNode* last_server = nullptr;
  for (const std::string_view name : {"first", "second", "third"}) {
    const auto server = std::ranges::find_if(cluster_->get_servers(), [&](const ServerNode& node) {
      return &node != last_server && damage_text(node, name);
    });
    ASSERT_NE(server, cluster_->get_servers().end()) << name;
    last_server = &*server;
  }
  cycle_server_power();
  run_recovery();
  for (const auto& [path, inode] : inodes) expect_file(path, inode);
}

// The servers close their connections while the command rebuilds a large namespace.
TEST_F(ManagerRecoveryTest, SnapshotIsLoadedIfOneOfItsCopiesIsDamaged) {
  constexpr std::string_view kName = "Qz7xK2wV";  // The compression of the snapshot keeps it.
  const std::string path = fmt::format("/{}", kName);
  const InodeId inode = write_file(path);
  lose_manager_data(*cluster_);
  run_recovery();  // Each recovery writes a snapshot, which replaces the journal.
  for (const size_t member_index : {0, 1}) {
    run_for(20s);
    group_ = read_namespace_root(*cluster_).snapshot.value().file.group;
    const ServerNode& server = find_member(member_index);
    lose_manager_data(*cluster_);
    ASSERT_TRUE(damage_text(server, kName)) << member_index;
    cycle_server_power();
    run_recovery();
    expect_file(path, inode);
  }
}

TEST_F(ManagerRecoveryTest, RecoveryOutlastsItsConnections) {
  const InodeId inode = write_file("/named");
  run_for(1min);
  lose_manager_data(*cluster_);
  const size_t shard_count = size_t{options_.server_count} * options_.topology.shard_count;
  const HeldMessages& records =
      proxy_->hold_messages({MessageType::kAddRecoveryRecord}, shard_count);
  run_recovery();
  EXPECT_EQ(records.messages.size(), shard_count);
  expect_file("/named", inode);
}

TEST_F(ManagerRecoveryTest, NoAcknowledgedWriteGoesToFileWithoutName) {
  check_options_.reset();  // The unwritten file disappears without an unlink.
  const ManagerBackup backup = back_up_managers(*cluster_);
  const ClientFile written = create_file("/written");
  const ClientFile unwritten = create_file("/unwritten");
  lose_manager_data(*cluster_);
  tags_[written.get_layout().inode] = write_range(written, kFileRange).tag;
  recover_from_caches(backup);
  EXPECT_EQ(wait_for_result(start_write(unwritten)), ENOENT);
  expect_found_file(written.get_layout().inode);
  write_range(written);
}

TEST_F(ManagerRecoveryTest, RepeatedRecoveryReusesNoInode) {
  InodeId last_inode = 0;
  for (int index = 0; index < 3; ++index) {
    write_file(fmt::format("/written-{}", index));
    EXPECT_GT(tags_.rbegin()->first, last_inode);
    last_inode = create_file(fmt::format("/unwritten-{}", index)).get_layout().inode;
    lose_manager_data(*cluster_);
    require_ok(recover_managers(*cluster_).status());
  }
  for (const auto& [inode, tag] : tags_) EXPECT_TRUE(look_up({.base = inode}).ok());
}

TEST_F(ManagerRecoveryTest, WaitsForEveryServerThatIsNotDeclaredLost) {
  const InodeId named = write_file("/named");
  run_for(1min);
  const InodeId newer = write_file("/newer");
  lose_manager_data(*cluster_);
  ServerNode& server = cluster_->get_servers().front();
  server.lose_power();
  const Status error = recover_managers(*cluster_).status();
  EXPECT_TRUE(get_message(error).starts_with("these servers do not answer: server-0;")) << error;

  require_ok(recover_managers(*cluster_, {server.get_name()}).status());
  expect_file("/newer", newer);
  write_file("/named");
  server.start();
  require_ok(cluster_->wait_until_healthy());
  expect_file("/named", named);
  EXPECT_TRUE(are_replicas_equal());
}

TEST_F(ManagerRecoveryTest, DerivesEpochsThatNoJournalHas) {
  const InodeId inode = write_file("/named");
  run_for(1min);
  std::map<std::shared_ptr<FileImage>, uint64_t> journal_sizes;
  for (const ServerNode& server : cluster_->get_servers()) {
    for (const std::string& name : find_files(server, "recovery.journal")) {
      const std::shared_ptr<FileImage>& image = server.get_disk().get_files().at(name);
      journal_sizes[image] = image->list_nonzero_blocks().back() + kBlockSize;
    }
  }
  ServerNode& failed_server = find_member(0);
  failed_server.kill();
  wait_for_failover(failed_server);
  write_file("/named");

  lose_manager_data(*cluster_);
  for (const auto& [image, size] : journal_sizes) image->truncate(size);
  for (ServerNode& server : cluster_->get_servers()) server.restart();
  run_recovery();
  EXPECT_GT(get_probe_count("manager.epoch_derived_from_stores"), 0);
  expect_file("/named", inode);
  EXPECT_TRUE(are_replicas_equal());
}

TEST_F(ManagerRecoveryTest, FilesDeletedOnFullFileSystemsStayDeleted) {
  std::map<std::string, InodeId> inodes;
  for (int index = 0; index < 30; ++index) {
    const std::string path = fmt::format("/deleted-{}", index);
    inodes[path] = write_file(path);
  }
  const InodeId kept_inode = write_file("/kept");
  run_for(1min);
  const auto set_capacities = [this](uint64_t capacity) {
    for (ServerNode& server : cluster_->get_servers())
      server.get_disk().get_options().capacity = capacity;
  };
  set_capacities(0);
  for (const auto& [path, inode] : inodes) {
    unlink_file(path, inode);
    run_for(300ms);
  }
  run_for(3s);
  EXPECT_GT(get_probe_count("server.recovery_journal_write_failed"), 0);

  lose_manager_data(*cluster_);
  set_capacities(SimulatedDiskOptions().capacity);
  cycle_server_power();
  run_recovery();
  for (const auto& [path, inode] : inodes)
    EXPECT_EQ(get_errno(look_up({path}).status()), ENOENT) << path;
  expect_file("/kept", kept_inode);
}

TEST_F(ManagerRecoveryTest, BackupThatStartsBeforeTheServersReusesNoInode) {
  lose_manager_data(*cluster_);
  run_recovery();
  run_for(1min);
  const ManagerBackup backup = back_up_managers(*cluster_);
  const InodeId inode = write_file("/newer");
  lose_manager_data(*cluster_);
  for (ServerNode& server : cluster_->get_servers()) server.kill();
  require_ok(restart_managers_from(*cluster_, backup));
  const auto next =
      get_simulator().run_task(owner_->get_namespace().make_directory({2s}, {"/next"}, 0700));
  EXPECT_EQ(get_errno(next.status()), ETIMEDOUT);
  for (ServerNode& server : cluster_->get_servers()) server.start();
  EXPECT_GT(write_file("/next"), inode);
  expect_file("/newer", inode);
}

TEST_F(ManagerRecoveryTest, BackupOlderThanARenameCatchesUp) {
  const InodeId inode = write_file("/first");
  run_for(1min);
  const ManagerBackup backup = back_up_managers(*cluster_);
  require_ok(
      get_simulator().run_task(owner_->get_namespace().rename_entry({}, {"/first"}, {"/second"})));
  run_for(1min);
  require_ok(restart_managers_from(*cluster_, backup));
  EXPECT_EQ(get_errno(look_up({"/first"}).status()), ENOENT);
  expect_file("/second", inode);
}

TEST_F(ManagerRecoveryTest, BackupOlderThanTheLastFileCatchesUp) {
  const ManagerBackup backup = back_up_managers(*cluster_);
  const InodeId inode = write_file("/newer");
  require_ok(restart_managers_from(*cluster_, backup));
  expect_file("/newer", inode);
  EXPECT_GT(write_file("/next"), inode);
}

TEST_F(ManagerRecoveryTest, ServersRefuseBackupAfterCrashRightAfterEpochChange) {
  const ManagerBackup backup = back_up_managers(*cluster_);
  ServerNode& failed_server = find_member(0);
  failed_server.kill();
  wait_for_failover(failed_server);
  const InodeId inode = write_file("/newer");
  lose_manager_data(*cluster_);
  get_simulator().get_database().replace_contents(backup.database.get_entries(),
                                                  backup.database.get_revision());
  proxy_->add_observer({MessageType::kSeal}, [this](const ObservedMessage&) {
    EXPECT_GT(get_probe_count("manager.rollback_detected"), 0);
  });
  for (ServerNode& server : cluster_->get_servers()) {
    if (server.is_running()) server.restart();
  }
  cluster_->get_managers().front().start();
  run_for(5s);
  failed_server.start();
  lose_manager_data(*cluster_);
  run_recovery();
  expect_file("/newer", inode);
}

}  // namespace
}  // namespace ldfs
