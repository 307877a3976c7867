// Usage follows the writes through failures, and the servers enforce the byte limits.

#include "simulation/harness/manager_loss.h"
#include "simulation/harness/usage_check.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

constexpr uint64_t kLimit = 10'000;
// An interval of the polls, and the one after which a file is blocked by its inode.
constexpr Duration kMaxEnforcementDelay = 2500ms;

class QuotaTest : public Scenario {
 protected:
  void SetUp() override {
    options_.server_count = 4;
    options_.manager_count = 3;
    options_.topology.shard_count = 2;
    start_cluster();
    node_ = &cluster_->add_client();
    run_task(get_names().make_directory({}, {"/limited"}, 0777));
  }

  template <typename T>
  T run_task(Task<StatusOr<T>> task) {
    StatusOr<T> result = get_simulator().run_task(std::move(task));
    require_ok(result.status());
    return *std::move(result);
  }
  NamespaceClient& get_names() { return node_->get_namespace(); }
  Client& get_client() { return node_->get_unrecorded_client(); }

  FileHandle open_path(const std::string& path) {
    return run_task(get_client().open_file(
        {}, {path}, {.can_write = true, .creates = true, .stripe_size = kMinStripeSize}));
  }
  int write_bytes(const FileHandle& file, uint64_t size, uint64_t offset = 0) {
    const std::string data(size, 'x');
    return get_errno(get_simulator().run_task(get_client().write(file, data, offset, {})));
  }
  void sync_usage() {
    ASSERT_TRUE(run_task(cluster_->call_manager(SyncUsageRequest{})).is_current);
  }
  uint64_t query_bytes(const std::string& path) {
    sync_usage();
    return run_task(get_names().get_usage({}, {path})).byte_count;
  }
  // An empty `path` stands for `uid`.
  void set_byte_limit(const std::string& path, uint64_t limit, uint32_t uid = 0) {
    NamespaceClient& admin =
        cluster_->add_client(cluster_->issue_credential(Role::kAdmin, 0)).get_namespace();
    SetQuotaRequest request{.location = {path}, .byte_limit = limit};
    if (path.empty()) request.uid = uid;
    require_ok(get_simulator().run_task(admin.set_quota({}, request)));
    sync_usage();
  }
  FileHandle fill_directory() {
    set_byte_limit("/limited", kLimit);
    const FileHandle file = open_path("/limited/file");
    EXPECT_EQ(write_bytes(file, kLimit), 0);
    run_for(1100ms);
    EXPECT_EQ(write_bytes(file, 1), EDQUOT);
    return file;
  }

  ClientNode* node_ = nullptr;
};

