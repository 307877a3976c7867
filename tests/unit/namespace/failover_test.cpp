#include "unit/namespace/namespace_fixture.h"

namespace ldfs {
namespace {

TEST_F(NamespaceTest, LeavesPausedManagerWithinOneSecond) {
  ASSERT_EQ(create_file("/file"), 0);
  simulator_.run_for(1min);
  managers_[0].process.pause();
  context_.timeout = 1s;
  EXPECT_EQ(make_directory("/directory"), 0);
  EXPECT_EQ(remove_directory("/directory"), 0);
  managers_[0].process.resume();
  simulator_.run_for(1s);
  EXPECT_EQ(look_up("/directory"), ENOENT);
}

TEST_F(NamespaceTest, StaysWithSlowManager) {
  simulator_.get_database().get_options() = {.min_latency = 900ms, .max_latency = 900ms};
  EXPECT_EQ(create_file("/file"), 0);
  EXPECT_TRUE(managers_[1].connections.empty());
}

TEST_F(NamespaceTest, TimesOutWithoutQuorumAndRecovers) {
  ASSERT_EQ(create_file("/file"), 0);
  simulator_.get_database().get_options().is_available = false;
  EXPECT_EQ(look_up("/file"), ETIMEDOUT);
  simulator_.get_database().get_options().is_available = true;
  EXPECT_EQ(look_up("/file"), 0);
}

TEST_F(NamespaceTest, ResendGetsFirstResult) {
  managers_[0].inject_commit_fault(TransactionFault::kLoseReply);
  EXPECT_EQ(create_file("/file", 0400), 0);
  managers_[1].inject_commit_fault(TransactionFault::kLoseReply);
  EXPECT_EQ(rename_entry("/file", "/moved"), 0);
  managers_[2].inject_commit_fault(TransactionFault::kLoseReply);
  EXPECT_EQ(unlink_file("/moved"), 0);
  EXPECT_EQ(managers_[0].connections.size(), 2U);
}

TEST_F(NamespaceTest, ResultsOfManyLongLinksFitIntoATransaction) {
  const std::string link_target(kMaxPathLength, '/');
  managers_[0].inject_commit_fault(TransactionFault::kLoseReply);
  std::vector<Task<StatusOr<Attributes>>> calls;
  calls.reserve(kMaxPendingMutations);
  for (size_t index = 0; index < kMaxPendingMutations; ++index) {
    calls.push_back(client_.make_symbolic_link({}, {std::to_string(index)}, link_target));
  }
  for (const StatusOr<Attributes>& attributes : await_all(std::move(calls))) {
    ASSERT_EQ(attributes.status(), OkStatus());
    EXPECT_EQ(attributes->link_target, link_target);
  }
  std::vector<Task<StatusOr<Attributes>>> changes;
  changes.reserve(kMaxPendingMutations);
  for (size_t index = 0; index < kMaxPendingMutations; ++index) {
    changes.push_back(client_.set_attributes({}, {std::to_string(index)}, {.uid = kOwnerId}));
  }
  for (const StatusOr<Attributes>& attributes : await_all(std::move(changes))) {
    ASSERT_EQ(attributes.status(), OkStatus());
    EXPECT_EQ(attributes->link_target, link_target);
  }
}

TEST_F(NamespaceTest, FailedResendDisablesDelayedAttempt) {
  managers_[0].inject_commit_fault(TransactionFault::kHold);
  const Future<StatusOr<Attributes>> result(client_process_.get_clock());
  TaskGroup tasks;
  tasks.spawn(forward_result(add_client().make_directory({}, {"/name"}, 0755), result));
  ASSERT_TRUE(simulator_.run_until([&] { return managers_[0].store.get_held_count() == 1; }));
  ASSERT_EQ(await_errno(add_client(2).make_directory({}, {"/name"}, 0755)), 0);
  ASSERT_TRUE(simulator_.run_until([&] { return result.is_ready(); }));
  ASSERT_EQ(remove_directory("/name"), 0);
  managers_[0].store.release_transactions();
  simulator_.run_for(1s);
  EXPECT_EQ(look_up("/name"), ENOENT);
}

TEST_F(NamespaceTest, TimedOutChangeIsNotRepeatedAfterAConflict) {
  ASSERT_EQ(create_file("/file"), 0);
  managers_[0].inject_commit_fault(TransactionFault::kHold);
  ASSERT_EQ(await_errno(client_.set_attributes({1s}, {"/file"}, {.mode = 0666})), ETIMEDOUT);
  ASSERT_EQ(await_errno(add_client(1).set_attributes({}, {"/file"}, {.mode = 0600})), 0);
  managers_[0].store.release_transactions();
  simulator_.run_for(1s);
  EXPECT_EQ(get_attributes("/file").mode & ALLPERMS, 0600U);
}

TEST_F(NamespaceTest, ManagerNeverAnswersFromOutdatedCache) {
  ASSERT_EQ(create_file("/file"), 0);
  ASSERT_EQ(look_up("/moved"), ENOENT);
  ASSERT_EQ(await_errno(add_client(1).rename_entry({}, {"/file"}, {"/moved"})), 0);
  EXPECT_EQ(create_file("/moved"), EEXIST);
  EXPECT_EQ(open_file("/file", O_RDWR), ENOENT);
}

TEST_F(NamespaceTest, BoundsAndExpiresStoredResults) {
  for (int index = 0; index < 300; ++index) {
    ASSERT_EQ(await_errno(add_client().make_directory({}, {std::to_string(index)}, 0755)), 0);
    ASSERT_EQ(remove_directory(std::to_string(index)), 0);
  }
  for (const auto& [key, entry] : journal_.get_keys()) EXPECT_LT(entry.value.size(), 256U) << key;
  EXPECT_EQ(count_keys(KeyKind::kResult), 300 + kMaxPendingMutations);
  const Duration retention = NamespaceOptions{}.session_retention;
  simulator_.run_for(retention);
  EXPECT_EQ(count_keys(KeyKind::kSession), 301U);
  simulator_.run_for(retention + 1min);
  EXPECT_EQ(count_keys(KeyKind::kSession), 0U);
  EXPECT_EQ(count_keys(KeyKind::kResult), 0U);
  EXPECT_EQ(create_file("/file"), 0);
}

using KnownVersionTest = NamespaceTest;

TEST_F(KnownVersionTest, OutdatedVersionsDoNotChangeTheResultOfARename) {
  ASSERT_EQ(create_file("/source"), 0);
  const auto get_version = [&](const std::string& path) {
    return await_value(client_.look_up(context_, {path})).get_version();
  };
  const auto rename_source = [&](bool replaces, RenameVersions versions) {
    return await_errno(
        client_.rename_entry(context_, {"/source"}, {"/target"}, replaces, 0, versions));
  };
  const EntryVersion source = get_version("/source");
  ASSERT_EQ(create_file("/target"), 0);
  const EntryVersion target = get_version("/target");
  EXPECT_EQ(rename_source(/*replaces=*/false, {source, {}}), EEXIST);
  ASSERT_EQ(unlink_file("/target"), 0);
  EXPECT_EQ(rename_source(/*replaces=*/false, {source, target}), 0);
  EXPECT_EQ(rename_source(/*replaces=*/true, {source, {}}), ENOENT);
  ASSERT_EQ(create_file("/source"), 0);
  const InodeId inode = get_inode("/source");
  EXPECT_EQ(rename_source(/*replaces=*/true, {source, {}}), 0);
  EXPECT_EQ(get_inode("/target"), inode);
}

enum class DelayedCall : uint8_t { kUnlink, kRenameFrom, kRenameOnto };
enum class DelayPoint : uint8_t { kBeforeManager, kBeforeStore };

class DelayedCallTest : public NamespaceTest,
                        public testing::WithParamInterface<std::tuple<DelayedCall, DelayPoint>> {
 protected:
  // Delays the modifying request of a call on "/file", and returns the call's errno.
  int run_delayed_call() {
    const auto [call, point] = GetParam();
    if (point == DelayPoint::kBeforeStore) {
      managers_[0].inject_commit_fault(TransactionFault::kHold);
    } else {
      hold_client_flow_at(call == DelayedCall::kUnlink ? MessageType::kRemoveEntry
                                                       : MessageType::kRename);
    }
    context_.timeout = 300ms;
    if (call == DelayedCall::kUnlink) return unlink_file("/file");
    return call == DelayedCall::kRenameFrom ? rename_entry("/file", "/other")
                                            : rename_entry("/other", "/file");
  }

  void hold_client_flow_at(MessageType type) {
    simulator_.get_network().set_interceptor(
        [this, type](const NetworkFlow& flow, std::span<char> bytes) {
          if (held_flow_ || &flow.get_source() != &client_process_.get_host()) return;
          FrameHeader header;
          std::memcpy(&header, bytes.data(), std::min(bytes.size(), sizeof(header)));
          if (header.type == type) held_flow_.emplace(flow).hold();
        });
  }

  void release_delayed_call() {
    if (held_flow_) held_flow_->release_bytes();
    managers_[0].store.release_transactions();
    simulator_.run_for(1s);
  }

  std::optional<NetworkFlow> held_flow_;
  NamespaceClient& writer_ = add_client(1);
};

TEST_P(DelayedCallTest, W12ReopenedFileStays) {
  ASSERT_EQ(create_file("/file"), 0);
  ASSERT_EQ(create_file("/other"), 0);
  ASSERT_EQ(run_delayed_call(), ETIMEDOUT);
  const OpenReply file = await_value(writer_.open_file({}, {"/file"}, make_parameters(O_RDWR)));
  release_delayed_call();
  EXPECT_EQ(await_value(writer_.look_up({}, {"/file"})).attributes.layout, file.attributes.layout);
  EXPECT_EQ(count_keys(KeyKind::kUnlinkedFile), 0U);
}

TEST_P(DelayedCallTest, AppliesIfFileWasNotReopened) {
  ASSERT_EQ(create_file("/file"), 0);
  ASSERT_EQ(create_file("/other"), 0);
  ASSERT_EQ(run_delayed_call(), ETIMEDOUT);
  EXPECT_EQ(count_keys(KeyKind::kUnlinkedFile), 0U);
  release_delayed_call();
  EXPECT_EQ(count_keys(KeyKind::kUnlinkedFile), 1U);
}

INSTANTIATE_TEST_SUITE_P(
    Calls, DelayedCallTest,
    testing::Combine(testing::Values(DelayedCall::kUnlink, DelayedCall::kRenameFrom,
                                     DelayedCall::kRenameOnto),
                     testing::Values(DelayPoint::kBeforeManager, DelayPoint::kBeforeStore)));

}  // namespace
}  // namespace ldfs
