// Failures during an encoding, and encoded files without some of their groups.
#include <gmock/gmock.h>

#include "manager/journal/system_files.h"
#include "simulation/harness/manager_loss.h"
#include "simulation/harness/stored_namespace.h"
#include "simulation/scenarios/encoded_file_scenario.h"

namespace ldfs {
namespace {

enum class Victim : uint8_t { kLeader, kPrimary, kEmptyDisk, kOldDisk, kAllNodes };

struct StepFault : NamedVariant {
  MessageType type{};
  Victim victim = Victim::kLeader;
};

std::vector<StepFault> list_step_faults() {
  using enum MessageType;
  using enum Victim;
  std::vector<StepFault> faults;
  for (const auto& [step, type] : {std::pair{"Fence", kGetEncodingFence},
                                   {"Encode", kEncodeStripes},
                                   {"Commit", kCommitStripes},
                                   {"Release", kReleaseCopies}}) {
    for (const auto& [name, victim] : {std::pair{"Leader", kLeader},
                                       {"Primary", kPrimary},
                                       {"EmptyDisk", kEmptyDisk},
                                       {"OldDisk", kOldDisk},
                                       {"AllNodes", kAllNodes}}) {
      faults.push_back({{std::string(step) + name}, type, victim});
    }
  }
  return faults;
}

class EncodingStepTest : public EncodedFileScenario,
                         public testing::WithParamInterface<StepFault> {};

// The file already has a shadow and newer bytes. The fault follows the step's first reply.
TEST_P(EncodingStepTest, FaultBesideAnOverwriteAndATruncateLosesNothing) {
  write_file();
  std::map<const Node*, DiskSnapshot> old_disks;
  for (const ServerNode& server : cluster_->get_servers())
    old_disks[&server] = server.get_disk().take_snapshot();
  require_ok(wait_for_encoding(start_encoding()));
  apply_write(write_range(writer_, kNeighborRange));
  HeldMessages& held = proxy_->hold_messages({.type = GetParam().type, .is_reply = true});
  const auto result = start_encoding();
  wait_until_held(held);

  ServerNode& server = cluster_->find_server(held.messages.front().flow.get_source().get_name());
  const Victim victim = GetParam().victim;
  std::vector<Node*> nodes{&server};
  if (victim == Victim::kLeader || victim == Victim::kAllNodes)
    nodes = {&cluster_->get_managers().front()};
  for (ServerNode& other : cluster_->get_servers()) {
    if (victim == Victim::kAllNodes) nodes.push_back(&other);
  }
  for (Node* node : nodes) node->lose_power();
  if (victim == Victim::kEmptyDisk) server.wipe_disk();
  if (victim == Victim::kOldDisk) server.get_disk().restore_snapshot(old_disks.at(&server));
  held.release();
  for (Node* node : nodes) node->start();
  apply_write(write_range(writer_));
  truncate_file(kWholeFile.end - kStripeSize);
  EXPECT_THAT(get_errno(wait_for_encoding(result)), testing::AnyOf(0, EBUSY));
  EXPECT_TRUE(has_contents());

  require_ok(cluster_->wait_until_healthy());
  require_ok(wait_for_encoding(start_encoding()));
  require_ok(cluster_->wait_until_healthy());
  EXPECT_EQ(count_copy_bytes(), 0);
  EXPECT_GT(get_probe_count("namespace.shadow_deleted"), 0);
  for (ServerNode* member : {&find_member(0), &find_member(1)}) member->lose_power();
  EXPECT_TRUE(has_contents());
}

LDFS_INSTANTIATE_VARIANTS(EncodingStepTest, testing::ValuesIn(list_step_faults()));

class EncodingFaultTest : public EncodedFileScenario {
 protected:
  // Returns the members of the group of kRange, whose power it cuts.
  std::vector<ServerNode*> stop_group() {
    const std::vector<ServerNode*> members{&find_member(0), &find_member(1)};
    for (ServerNode* member : members) member->lose_power();
    return members;
  }
  void wipe_group() {
    for (ServerNode* member : stop_group()) {
      member->wipe_disk();
      member->start();
    }
    wait_for_group([](const GroupEntry& group) { return group.is_lost; });
  }
  void accept_data_loss() {
    require_ok(cluster_->wait_for_status([this](const ClusterStatus& status) {
      if (status.groups.lost > 0)
        get_simulator().run_task(cluster_->call_manager(AcceptDataLossRequest{})).IgnoreError();
      return status.health == Health::kOk;
    }));
  }
  int try_open_for_writing(Duration timeout) {
    return get_errno(get_simulator().run_task(admin_->open_file({kPath}, timeout)).status());
  }
};

// The reader's routes are from before the cluster's first encoding.
TEST_F(EncodingFaultTest, CleanFileIsReadWithoutItsGroup) {
  write_and_encode_file();
  const std::vector<ServerNode*> members = stop_group();
  const Duration start_time = get_simulator().now();
  EXPECT_TRUE(has_contents(writer_));
  EXPECT_LT(get_simulator().now() - start_time, kTimeout / 4);
  EXPECT_TRUE(has_contents());
  EXPECT_GT(get_probe_count("client.clean_file_read_without_group"), 0);

  // A writer would make the group's bytes unreadable.
  run_for(3s);
  EXPECT_EQ(try_open_for_writing(2s), ETIMEDOUT);
  EXPECT_EQ(get_redundancy(), "4+2");
  for (ServerNode* member : members) member->start();
  apply_write(write_range(writer_));
  EXPECT_TRUE(has_contents());
}

TEST_F(EncodingFaultTest, CleanFileOutlivesTheAcceptedLossOfItsGroup) {
  write_and_encode_file();
  wipe_group();
  EXPECT_TRUE(has_contents());
  accept_data_loss();
  EXPECT_EQ(try_open_for_writing(kTimeout), EIO);
  run_for(10s);
  EXPECT_TRUE(has_contents());
  const ClientFile reader = open_for_reading();
  EXPECT_EQ(
      get_simulator()
          .run_task(reader.client->get_unrecorded_client().seek(reader.handle, 0, SEEK_HOLE, {}))
          .value(),
      kWholeFile.end);
}

enum class SecondDisk : uint8_t { kEmpty, kOld, kDown, kRemoved };

struct OldDiskFault : NamedVariant {
  SecondDisk second_disk = SecondDisk::kEmpty;
  bool loses_managers = false;
};

class OldAndLostDiskTest : public EncodingFaultTest,
                           public testing::WithParamInterface<OldDiskFault> {};

// The old disk is from the group's current epoch, and both descriptors precede the encoding.
TEST_P(OldAndLostDiskTest, CleanFileKeepsItsContents) {
  check_options_->is_eio_allowed = true;
  write_file();
  const ClientFile reader = open_for_reading();
  run_for(2s);
  const Epoch epoch = load_group().epoch;
  const DiskSnapshot old_disk = find_member(0).get_disk().take_snapshot();
  const DiskSnapshot second_old_disk = find_member(1).get_disk().take_snapshot();
  apply_write(write_range(writer_));
  require_ok(wait_for_encoding(start_encoding()));
  ASSERT_EQ(load_group().epoch, epoch);

  const OldDiskFault& fault = GetParam();
  const std::vector<ServerNode*> members = stop_group();
  if (fault.loses_managers) lose_manager_data(*cluster_);
  members[0]->get_disk().restore_snapshot(old_disk);
  members[0]->start();
  members[1]->wipe_disk();
  if (fault.second_disk == SecondDisk::kOld)
    members[1]->get_disk().restore_snapshot(second_old_disk);
  if (fault.loses_managers)
    require_ok(recover_managers(*cluster_, {members[1]->get_name()}).status());
  if (fault.second_disk <= SecondDisk::kOld) members[1]->start();
  if (fault.second_disk == SecondDisk::kRemoved) {
    run_for(5s);
    const SetServerModeRequest request{members[1]->get_name(), ServerMode::kRemoved};
    require_ok(get_simulator().run_task(cluster_->call_manager(request)).status());
  }
  if (fault.second_disk != SecondDisk::kDown)
    wait_for_group([&](const GroupEntry& group) { return group.write_epoch > epoch; });
  run_for(5s);

  EXPECT_TRUE(has_contents(reader));
  EXPECT_TRUE(has_contents());
  EXPECT_NE(try_open_for_writing(2s), 0);
  require_ok(wait_for_encoding(start_encoding()));
  EXPECT_NE(wait_for_result(start_write(writer_, kNeighborRange, 2s)), 0);
  EXPECT_EQ(get_redundancy(), "4+2");
  EXPECT_TRUE(has_contents(writer_));
}

LDFS_INSTANTIATE_VARIANTS(OldAndLostDiskTest,
                          testing::Values(OldDiskFault{{"Empty"}, SecondDisk::kEmpty},
                                          OldDiskFault{{"Old"}, SecondDisk::kOld},
                                          OldDiskFault{{"Down"}, SecondDisk::kDown},
                                          OldDiskFault{{"Removed"}, SecondDisk::kRemoved},
                                          OldDiskFault{
                                              {"EmptyAfterRecovery"}, SecondDisk::kEmpty, true}));

TEST_F(EncodingFaultTest, AllocatedBytesOmitHolesWithoutTheGroup) {
  write_file();
  truncate_file(100);
  truncate_file(kWholeFile.end);
  require_ok(wait_for_encoding(start_encoding()));
  wipe_group();
  const auto get_allocated_bytes = [&] {
    const ClientFile file = open_for_reading();
    uint64_t byte_count = 0;
    require_ok(get_simulator()
                   .run_task(file.client->get_unrecorded_client().get_size(
                       file.handle, {.allocated_bytes = &byte_count}))
                   .status());
    return byte_count;
  };
  EXPECT_EQ(get_allocated_bytes(), 100);
  accept_data_loss();
  run_for(5s);
  EXPECT_EQ(get_allocated_bytes(), 100);
}

TEST_F(EncodingFaultTest, StatusReportsAPartialMirrorUntilItsReplacement) {
  write_and_encode_file();
  const auto has_mirror_problem = [](const ClusterStatus& status) {
    return std::ranges::any_of(status.problems, [](const Problem& problem) {
      return problem.description.find("lacks a whole mirror") != std::string::npos;
    });
  };
  require_ok(cluster_->wait_for_status(std::not_fn(has_mirror_problem)));

  // Each journal file has an even number, and its mirror the next one.
  const Interval<InodeId> first_inodes = get_system_inodes({0, 1});
  HeldMessages& held = proxy_->hold_messages(
      {.type = MessageType::kWrite,
       .predicate =
           [&](const ObservedMessage& message) {
             const InodeId inode = message.decode_body<WriteRequest>().capability.layout.inode;
             return inode >= first_inodes.begin &&
                    (inode - first_inodes.begin) / first_inodes.size() % 2 == 1;
           },
       .includes_journal_writes = true},
      SIZE_MAX);
  require_ok(get_simulator().run_task(admin_->get_namespace().rename_entry({}, {kPath}, {"/new"})));
  require_ok(cluster_->wait_for_status(has_mirror_problem));
  held.release();
  require_ok(cluster_->wait_for_status(std::not_fn(has_mirror_problem)));
}

// Its managers could not restart without two servers.
TEST_F(EncodingFaultTest, ClusterWithOneReplicaRefusesTheEncoding) {
  options_.manager.replicas = 1;
  write_file();
  EXPECT_EQ(get_errno(wait_for_encoding(start_encoding())), EOPNOTSUPP);
  EXPECT_EQ(get_redundancy(), "1 copy");
  EXPECT_TRUE(has_contents());
}

TEST_F(EncodingFaultTest, WrittenFileIsNeverReadFromItsShadowAlone) {
  check_options_->is_eio_allowed = true;
  write_and_encode_file();
  const ClientFile reader = open_for_reading();
  write_range(writer_);
  wipe_group();
  EXPECT_EQ(get_errno(read_range(reader).status()), EIO);
  EXPECT_EQ(get_probe_count("client.clean_file_read_without_group"), 0);
}

TEST_F(EncodingFaultTest, OldCachesOfTheManagersDoNotRestoreTheCleanFlag) {
  write_and_encode_file();
  run_for(20s);
  ManagerNode& manager = cluster_->get_managers().front();
  const MemoryCacheContents old_cache = manager.get_cache_contents();
  apply_write(write_range(open_file()));
  manager.kill();
  manager.get_cache_contents() = old_cache;
  manager.start();
  EXPECT_EQ(get_redundancy(), "2 copies and 4+2");
}

// The request arrives after the next leader has found the shadow unused.
TEST_F(EncodingFaultTest, DelayedReleaseOfADeletedShadowFails) {
  write_file();
  HeldMessages& held = proxy_->hold_messages({.type = MessageType::kReleaseCopies}, SIZE_MAX);
  start_encoding();
  wait_until_held(held);
  run_for(5ms);
  admin_->kill();
  ManagerNode& manager = cluster_->get_managers().front();
  manager.lose_power();
  manager.start();
  wait_for_probe("namespace.shadow_deleted");
  run_for(2s);
  held.release_without_reset();
  run_for(1s);
  EXPECT_GT(get_probe_count("server.encoding_overtaken"), 0);
  EXPECT_EQ(get_probe_count("server.copies_released"), 0);
  EXPECT_TRUE(has_contents());
}

TEST_F(EncodingFaultTest, OldDiskFreesItsCopyAndANewMemberGetsNone) {
  write_file();
  run_for(2s);
  ServerNode& backup = find_member(1);
  const DiskSnapshot old_disk = backup.get_disk().take_snapshot();
  require_ok(wait_for_encoding(start_encoding()));
  backup.kill();
  backup.get_disk().restore_snapshot(old_disk);
  backup.start();
  cluster_->add_server();
  run_for(5s);
  require_ok(cluster_->wait_until_healthy());
  EXPECT_EQ(count_copy_bytes(), 0);
  EXPECT_TRUE(has_contents());
}

TEST_F(EncodingFaultTest, RecoveryOfTheManagersKeepsAFileCleanOrWritten) {
  write_and_encode_file();
  lose_manager_data(*cluster_);
  require_ok(recover_managers(*cluster_).status());
  EXPECT_EQ(get_redundancy(), "4+2");
  apply_write(write_range(writer_));
  lose_manager_data(*cluster_);
  require_ok(recover_managers(*cluster_).status());
  EXPECT_EQ(get_redundancy(), "2 copies and 4+2");
  EXPECT_TRUE(has_contents());
}

TEST_F(EncodingFaultTest, CleanFileWithALostGroupOutlivesARecoveryOfTheManagers) {
  write_and_encode_file();
  wipe_group();
  accept_data_loss();
  lose_manager_data(*cluster_);
  require_ok(recover_managers(*cluster_).status());
  EXPECT_TRUE(has_contents());
}

TEST_F(EncodingFaultTest, CleanFileOutlivesTheLossOfTheManagersAndOfTheJournalsGroup) {
  write_and_encode_file();
  group_ = read_namespace_root(*cluster_).journal_files.back().file.group;
  const std::vector<ServerNode*> members = stop_group();
  lose_manager_data(*cluster_);
  std::set<std::string> lost_servers;
  for (const ServerNode* member : members) lost_servers.insert(member->get_name());
  require_ok(recover_managers(*cluster_, lost_servers).status());
  for (ServerNode* member : members) {
    member->wipe_disk();
    member->start();
  }
  EXPECT_TRUE(has_contents());
  EXPECT_GT(get_probe_count("namespace.mirror_read"), 0);
}

// The caches are from before the writer's open.
TEST_F(EncodingFaultTest, RecoveryWithoutTheJournalTakesNoFileForClean) {
  options_.manager.journal.min_bytes_per_snapshot = kKiB;
  write_and_encode_file();
  const ManagerBackup backup = back_up_managers(*cluster_);
  const uint64_t snapshot_offset = read_namespace_root(*cluster_).snapshot.value().journal_offset;
  while (read_namespace_root(*cluster_).snapshot.value().journal_offset <
         snapshot_offset + (16 * kKiB)) {
    apply_write(write_range(open_file()));
  }
  lose_manager_data(*cluster_);
  require_ok(recover_managers(*cluster_).status());
  lose_namespace_journal(*cluster_, &backup);
  EXPECT_EQ(get_redundancy(), "2 copies and 4+2");
  EXPECT_TRUE(has_contents());
}

TEST_F(EncodingFaultTest, RecoveredNamespaceMayLackTheShadow) {
  write_file();
  run_for(20s);
  const ManagerBackup backup = back_up_managers(*cluster_);
  require_ok(wait_for_encoding(start_encoding()));
  lose_manager_data(*cluster_);
  require_ok(recover_managers(*cluster_).status());
  lose_namespace_journal(*cluster_, &backup);
  run_for(10s);
  ASSERT_EQ(get_redundancy(), "2 copies");
  EXPECT_TRUE(has_contents());
  apply_write(write_range(open_file()));
  require_ok(wait_for_encoding(start_encoding()));
  stop_group();
  EXPECT_TRUE(has_contents());
}

}  // namespace
}  // namespace ldfs