TEST_F(QuotaTest, UsageCountsOverwritesOnceAndNoHoles) {
  const FileHandle file = open_path("/limited/file");
  ASSERT_EQ(write_bytes(file, 50'000), 0);
  ASSERT_EQ(write_bytes(file, 50'000, 25'000), 0);
  ASSERT_EQ(write_bytes(file, 100, kGiB), 0);
  EXPECT_EQ(query_bytes("/limited"), 75'100);
  require_ok(get_simulator().run_task(get_client().truncate(file, 60'000, {})));
  require_ok(get_simulator().run_task(get_client().extend(file, kGiB, {})));
  EXPECT_EQ(query_bytes("/"), 60'000);
}

TEST_F(QuotaTest, FullDirectoryRefusesAllItsDescriptorsUntilATruncate) {
  set_byte_limit("/limited", kLimit);
  const FileHandle idle_file = open_path("/limited/idle");
  const FileHandle file = fill_directory();
  EXPECT_EQ(write_bytes(idle_file, 1), EDQUOT);
  EXPECT_EQ(write_bytes(open_path("/limited/idle"), 1), EDQUOT);
  const std::string record(3 * size_t{kMinStripeSize} / 4, 'x');
  for (const FileHandle& target : {idle_file, file}) {
    const auto end = get_simulator().run_task(get_client().append(target, record, {}));
    EXPECT_EQ(get_errno(end.status()), EDQUOT);
  }
  EXPECT_EQ(write_bytes(open_path("/other"), 2 * kLimit), 0);
  EXPECT_EQ(query_bytes("/limited"), kLimit);
  require_ok(get_simulator().run_task(get_client().truncate(file, 1, {})));
  run_for(1100ms);
  EXPECT_EQ(write_bytes(idle_file, 1), 0);
}

TEST_F(QuotaTest, LimitReachesDescriptorsThatPrecedeIt) {
  const FileHandle file = open_path("/limited/file");
  set_byte_limit("/limited", kLimit);
  ASSERT_EQ(write_bytes(file, kLimit), 0);
  const auto deadline = get_simulator().now() + kMaxEnforcementDelay;
  for (; write_bytes(file, 1) == 0; run_for(50ms)) ASSERT_LT(get_simulator().now(), deadline);
  EXPECT_GT(get_probe_count("usage.file_blocked"), 0);
  set_byte_limit("/limited", 0);
  EXPECT_EQ(write_bytes(file, 1), 0);
}

TEST_F(QuotaTest, FileThatLeavesAFullDirectoryBecomesWritable) {
  set_byte_limit("/limited", kLimit);
  const FileHandle file = open_path("/limited/moved");
  fill_directory();
  require_ok(
      get_simulator().run_task(get_names().rename_entry({}, {"/limited/moved"}, {"/moved"})));
  const auto deadline = get_simulator().now() + kMaxEnforcementDelay;
  for (; write_bytes(file, 1) != 0; run_for(50ms)) ASSERT_LT(get_simulator().now(), deadline);
  EXPECT_GT(get_probe_count("usage.file_exempted"), 0);
}

TEST_F(QuotaTest, UnlinkedOpenFileCountsUntilItsClose) {
  std::optional<FileHandle> file = fill_directory();
  require_ok(get_simulator().run_task(get_names().unlink_file({}, {"/limited/file"})));
  sync_usage();
  EXPECT_EQ(write_bytes(*file, 1), EDQUOT);
  require_ok(get_simulator().run_task(get_names().remove_directory({}, {"/limited"})));
  EXPECT_EQ(query_bytes("/"), kLimit);
  file.reset();
  run_for(5s);
  EXPECT_EQ(query_bytes("/"), 0);
}

TEST_F(QuotaTest, FullSuperuserDoesNotStopTheJournal) {
  const ClientFile file = open_file();
  const uint32_t uid = run_task(get_names().look_up({}, {kPath})).attributes.uid;
  write_range(file);
  for (const uint32_t owner : {uid, 0U}) set_byte_limit("", 1, owner);
  EXPECT_EQ(wait_for_result(start_write(file)), EDQUOT);
  require_ok(get_simulator().run_task(get_names().rename_entry({}, {"/limited"}, {"/renamed"})));
}

TEST_F(QuotaTest, ResendOfAnAppliedWriteSucceeds) {
  const ClientFile file = open_file();
  const uint32_t uid = run_task(get_names().look_up({}, {kPath})).attributes.uid;
  set_byte_limit("", 1, uid);
  const HeldMessages& held = proxy_->hold_messages(match_write_replies(file));
  const Mutation write = start_write(file);
  wait_until_held(held);
  sync_usage();
  held.reset_senders();
  EXPECT_EQ(wait_for_result(write), 0);
  EXPECT_GT(get_probe_count("server.duplicate_write"), 0);
  EXPECT_EQ(wait_for_result(start_write(file, kNeighborRange)), EDQUOT);
}

TEST_F(QuotaTest, LimitsHoldWithoutManagersAndUnderANewLeader) {
  const FileHandle other_file = open_path("/other");
  const FileHandle file = fill_directory();
  for (ManagerNode& manager : cluster_->get_managers()) manager.kill();
  EXPECT_EQ(write_bytes(other_file, 100), 0);
  for (ManagerNode& manager : cluster_->get_managers()) manager.start();
  for (int count = 0; count < 200; ++count, run_for(50ms)) ASSERT_EQ(write_bytes(file, 1), EDQUOT);
  EXPECT_EQ(query_bytes("/"), kLimit + 100);
}

TEST_F(QuotaTest, UnreportedWritesSurviveAPowerLossAndARebuild) {
  const FileHandle file = open_path("/limited/file");
  for (ManagerNode& manager : cluster_->get_managers()) manager.kill();
  ASSERT_EQ(write_bytes(file, 100'000), 0);
  for (ServerNode& server : cluster_->get_servers()) server.lose_power();
  cluster_->get_servers().front().wipe_disk();
  for (Node* node : cluster_->get_nodes()) {
    if (!node->is_running()) node->start();
  }
  require_ok(cluster_->wait_until_healthy());
  EXPECT_EQ(query_bytes("/limited"), 100'000);
}

TEST_F(QuotaTest, RecoveryKeepsLimitsAndUsage) {
  fill_directory();
  lose_manager_data(*cluster_);
  require_ok(recover_managers(*cluster_).status());
  require_ok(cluster_->wait_until_healthy());
  EXPECT_EQ(query_bytes("/limited"), kLimit);
  EXPECT_EQ(write_bytes(open_path("/limited/file"), 1), EDQUOT);
}

TEST_F(QuotaTest, RecoveryCountsFilesWithoutNames) {
  fill_directory();
  lose_manager_data(*cluster_);
  require_ok(recover_managers(*cluster_).status());
  lose_namespace_journal(*cluster_, nullptr);
  require_ok(cluster_->wait_until_healthy());
  EXPECT_EQ(query_bytes("/lost+found"), kLimit);
}

TEST_F(QuotaTest, PollsCarryOnlyChanges) {
  require_ok(get_simulator().run_task(get_names().remove_directory({}, {"/limited"})));
  for (int index = 0; index < 100; ++index)
    ASSERT_EQ(write_bytes(open_path(fmt::format("/{}", index)), 10), 0);
  require_ok(wait_for_exact_usage(*cluster_, *node_));
  const uint64_t initial_count = get_probe_count("usage.file_reported");
  for (Node* node : cluster_->get_nodes()) node->restart();
  require_ok(cluster_->wait_until_healthy());
  ASSERT_EQ(write_bytes(open_path("/7"), 20), 0);
  EXPECT_EQ(query_bytes("/"), 1010);
  EXPECT_EQ(get_probe_count("usage.file_reported") - initial_count, 1);
}

}  // namespace
}  // namespace ldfs
