// The checker reports bugs that are planted around the production code, and accepts the same
// scenarios without them.

#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

// Reports durability without providing it while `skips_syncs` is true.
class SyncSkippingFile final : public File {
 public:
  SyncSkippingFile(std::shared_ptr<File> file, const bool& skips_syncs)
      : file_(std::move(file)), skips_syncs_(skips_syncs) {}

  Task<StatusOr<Buffer>> read(uint64_t offset, size_t length) override {
    return file_->read(offset, length);
  }
  Task<Status> write(uint64_t offset, Buffer data, Durability durability) override {
    return file_->write(offset, std::move(data), skips_syncs_ ? Durability::kUnsynced : durability);
  }
  Task<Status> sync() override { co_return skips_syncs_ ? OkStatus() : co_await file_->sync(); }
  Task<Status> allocate(uint64_t size) override { return file_->allocate(size); }
  Task<Status> truncate(uint64_t size) override { return file_->truncate(size); }

 private:
  std::shared_ptr<File> file_;
  const bool& skips_syncs_;
};

class SyncSkippingDisk final : public Disk {
 public:
  SyncSkippingDisk(Disk& disk, const bool& skips_syncs) : disk_(disk), skips_syncs_(skips_syncs) {}

  Task<StatusOr<std::shared_ptr<File>>> open_file(std::string name, OpenMode mode) override {
    const auto file = co_await disk_.open_file(std::move(name), mode);
    if (!file.ok()) co_return file.status();
    co_return std::make_shared<SyncSkippingFile>(*file, skips_syncs_);
  }
  Task<Status> remove_file(std::string name) override { return disk_.remove_file(name); }
  Task<Status> rename_file(std::string old_name, std::string new_name) override {
    return disk_.rename_file(old_name, new_name);
  }
  Task<Status> sync_directory() override { return disk_.sync_directory(); }
  Task<StatusOr<std::vector<FileEntry>>> list_files() override { return disk_.list_files(); }
  Task<StatusOr<uint64_t>> get_free_bytes() override { return disk_.get_free_bytes(); }

 private:
  Disk& disk_;
  const bool& skips_syncs_;
};

// Recorded as a write of `range`, which lies in the first page, but rewrites that whole page.
Task<Status> write_whole_page(ClientFile file, ByteRange range, uint64_t tag) {
  RecordedCall call =
      file.client->record_call(file.get_layout().inode, {.range = range, .tag = tag});
  Client& client = file.client->get_unrecorded_client();
  std::string page(kBlockSize, '\0');
  LDFS_CO_RETURN_IF_ERROR((co_await client.read(file.handle, page, 0, {})).status());
  page.replace(range.begin, range.size(), make_content(tag, range));
  const Status status = co_await client.write(file.handle, page, 0, {});
  call.finish(status);
  co_return status;
}

struct PlantedBug : NamedVariant {
  bool is_planted = false;
};

class PlantedBugTest : public VariantScenario<PlantedBug> {
 protected:
  void expect_violation_if_planted(check::ViolationKind kind) {
    expect_violation_if_planted(kind, cluster_->get_recorder().get_history());
  }
  void expect_violation_if_planted(check::ViolationKind kind, const check::History& history) {
    if (!variant_.is_planted) return;
    const auto violations =
        check::check_history(history, std::exchange(check_options_, std::nullopt).value());
    ASSERT_FALSE(violations.empty());
    EXPECT_EQ(violations.front().kind, kind) << check::describe_violations(violations);
  }

  void rewrite_conflicts_if_planted(const std::function<void(Conflict&)>& rewrite) {
    if (!variant_.is_planted) return;
    proxy_->add_observer({.type = MessageType::kWrite, .is_reply = true},
                         [=](ObservedMessage& message) {
                           auto reply = message.decode_body<WriteReply>();
                           if (reply.conflict) rewrite(*reply.conflict);
                           message.body = encode_message(reply);
                         });
  }

  // A is sent to a paused primary, B to its successor, and the former primary then redirects A. The
  // planted bug is that a redirected piece takes each record for an older one.
  void redirect_write_after_failover() {
    start_cluster();
    rewrite_conflicts_if_planted([](Conflict& conflict) {
      if (conflict.failover_age) conflict.ages.age = 1h;
    });
    const ClientFile file_a = open_file();
    HeldMessages& routes = proxy_->hold_messages(
        {.type = MessageType::kGetRoutes, .is_reply = true, .destination = file_a.client},
        SIZE_MAX);
    proxy_->hold_messages({.type = MessageType::kScan}, SIZE_MAX);  // The role does not return.
    ServerNode& primary = find_member(0);
    primary.pause();
    const Mutation a = start_write(file_a);
    wait_for_failover(primary);
    run_for(10ms);
    const ClientFile file_b = open_file();
    write_range(file_b);
    run_for(150ms);
    primary.resume();
    wait_until("the redirection", [&] { return get_probe_count("client.redirected") > 0; });
    routes.release();
    EXPECT_EQ(wait_for_result(a), variant_.is_planted ? 0 : ESTALE);
    require_ok(read_range(file_b).status());
  }

