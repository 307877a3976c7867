// An open with O_TRUNC beside another client's change of the file's name (N880).

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class TruncatingOpenTest : public Scenario {
 protected:
  static constexpr const char* kNewPath = "/renamed";

  void SetUp() override {
    check_options_.reset();  // The opens and renames are not recorded.
    start_cluster();
    owner_ = open_file();
    content_ = make_content(write_range(owner_).tag, kRange);
    opener_ = &cluster_->add_client();
  }

  PendingResult<StatusOr<FileHandle>> start_open(bool creates) {
    return opener_->start_task(opener_->get_unrecorded_client().open_file(
        {kTimeout}, {kPath}, {.can_write = true, .creates = creates}, /*truncates=*/true));
  }
  StatusOr<FileHandle> wait_for_open(const PendingResult<StatusOr<FileHandle>>& open) {
    wait_until("the open has returned", [&] { return open->has_value(); });
    return std::move(open->value());
  }
  void rename_file() {
    require_ok(get_simulator().run_task(
        owner_.client->get_namespace().rename_entry({kTimeout}, {kPath}, {kNewPath})));
  }

  ClientFile owner_;
  std::string content_;
  ClientNode* opener_ = nullptr;
};

TEST_F(TruncatingOpenTest, OpenCreatesAFileIfARenamePrecedesItsTruncate) {
  HeldMessages& request = proxy_->hold_messages({.type = MessageType::kResize});
  const auto open = start_open(/*creates=*/true);
  wait_until_held(request);
  rename_file();
  ASSERT_EQ(read_range(owner_).value(), content_);
  request.release();
  EXPECT_NE(wait_for_open(open).value().capability.layout.inode, owner_.get_layout().inode);
  EXPECT_TRUE(read_range(owner_).value() == content_);
}

TEST_F(TruncatingOpenTest, OpenWithoutCreateFailsIfARenamePrecedesItsTruncate) {
  HeldMessages& request = proxy_->hold_messages({.type = MessageType::kResize});
  const auto open = start_open(/*creates=*/false);
  wait_until_held(request);
  rename_file();
  request.release();
  EXPECT_EQ(get_errno(wait_for_open(open).status()), ENOENT);
  EXPECT_TRUE(read_range(owner_).value() == content_);
}

// N947: `ldfs truncate` makes this call.
TEST_F(TruncatingOpenTest, TruncateByPathFailsIfARenamePrecedesIt) {
  HeldMessages& request = proxy_->hold_messages({.type = MessageType::kResize});
  const auto call =
      opener_->start_task(opener_->get_unrecorded_client().truncate_path({kTimeout}, {kPath}, 1));
  wait_until_held(request);
  rename_file();
  request.release();
  EXPECT_EQ(get_errno(wait_for_open(call).status()), ENOENT);
  EXPECT_TRUE(read_range(owner_).value() == content_);
}

// The first read either waits for the truncate, or follows the abort of its transaction.
TEST_F(TruncatingOpenTest, ReadAfterARenameIsFinalIfTheConfirmationIsDelayed) {
  HeldMessages& confirmation = proxy_->hold_messages({.type = MessageType::kConfirmResize});
  const auto open = start_open(/*creates=*/true);
  wait_until_held(confirmation);
  rename_file();
  ASSERT_EQ(read_range(owner_).value(), content_);
  confirmation.release();
  require_ok(wait_for_open(open).status());
  EXPECT_TRUE(read_range(owner_).value() == content_);
}

TEST_F(TruncatingOpenTest, OpenSucceedsIfTheManagersAreMuchSlowerThanTheServers) {
  for (auto& manager : cluster_->get_managers()) manager.get_host().set_extra_latency(200ms);
  EXPECT_EQ(wait_for_open(start_open(/*creates=*/true)).value().capability.layout.inode,
            owner_.get_layout().inode);
  EXPECT_EQ(read_range(owner_).value(), "");
}

// N971. The open should succeed, as it does without O_TRUNC.
TEST_F(TruncatingOpenTest, KnownFailureOpenTimesOutIfItsNameIsReplacedRepeatedly) {
  opener_->get_host().set_extra_latency(200ms);
  Client& writer = owner_.client->get_unrecorded_client();
  const auto open = start_open(/*creates=*/true);
  while (!open->has_value()) {
    const StatusOr<FileHandle> file = get_simulator().run_task(writer.open_file(
        {kTimeout}, {kNewPath}, {.can_write = true, .creates = true}, /*truncates=*/false));
    require_ok(get_simulator().run_task(writer.truncate(file.value(), 1, {kTimeout})));
    require_ok(get_simulator().run_task(
        writer.get_namespace().rename_entry({kTimeout}, {kNewPath}, {kPath})));
    run_for(50ms);
  }
  EXPECT_EQ(get_errno(open->value().status()), ETIMEDOUT);
}

}  // namespace
}  // namespace ldfs
