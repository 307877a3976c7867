// An acknowledged write changes the modification time, and replaces no time that is set later.

#include <set>
#include <vector>

#include "namespace/records.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

constexpr Duration kExplicitTime = 1000s;
constexpr Duration kMaxUpdateDelay = 4s;

class ModificationTimeTest : public Scenario {
 protected:
  void SetUp() override {
    options_.server_count = 4;
    options_.manager_count = 3;
    start_cluster();
    run_for(2s);
    observer_ = &cluster_->add_client();
    set_explicit_time();
  }

  Attributes read_attributes(const std::string& path = kPath) {
    auto call = observer_->get_namespace().look_up({}, {path});
    return get_simulator().run_task(std::move(call)).value().attributes;
  }
  Duration read_time(const std::string& path = kPath) {
    return read_attributes(path).modification_time;
  }
  void change_attributes(const AttributeChanges& changes) {
    auto call = observer_->get_namespace().set_attributes({}, {kPath}, changes);
    require_ok(get_simulator().run_task(std::move(call)).status());
  }
  void set_explicit_time() {
    change_attributes({.modification_time = TimeChange{false, kExplicitTime}});
  }

  FileHandle open_for_writing(ClientNode& node, const std::string& path = kPath) {
    auto call =
        node.get_unrecorded_client().open_file({}, {path}, {.can_write = true, .creates = true});
    const Capability capability = get_simulator().run_task(std::move(call)).value().capability;
    return {capability};
  }
  void write_data(ClientNode& node, const FileHandle& file) {
    require_ok(get_simulator().run_task(node.get_unrecorded_client().write(file, "data", 0, {})));
  }
  Status close_file(ClientNode& node, const FileHandle& file, TimePoint write_time) {
    auto call = node.get_namespace().mark_modified(file.capability, 300ms,
                                                   /*clears_set_id=*/false, write_time);
    return get_simulator().run_task(std::move(call)).status();
  }

  ClientNode* observer_ = nullptr;
};

TEST_F(ModificationTimeTest, EachWriteOfAnOpenFileChangesIt) {
  const ClientFile file = open_file();
  for (int count = 0; count < 5; ++count) {
    if (count % 2 == 1) set_explicit_time();
    const Duration old_time = read_time();
    write_range(file);
    run_for(kMaxUpdateDelay);
    EXPECT_GT(read_time(), old_time) << count;
  }
}

TEST_F(ModificationTimeTest, TruncateChangesIt) {
  write_range(open_file());
  set_explicit_time();
  ASSERT_EQ(wait_for_result(start_truncate(open_file(), 1, kTimeout)), 0);
  run_for(kMaxUpdateDelay);
  EXPECT_GT(read_time(), kExplicitTime);
}

// The other groups cut their data after the call has returned.
TEST_F(ModificationTimeTest, LateEndOfATruncateReplacesNoLaterTime) {
  const ClientFile file = open_file();
  write_range(file, {0, uint64_t{16} * kStripeSize});
  HeldMessages& finishes = proxy_->hold_messages({.type = MessageType::kFinishFile}, SIZE_MAX);
  ASSERT_EQ(wait_for_result(start_truncate(file, 1, kTimeout)), 0);
  set_explicit_time();
  run_for(50ms);
  finishes.release();
  run_for(2 * kMaxUpdateDelay);
  EXPECT_EQ(read_time(), kExplicitTime);
}

TEST_F(ModificationTimeTest, OpenAndReadKeepIt) {
  require_ok(read_range(open_file()).status());
  run_for(2 * kMaxUpdateDelay);
  EXPECT_EQ(read_time(), kExplicitTime);
}

TEST_F(ModificationTimeTest, SurvivesTheLossOfTheClientAndThePrimary) {
  const ClientFile file = open_file();
  ServerNode& primary = find_member(0);
  proxy_->hold_messages({.type = MessageType::kReportWrites, .source = &primary}, SIZE_MAX);
  write_range(file);
  file.client->kill();
  primary.kill();
  run_for(kMaxUpdateDelay);
  EXPECT_GT(read_time(), kExplicitTime);
}

TEST_F(ModificationTimeTest, SurvivesAPowerLossOfAllServersInAManagerOutage) {
  const ClientFile file = open_file();
  for (ManagerNode& manager : cluster_->get_managers()) manager.kill();
  write_range(file);
  file.client->kill();
  run_for(300ms);
  for (ServerNode& server : cluster_->get_servers()) server.lose_power();
  run_for(1min);
  for (ServerNode& server : cluster_->get_servers()) server.start();
  for (ManagerNode& manager : cluster_->get_managers()) manager.start();
  run_for(10s);
  EXPECT_GT(read_time(), kExplicitTime);
}

TEST_F(ModificationTimeTest, ReportAfterAPowerLossReplacesNoLaterTime) {
  write_range(open_file());
  set_explicit_time();
  run_for(300ms);
  for (ServerNode& server : cluster_->get_servers()) server.lose_power();
  run_for(1min);
  for (ServerNode& server : cluster_->get_servers()) server.start();
  run_for(10s);
  EXPECT_EQ(read_time(), kExplicitTime);
}