  bool skips_syncs_ = false;
};
LDFS_INSTANTIATE_VARIANTS(PlantedBugTest, testing::Values(PlantedBug{{"Planted"}, true},
                                                          PlantedBug{{"Control"}, false}));

// The planted bug is that a piece which has lost no attempt always uses its ticket.
TEST_P(PlantedBugTest, PausedWriterReplacesAYoungerWrite) {
  start_cluster();
  rewrite_conflicts_if_planted([](Conflict& conflict) {
    if (conflict.ages.age) conflict.ages.age = 1h;
  });
  const ClientFile file_a = open_file();
  const ClientFile file_b = open_file();
  write_range(file_b);
  HeldMessages& conflict = proxy_->hold_messages(match_write_replies(file_a));
  const Mutation a = start_write(file_a);
  wait_until_held(conflict);
  file_a.client->pause();
  conflict.release();
  run_for(2s);
  write_range(file_b);
  run_for(5s);
  file_a.client->resume();
  EXPECT_EQ(wait_for_result(a), variant_.is_planted ? 0 : ESTALE);
  require_ok(read_range(file_b).status());
  expect_violation_if_planted(check::ViolationKind::kStaleRetry);

  // What `ldfs check verify --max-delay 1s` has.
  check::History history = cluster_->get_recorder().get_history();
  history.retried_pieces.clear();
  for (check::Operation& call : history.operations) call.max_start = call.start;
  check_options_ = check::CheckOptions{.max_delay = 1s};
  expect_violation_if_planted(check::ViolationKind::kStaleRetry, history);
}

TEST_P(PlantedBugTest, AcknowledgementBeforeSync) {
  options_.decorate_disk = [this](Disk& disk) {
    return std::make_unique<SyncSkippingDisk>(disk, skips_syncs_);
  };
  start_cluster();
  const ClientFile file = open_file();
  write_range(file, kNeighborRange);
  skips_syncs_ = variant_.is_planted;
  write_range(file, kRange);
  for (ServerNode& server : cluster_->get_servers()) {
    server.get_disk().get_options().keep_probability = 0;
    server.lose_power();
    server.start();
  }
  require_ok(read_range(file).status());

  expect_violation_if_planted(check::ViolationKind::kLostWrite);
}

TEST_P(PlantedBugTest, IgnoredFence) {
  start_cluster();
  if (variant_.is_planted) {
    proxy_->add_observer({.type = MessageType::kWrite}, [](ObservedMessage& message) {
      auto request = message.decode_body<WriteRequest>();
      request.fence = {UINT32_MAX, 0};
      message.body = encode_message(request);
    });
  }
  const ClientFile file_a = open_file();
  const ClientFile file_b = open_file();
  HeldMessages& attempt = proxy_->hold_messages(match_attempts(file_a));
  ASSERT_EQ(wait_for_result(start_write(file_a, kRange, 200ms)), ETIMEDOUT);
  write_range(file_b);
  attempt.release_without_reset();
  run_for(50ms);
  require_ok(read_range(file_b).status());

  expect_violation_if_planted(check::ViolationKind::kLateWrite);
}

TEST_P(PlantedBugTest, IgnoredFailover) {
  redirect_write_after_failover();
  expect_violation_if_planted(check::ViolationKind::kStaleRetry);
}

TEST_P(PlantedBugTest, IgnoredFailoverAsClientsSeeIt) {
  redirect_write_after_failover();
  check::History history = cluster_->get_recorder().get_history();
  history.retried_pieces.clear();
  check_options_ = {.max_delay = 100ms};
  expect_violation_if_planted(check::ViolationKind::kStaleRetry, history);
}

// The planted bug is that a primary takes each record for one that it has just ordered.
TEST_P(PlantedBugTest, OldRecordLooksYoung) {
  start_cluster();
  check_options_ = {.has_failures = false};
  rewrite_conflicts_if_planted([](Conflict& conflict) {
    if (conflict.ages.age) conflict.ages.age = 0s;
    conflict.start_fence = {};
  });
  const ClientFile file_a = open_file();
  write_range(open_file());
  file_a.client->get_host().set_extra_latency(50ms);
  EXPECT_EQ(wait_for_result(start_write(file_a)), variant_.is_planted ? ESTALE : 0);

  expect_violation_if_planted(check::ViolationKind::kNeedlessEstale);
}

TEST_P(PlantedBugTest, WholePageReadModifyWrite) {
  start_cluster();
  const std::array files{open_file(), open_file()};
  write_range(files[0], {0, kBlockSize});
  std::vector<Mutation> writes;
  for (const ByteRange range : {kRange, kNeighborRange}) {
    const ClientFile& file = files.at(writes.size());
    const uint64_t tag = cluster_->get_recorder().allocate_tag();
    writes.push_back(
        {tag, range,
         file.client->start_task(variant_.is_planted
                                     ? write_whole_page(file, range, tag)
                                     : file.client->write_range(file, range, tag, kTimeout))});
  }
  for (const Mutation& write : writes) ASSERT_EQ(wait_for_result(write), 0);
  require_ok(read_range(files[0], {0, kBlockSize}).status());

  expect_violation_if_planted(check::ViolationKind::kStaleRead);
}

}  // namespace
}  // namespace ldfs
