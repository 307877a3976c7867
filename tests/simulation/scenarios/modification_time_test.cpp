// An acknowledged write changes the modification time, and replaces no time that is set later.

#include <array>
#include <set>
#include <span>
#include <vector>

#include "namespace/records.h"
#include "protocol/control_messages.h"
#include "protocol/peer_messages.h"
#include "simulation/harness/manager_loss.h"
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

  // As a mount does, it queries the size afterwards.
  void set_explicit_time(ClientNode& node, const FileHandle& file) {
    auto call = node.get_namespace().set_attributes(
        {}, {kPath}, {.modification_time = TimeChange{false, kExplicitTime}});
    require_ok(get_simulator().run_task(std::move(call)).status());
    auto query = node.get_unrecorded_client().get_size(file, {});
    require_ok(get_simulator().run_task(std::move(query)).status());
  }
  void write_and_lose_power(const ClientFile& file) {
    write_range(file);
    file.client->kill();
    for (ServerNode& server : cluster_->get_servers()) server.lose_power();
    for (ServerNode& server : cluster_->get_servers()) server.start();
    run_for(10s);
  }
  // Returns a backup that has just resumed, with the record of a write before the explicit time.
  ServerNode& resume_backup_with_old_record(bool is_isolated) {
    const ClientFile file = open_file();
    write_range(file);
    ServerNode& backup = find_member(1);
    HeldMessages& records =
        proxy_->hold_messages({.type = MessageType::kAppend, .destination = &backup});
    const Mutation write = start_write(file);
    wait_until_held(records);
    backup.pause();
    records.release_without_reset();
    run_for(10ms);
    if (is_isolated) get_simulator().get_network().isolate(backup.get_host());
    EXPECT_EQ(wait_for_result(write), 0);
    set_explicit_time();
    run_for(2s);
    backup.resume();
    return backup;
  }
  // The clocks then cannot order a write that is within 60 ms of a change of the time.
  void pause_managers() {
    for (ManagerNode& manager : cluster_->get_managers()) manager.pause();
    run_for(30s);
    for (ManagerNode& manager : cluster_->get_managers()) manager.resume();
    run_for(15s);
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

// The writes to the other file keep the servers from saving at once.
TEST_F(ModificationTimeTest, SurvivesAPowerLossDirectlyAfterTheWrite) {
  check_options_.reset();
  for (int round = 0; round < 8; ++round) {
    set_explicit_time();
    run_for(2s);
    ClientNode& node = cluster_->add_client();
    const FileHandle other_file = open_for_writing(node, "/other");
    const FileHandle file = open_for_writing(node);
    for (uint64_t index = 0; index < 16; ++index) {
      auto call =
          node.get_unrecorded_client().write(other_file, "data", index * kDefaultStripeSize, {});
      require_ok(get_simulator().run_task(std::move(call)));
    }
    write_data(node, file);
    node.kill();
    run_for(round * 20ms);
    for (ServerNode& server : cluster_->get_servers()) server.lose_power();
    for (ServerNode& server : cluster_->get_servers()) server.start();
    run_for(10s);
    EXPECT_GT(read_time(), kExplicitTime) << round;
    require_ok(cluster_->wait_until_healthy());
  }
  EXPECT_GT(get_probe_count("server.unsaved_write_replayed"), 0);
}

TEST_F(ModificationTimeTest, SurvivesAPowerLossDirectlyAfterAnFsyncAndAWrite) {
  const ClientFile file = open_file();
  write_range(file);
  run_for(20ms);
  require_ok(close_file(*file.client, file.handle, TimePoint::max()));
  const Duration synced_time = read_time();
  write_and_lose_power(file);
  EXPECT_GT(read_time(), synced_time);
}

// The log has no known update time, and the wall clocks may differ by 1 s.
TEST_F(ModificationTimeTest, KnownFailurePowerLossHidesAWriteDirectlyAfterAnExplicitTime) {
  const ClientFile file = open_file();
  write_range(file);
  run_for(20ms);
  set_explicit_time(*file.client, file.handle);
  write_and_lose_power(file);
  EXPECT_EQ(read_time(), kExplicitTime);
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

TEST_F(ModificationTimeTest, WriteDirectlyAfterAnFsyncChangesIt) {
  check_options_.reset();
  ClientNode& node = cluster_->add_client();
  const FileHandle file = open_for_writing(node);
  write_data(node, file);
  require_ok(close_file(node, file, node.get_clock().now()));
  const Duration synced_time = read_time();
  write_data(node, file);
  node.kill();
  pause_managers();
  EXPECT_GT(read_time(), synced_time);
}

TEST_F(ModificationTimeTest, WriteDirectlyAfterAnotherNodeHasSetItChangesIt) {
  const ClientFile file = open_file();
  const ClientFile other_file = open_file();
  set_explicit_time(*other_file.client, other_file.handle);
  write_range(file);
  file.client->kill();
  pause_managers();
  EXPECT_GT(read_time(), kExplicitTime);
}

TEST_F(ModificationTimeTest, WriteDirectlyBeforeAnotherNodeSetsItKeepsIt) {
  const ClientFile file = open_file();
  const ClientFile other_file = open_file();
  write_range(file);
  set_explicit_time(*other_file.client, other_file.handle);
  pause_managers();
  EXPECT_EQ(read_time(), kExplicitTime);
}

// A close tells no server of its update.
TEST_F(ModificationTimeTest, KnownFailureWriteDirectlyAfterTheCloseOfAnotherNodeKeepsIt) {
  const ClientFile file = open_file();
  const ClientFile other_file = open_file();
  write_range(other_file);
  require_ok(close_file(*other_file.client, other_file.handle, TimePoint::max()));
  const Duration closed_time = read_time();
  write_range(file, kNeighborRange);
  file.client->kill();
  pause_managers();
  EXPECT_EQ(read_time(), closed_time);
}

TEST_F(ModificationTimeTest, AddedManagersGetTheReports) {
  for (ServerNode& server : cluster_->get_servers()) {
    server.get_options().manager_addresses.resize(1);
    server.restart();
  }
  run_for(10s);
  require_ok(cluster_->wait_until_healthy());
  // A change of the addresses needs a restart of all managers together, which starts a new run.
  const KeyValueDatabase database = get_simulator().get_database();
  require_ok(restart_managers_from(*cluster_, database));
  run_for(10s);
  require_ok(cluster_->wait_until_healthy());
  cluster_->get_managers()[0].kill();
  write_range(open_file());
  run_for(10s);
  EXPECT_GT(read_time(), kExplicitTime);
}

TEST_F(ModificationTimeTest, ResumedBackupReplacesNoLaterTime) {
  const ClientFile file = open_file();
  write_range(file);
  ServerNode& backup = find_member(1);
  HeldMessages& records =
      proxy_->hold_messages({.type = MessageType::kAppend, .destination = &backup});
  const Mutation write = start_write(file);
  wait_until_held(records);
  backup.pause();
  records.release_without_reset();
  ASSERT_EQ(wait_for_result(write), 0);
  set_explicit_time();
  run_for(2s);
  backup.resume();
  run_for(2 * kMaxUpdateDelay);
  EXPECT_EQ(read_time(), kExplicitTime);
}

TEST_F(ModificationTimeTest, ResumedAndKilledBackupReplacesNoLaterTime) {
  ServerNode& backup = resume_backup_with_old_record(/*is_isolated=*/false);
  run_for(100ms);
  backup.kill();
  backup.start();
  run_for(2 * kMaxUpdateDelay);
  EXPECT_EQ(read_time(), kExplicitTime);
}

// After 0.2 ms the record is only in the log, and after 100 ms also in the saved notes.
TEST_F(ModificationTimeTest, ResumedBackupKilledBeforeTheNewMapReplacesNoLaterTime) {
  for (const Duration delay : {200us, 500us, 1000us, 100'000us}) {
    ServerNode& backup = resume_backup_with_old_record(/*is_isolated=*/true);
    run_for(delay);
    backup.kill();
    get_simulator().get_network().heal_all();
    backup.start();
    run_for(2 * kMaxUpdateDelay);
    EXPECT_EQ(read_time(), kExplicitTime) << delay.count();
    run_for(2min);
    require_ok(cluster_->wait_until_healthy());
  }
  EXPECT_GT(get_probe_count("server.restored_write_dropped"), 0);
}

// N801. The new epoch awaits a copy, so the backup cannot rely on another member's report.
TEST_F(ModificationTimeTest, KnownFailureResumedAndKilledBackupReplacesALaterTimeInAShutdown) {
  ServerNode& backup = resume_backup_with_old_record(/*is_isolated=*/true);
  run_for(100ms);
  backup.kill();
  get_simulator().get_network().heal_all();
  find_member(1).kill();
  run_for(5s);
  backup.start();
  run_for(2 * kMaxUpdateDelay);
  EXPECT_GT(read_time(), kExplicitTime);
}

// The backup fails before, during or after the failover, and no report has reached a manager.
TEST_F(ModificationTimeTest, SurvivesAPowerLossOfOneMemberAfterTheOther) {
  for (Duration delay = 100us; delay < 1s; delay += delay / 2) {
    const ClientFile file = open_file();
    set_explicit_time();
    run_for(2s);
    const std::array members = {&find_member(0), &find_member(1)};
    // A report starts with this request.
    HeldMessages& readings =
        proxy_->hold_messages({.type = MessageType::kReadManagerClock}, SIZE_MAX);
    write_range(file);
    file.client->kill();
    members[0]->kill();
    run_for(delay);
    members[1]->lose_power();
    run_for(3s);
    readings.release();
    for (ServerNode* member : members) member->start();
    run_for(10s);
    EXPECT_GT(read_time(), kExplicitTime) << delay.count();
    require_ok(cluster_->wait_until_healthy());
  }
}

TEST_F(ModificationTimeTest, SurvivesTheLossOfTheBackupBeforeItLearnsOfTheFailover) {
  const ClientFile file = open_file();
  set_explicit_time();  // The writer's capability then proves no order.
  run_for(2s);
  const std::array members = {&find_member(0), &find_member(1)};
  HeldMessages& readings =
      proxy_->hold_messages({.type = MessageType::kReadManagerClock}, SIZE_MAX);
  HeldMessages& maps = proxy_->hold_messages(
      {.type = MessageType::kUpdateMap,
       .destination = members[1],
       .predicate = [&](const ObservedMessage& message) {
         return std::ranges::count(message.decode_body<UpdateMapRequest>().delta.groups, group_,
                                   &GroupEntry::id) != 0;
       }});
  write_range(file);
  file.client->kill();
  members[0]->kill();
  wait_until_held(maps);
  members[1]->lose_power();
  run_for(10s);
  readings.release();
  for (ServerNode* member : members) member->start();
  run_for(10s);
  EXPECT_GT(read_time(), kExplicitTime);
}

// The notes of these files fill many sectors, of which an interrupted save writes only some.
TEST_F(ModificationTimeTest, SurvivesAPowerLossDuringASave) {
  check_options_.reset();
  for (ServerNode& server : cluster_->get_servers()) {
    SimulatedDiskOptions& disk = server.get_disk().get_options();
    disk.min_latency = disk.max_latency = 5ms;
    disk.keep_probability = 0.5;
  }
  for (int round = 0; round < 24; ++round) {
    ClientNode& node = cluster_->add_client();
    const auto get_path = [round](size_t index) { return fmt::format("/{}-{}", round, index); };
    std::vector<FileHandle> files;
    while (files.size() < 200) files.push_back(open_for_writing(node, get_path(files.size())));
    for (ManagerNode& manager : cluster_->get_managers()) manager.pause();
    const size_t written_count = files.size() - 16;
    for (const FileHandle& file : std::span(files).last(written_count)) write_data(node, file);
    run_for(1s);
    for (const FileHandle& file : std::span(files).first(16))
      node.start_task(node.get_unrecorded_client().write(file, "data", 0, {}));
    run_for(((round % 4) + 1) * 3ms);
    node.kill();
    for (ServerNode& server : cluster_->get_servers()) server.lose_power();
    for (ServerNode& server : cluster_->get_servers()) server.start();
    for (ManagerNode& manager : cluster_->get_managers()) manager.resume();
    run_for(20s);
    size_t missed_count = 0;
    for (size_t index = 16; index < files.size(); ++index) {
      if (read_time(get_path(index)) == files[index].capability.owner.change_time) ++missed_count;
    }
    EXPECT_EQ(missed_count, 0) << round;
    require_ok(cluster_->wait_until_healthy());
  }
}

TEST_F(ModificationTimeTest, ResumedPrimaryKeepsLaterAttributes) {
  check_options_.reset();
  change_attributes({.mode = 0777});
  ClientNode& node = cluster_->add_client(cluster_->issue_credential(Role::kUser, 1234));
  const FileHandle file = open_for_writing(node);
  write_data(node, file);
  run_for(kMaxUpdateDelay);
  ServerNode& primary = find_member(0);
  HeldMessages& acknowledgements = proxy_->hold_messages(
      {.type = MessageType::kAcknowledge,
       .source = &find_member(1),
       .destination = &primary,
       .predicate = [&](const ObservedMessage& message) {
         return std::ranges::count(message.decode_body<Acknowledge>().versions, group_,
                                   &GroupVersion::group) != 0;
       }});
  const auto result = node.start_task(node.get_unrecorded_client().write(file, "data", 0, {}));
  wait_until_held(acknowledgements);
  run_for(10ms);
  primary.pause();
  acknowledgements.release_without_reset();
  wait_until("the result of the write", [&] { return result->has_value(); });
  require_ok(result->value());
  change_attributes({.mode = 04777, .modification_time = TimeChange{false, kExplicitTime}});
  run_for(2s);
  primary.resume();
  run_for(2 * kMaxUpdateDelay);
  EXPECT_EQ(read_attributes().mode & ALLPERMS, 04777);
  EXPECT_EQ(read_time(), kExplicitTime);
}

TEST_F(ModificationTimeTest, SurvivesTheLossOfThePrimaryBeforeItsCommitNotice) {
  const ClientFile file = open_file();
  ServerNode& primary = find_member(0);
  proxy_->hold_messages({.type = MessageType::kReportWrites, .source = &primary}, SIZE_MAX);
  proxy_->hold_messages({.type = MessageType::kCommit,
                         .source = &primary,
                         .predicate =
                             [&](const ObservedMessage& message) {
                               const auto commit = message.decode_body<Commit>();
                               return commit.group == group_ && commit.version.index != 0;
                             }},
                        SIZE_MAX);
  write_range(file);
  file.client->kill();
  primary.kill();
  run_for(2 * kMaxUpdateDelay);
  EXPECT_GT(read_time(), kExplicitTime);
}

TEST_F(ModificationTimeTest, CloseKeepsTheTimeOfAReportOfItsLastWrite) {
  check_options_.reset();
  for (const Duration delay : {5s, 3600s}) {
    ClientNode& node = cluster_->add_client();
    const FileHandle file = open_for_writing(node);
    write_data(node, file);
    const TimePoint write_time = node.get_clock().now();
    run_for(delay);
    const Duration reported_time = read_time();
    require_ok(close_file(node, file, write_time));
    EXPECT_EQ(read_time(), reported_time);
  }
}

TEST_F(ModificationTimeTest, CloseWithASlowClockReadingReplacesNoLaterTime) {
  ClientNode& node = cluster_->add_client();
  const FileHandle file = open_for_writing(node);
  const TimePoint write_time = node.get_clock().now();
  set_explicit_time();
  const MessageFilter filter{.type = MessageType::kReadManagerClock, .source = &node};
  HeldMessages* readings = &proxy_->hold_messages(filter);
  const auto result = node.start_task(node.get_namespace().mark_modified(
      file.capability, 10s, /*clears_set_id=*/false, write_time));
  // The client repeats a slow reading once.
  for (const bool is_last : {false, true}) {
    wait_until_held(*readings);
    run_for(100ms);
    readings->release();
    if (!is_last) readings = &proxy_->hold_messages(filter);
  }
  wait_until("the result of the close", [&] { return result->has_value(); });
  require_ok(result->value().status());
  EXPECT_EQ(read_time(), kExplicitTime);
}

TEST_F(ModificationTimeTest, SlowCloseReplacesATimeFromBeforeItsLastWrite) {
  const ClientFile file = open_file();
  const ClientFile other_file = open_file();
  set_explicit_time(*other_file.client, other_file.handle);
  write_range(file);
  file.client->get_host().set_extra_latency(20ms);
  require_ok(close_file(*file.client, file.handle, file.client->get_clock().now()));
  EXPECT_GT(read_time(), kExplicitTime);
}

// No server knows the update, and the delayed reports cannot order the write against it. The
// write's distance of 20 ms exceeds the actual drift of the clocks, but not the margin for it.
TEST_F(ModificationTimeTest, LateCloseReplacesATimeFromDirectlyBeforeItsLastWrite) {
  check_options_.reset();
  for (const Duration delay : {0s, 60s}) {
    ClientNode& node = cluster_->add_client();
    const FileHandle file = open_for_writing(node);
    write_data(node, file);
    run_for(100ms);
    set_explicit_time();
    run_for(20ms);
    write_data(node, file);
    const TimePoint write_time = node.get_clock().now();
    pause_managers();
    run_for(delay);
    require_ok(close_file(node, file, write_time));
    EXPECT_GT(read_time(), kExplicitTime);
  }
}

TEST_F(ModificationTimeTest, LateCloseWithASlowClockReplacesNoLaterTime) {
  check_options_.reset();
  ClientNode& node = cluster_->add_client();
  const FileHandle file = open_for_writing(node);
  write_data(node, file);
  const TimePoint write_time = node.get_clock().now();
  run_for(100ms);
  set_explicit_time();
  run_for(900s);
  const Duration clock_error = 900ms;
  require_ok(close_file(node, file, write_time + clock_error));
  EXPECT_EQ(read_time(), kExplicitTime);
}

// A mount marks the writes of all descriptors of a file with the capability of the closed one.
TEST_F(ModificationTimeTest, CloseOfALaterOpenWithoutAWriteKeepsIt) {
  check_options_.reset();
  for (const bool is_explicit : {false, true}) {
    ClientNode& node = cluster_->add_client();
    write_data(node, open_for_writing(node));
    const TimePoint write_time = node.get_clock().now();
    run_for(kMaxUpdateDelay);
    if (is_explicit) set_explicit_time();
    const Duration expected_time = read_time();
    require_ok(close_file(node, open_for_writing(node), write_time));
    EXPECT_EQ(read_time(), expected_time) << is_explicit;
  }
}

TEST_F(ModificationTimeTest, OnlyAnOpenForWritingFailsAResentRename) {
  check_options_.reset();
  ClientNode& node = cluster_->add_client();
  for (const bool is_reopened : {false, true}) {
    const std::string path = is_reopened ? "/reopened" : "/closed";
    const FileHandle file = open_for_writing(node, path);
    const auto entry = get_simulator().run_task(node.get_namespace().look_up({}, {path})).value();
    write_data(node, file);
    run_for(kMaxUpdateDelay);
    write_data(node, file);
    require_ok(close_file(node, file, node.get_clock().now()));
    ASSERT_GT(read_time(path), entry.attributes.modification_time);
    if (is_reopened) open_for_writing(node, path);
    const RenameRequest request{.id = {1, 1, /*is_resend=*/true},
                                .source = {path},
                                .target = {path + ".new"},
                                .expected_source = entry.get_version()};
    auto call = cluster_->add_client().get_namespace().get_channel().call(request, 5s);
    EXPECT_EQ(get_errno(get_simulator().run_task(std::move(call)).status()),
              is_reopened ? ESTALE : 0);
  }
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