TEST_F(ModificationTimeTest, DelayedReportReplacesNoLaterTime) {
  for (const Duration delay : {0ms, 500ms, 30'000ms}) {
    HeldMessages& reports = proxy_->hold_messages({.type = MessageType::kReportWrites});
    write_range(open_file());
    set_explicit_time();
    run_for(delay);
    reports.release();
    run_for(2 * kMaxUpdateDelay);
    EXPECT_EQ(read_time(), kExplicitTime);
  }
}

TEST_F(ModificationTimeTest, ReportToAManagerWithAFastClockReplacesNoLaterTime) {
  for (const size_t index : {1, 2})
    cluster_->get_managers()[index].get_clock().step_wall_time(900ms);
  const ClientFile file = open_file();
  write_range(file);
  set_explicit_time();
  cluster_->get_managers()[0].kill();
  run_for(10s);
  EXPECT_EQ(read_time(), kExplicitTime);
  write_range(file);
  run_for(kMaxUpdateDelay);
  EXPECT_GT(read_time(), kExplicitTime);
}

TEST_F(ModificationTimeTest, ReportSurvivesALaterMode) {
  write_range(open_file());
  change_attributes({.mode = 04700});
  change_attributes({.mode = 0600});
  run_for(kMaxUpdateDelay);
  EXPECT_GT(read_time(), kExplicitTime);
}

TEST_F(ModificationTimeTest, ReportOfAUserClearsOnlyEarlierSetIdBits) {
  check_options_.reset();
  ClientNode& node = cluster_->add_client(cluster_->issue_credential(Role::kUser, 1234));
  change_attributes({.mode = 04777});
  write_data(node, open_for_writing(node));
  run_for(kMaxUpdateDelay);
  EXPECT_EQ(read_attributes().mode & ALLPERMS, 0777);
  write_data(node, open_for_writing(node));
  change_attributes({.mode = 04777});
  run_for(kMaxUpdateDelay);
  EXPECT_EQ(read_attributes().mode & ALLPERMS, 04777);
}

TEST_F(ModificationTimeTest, TimesAreFinalAfterTheClose) {
  ClientNode& node = cluster_->add_client();
  const FileHandle file = open_for_writing(node, "/closed");
  write_data(node, file);
  require_ok(close_file(node, file, node.get_clock().now()));
  const Attributes closed = read_attributes("/closed");
  EXPECT_GT(closed.modification_time, file.capability.owner.change_time);
  run_for(2 * kMaxUpdateDelay);
  EXPECT_EQ(read_attributes("/closed").change_time, closed.change_time);
  EXPECT_EQ(read_time("/closed"), closed.modification_time);
}

TEST_F(ModificationTimeTest, CloseReplacesOnlyATimeFromBeforeItsLastWrite) {
  ClientNode& node = cluster_->add_client();
  const FileHandle file = open_for_writing(node);
  const TimePoint write_time = node.get_clock().now();
  set_explicit_time();
  require_ok(close_file(node, file, write_time));
  EXPECT_EQ(read_time(), kExplicitTime);
  require_ok(close_file(node, file, node.get_clock().now()));
  EXPECT_GT(read_time(), kExplicitTime);
}

TEST_F(ModificationTimeTest, CloseThatTheNetworkDelaysReplacesNoLaterTime) {
  ClientNode& node = cluster_->add_client();
  const FileHandle file = open_for_writing(node);
  HeldMessages& requests = proxy_->hold_messages({.type = MessageType::kMarkModified});
  ASSERT_EQ(get_errno(close_file(node, file, node.get_clock().now())), ETIMEDOUT);
  set_explicit_time();
  requests.release();
  run_for(1s);
  EXPECT_EQ(read_time(), kExplicitTime);
}

TEST_F(ModificationTimeTest, DamagedEntryBlocksNoOtherFile) {
  ClientNode& node = cluster_->add_client();
  const FileHandle damaged_file = open_for_writing(node, "/damaged");
  const FileHandle intact_file = open_for_writing(node, "/intact");
  const Duration old_time = read_time("/intact");
  MemoryCacheContents& cache = cluster_->get_managers().front().get_cache_contents();
  cache.keys.at(make_key(KeyKind::kInode, damaged_file.capability.layout.inode)).value = "damaged";
  write_data(node, damaged_file);
  write_data(node, intact_file);
  run_for(kMaxUpdateDelay);
  EXPECT_GT(read_time("/intact"), old_time);
}

TEST_F(ModificationTimeTest, OnlyAServerMayReportWrites) {
  ManagerChannel& channel = observer_->get_namespace().get_channel();
  const Attributes attributes = read_attributes();
  const ReportWritesRequest request{{{attributes.layout.inode, attributes.change_time, 0s}}};
  EXPECT_EQ(get_errno(get_simulator().run_task(channel.call(request, 5s)).status()), EPERM);
  EXPECT_EQ(read_time(), kExplicitTime);
}

TEST_F(ModificationTimeTest, ManyWritersCauseOneUpdateInEachRound) {
  std::vector<ClientFile> files;
  files.reserve(16);
  for (int count = 0; count < 16; ++count) files.push_back(open_file());
  size_t report_count = 0;
  proxy_->add_observer({MessageType::kReportWrites},
                       [&](const ObservedMessage& /*message*/) { ++report_count; });
  std::set<Duration> times;
  const Duration end_time = get_simulator().now() + 10s;
  for (uint64_t index = 0; get_simulator().now() < end_time; ++index) {
    write_range(files[index % files.size()], {index * kStripeSize, (index * kStripeSize) + 100});
    run_for(20ms);
    times.insert(read_time());
  }
  EXPECT_GE(times.size(), 4);
  EXPECT_LE(times.size(), 11);
  run_for(2 * kMaxUpdateDelay);
  report_count = 0;
  run_for(1min);
  EXPECT_EQ(report_count, 0);
}

}  // namespace
}  // namespace ldfs
