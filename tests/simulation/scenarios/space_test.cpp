// Full and unequal servers, and the credit that backups grant.

#include <gmock/gmock.h>

#include "server/recovery/deletion_reserve.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class ClusterSpaceTest : public Scenario {
 protected:
  // Has a stripe in every group.
  static constexpr ByteRange kCheckpointRange{0, 16 * kStripeSize};

  ClusterStatus query_status() {
    return get_simulator().run_task(cluster_->call_manager(GetStatusRequest{})).value();
  }

  static void set_capacity(ServerNode& server, uint64_t capacity_bytes) {
    server.get_options().store.capacity_bytes = capacity_bytes;
    server.restart();
  }

  // Another program takes all free space, and gives it back.
  void fill_file_systems() {
    for (ServerNode& server : cluster_->get_servers())
      server.get_disk().get_options().capacity = server.get_disk().get_used_bytes();
    run_for(2s);
  }
  void free_file_systems() {
    for (ServerNode& server : cluster_->get_servers())
      server.get_disk().get_options().capacity = SimulatedDiskOptions().capacity;
  }

  void kill_server_beside_nearly_full_servers(const std::vector<size_t>& full_indexes) {
    options_.server_count = 6;
    options_.manager.groups_per_server = 16;
    options_.server.store.capacity_bytes = 8 * kMiB;
    options_.server.store.segment_bytes = 16 * kKiB;
    start_cluster();
    const ClientFile file = open_file();
    for (uint64_t offset = 0; offset < 6 * kMiB; offset += kMiB)
      write_range(file, {offset, offset + kMiB});
    for (const size_t index : full_indexes) {
      SimulatedDisk& disk = cluster_->get_servers()[index].get_disk();
      disk.get_options().capacity = disk.get_used_bytes() + (128 * kKiB);
    }
    run_for(8s);
    cluster_->get_servers()[1].kill();
  }

  // Returns ranges of `total_bytes` in the group of kRange.
  std::vector<ByteRange> list_group_stripes(const ClientFile& file, uint64_t total_bytes) const {
    std::vector<ByteRange> ranges;
    for (uint64_t offset = 0; ranges.size() < total_bytes / kStripeSize; offset += kStripeSize) {
      if (locate_group(file.get_layout(), offset) == group_)
        ranges.push_back({offset, offset + kStripeSize});
    }
    return ranges;
  }

  // Appends to `file` until ENOSPC, and returns the acknowledged writes.
  std::vector<Mutation> fill_file(const ClientFile& file, uint64_t record_size = 4'700) {
    std::vector<Mutation> writes;
    for (uint64_t offset = 0;; offset += record_size) {
      const Mutation write = start_write(file, {offset, offset + record_size});
      if (wait_for_result(write) == ENOSPC) return writes;
      require_ok(**write.result);
      writes.push_back(write);
    }
  }

  // Fills the cluster, verifies the data, and writes again straight after a truncate and an unlink.
  void verify_full_cluster() {
    ClientFile file = open_file();
    const std::vector<Mutation> writes = fill_file(file);
    ASSERT_GT(writes.back().range.end, options_.server.store.capacity_bytes / 2);
    for (const Mutation& write : writes) {
      ASSERT_EQ(read_range(file, write.range).value(), make_content(write.tag, write.range));
    }
    ASSERT_EQ(wait_for_result(start_truncate(file, 0, kTimeout)), 0);
    EXPECT_GT(fill_file(file).size(), writes.size() * 3 / 4);

    ClientNode& client = *file.client;
    Simulator& simulator = get_simulator();
    require_ok(simulator.run_task(client.unlink_file(kPath, file.get_layout().inode, kTimeout)));
    file = {};
    const auto next_file = simulator.run_task(client.create_file(kPath, kStripeSize, kTimeout));
    EXPECT_TRUE(is_stored(write_range(next_file.value(), kCheckpointRange)));
  }

  // The member has no space for records that are ordered already.
  // Returns the result of a read of their ranges after the primary's restart.
  Status read_after_member_fills_up(size_t member_index, Duration restart_delay,
                                    bool pauses_manager = false) {
    options_.server_count = 2;
    start_cluster();
    ServerNode& primary = find_member(0);
    SimulatedDisk& disk = find_member(member_index).get_disk();
    const ClientFile file = open_file();
    const Mutation write = write_range(file);
    const std::vector<ByteRange> stripes = list_group_stripes(file, kMiB);
    disk.get_options().capacity = disk.get_used_bytes();
    for (const ByteRange range : std::span(stripes).subspan(1)) start_write(file, range, 1s);
    ManagerNode& manager = cluster_->get_managers().front();
    if (pauses_manager) manager.pause();
    run_for(restart_delay);
    primary.restart();
    if (pauses_manager) manager.resume();
    EXPECT_TRUE(is_stored(write));
    return read_range(open_file(), {0, stripes.back().end}).status();
  }
};

TEST_F(ClusterSpaceTest, FullClusterGivesEnospcAndRecoversAfterDeletion) {
  options_.server.store.capacity_bytes = 4 * kMiB;
  start_cluster();
  verify_full_cluster();
}

// X4. The second user's write should succeed.
TEST_F(ClusterSpaceTest, KnownFailureUserWithoutAQuotaTakesAllSpace) {
  options_.server_count = 2;
  options_.server.store.capacity_bytes = 4 * kMiB;
  start_cluster();
  const auto create_file = [&](uint32_t uid) {
    ClientNode& client = cluster_->add_client(cluster_->issue_credential(Role::kUser, uid));
    return get_simulator()
        .run_task(client.create_file(fmt::format("/{}", uid), kStripeSize, kTimeout))
        .value();
  };
  const ClientFile first_file = create_file(1000);
  const ClientFile second_file = create_file(2000);
  fill_file(first_file, kStripeSize);
  EXPECT_EQ(wait_for_result(start_write(second_file, {0, kMiB})), ENOSPC);
}

TEST_F(ClusterSpaceTest, FullServerWithoutSpareGivesEnospcAndRecoversAfterDeletion) {
  options_.server_count = 2;
  options_.server.store.capacity_bytes = 4 * kMiB;
  start_cluster();
  const ServerNode& small_server = find_member(1);
  for (ServerNode& server : cluster_->get_servers()) {
    if (&server != &small_server) server.get_options().store.capacity_bytes *= 16;
    server.restart();
  }
  require_ok(cluster_->wait_until_healthy());
  verify_full_cluster();
}

TEST_F(ClusterSpaceTest, ConcurrentWritesFillABackupWithoutAnEpochChange) {
  options_.server_count = 2;
  options_.server.store.capacity_bytes = 64 * kMiB;
  start_cluster();
  set_capacity(find_member(1), 4 * kMiB);
  require_ok(cluster_->wait_until_healthy());
  const Epoch epoch = load_group().epoch;
  const ClientFile file = open_file();
  std::vector<Mutation> writes;
  for (const ByteRange range : list_group_stripes(file, 6 * kMiB)) {
    writes.push_back(start_write(file, range));
  }

  std::set<int> results;
  for (const Mutation& write : writes) results.insert(wait_for_result(write));
  EXPECT_EQ(results, (std::set{0, ENOSPC}));
  EXPECT_EQ(load_group().epoch, epoch);
}

// A host without power sends no reset, so the primary keeps the old process's connection.
TEST_F(ClusterSpaceTest, BackupThatRestartsWithSpaceIsNoLongerFull) {
  options_.server_count = 2;
  start_cluster();
  ServerNode& backup = find_member(1);
  SimulatedDisk& disk = backup.get_disk();
  const ClientFile file = open_file();
  // Varies the time of the restart between two periodic keepalives.
  for (Duration delay = 3s; delay < 5s; delay += 200ms) {
    const uint64_t capacity = std::exchange(disk.get_options().capacity, disk.get_used_bytes());
    run_for(delay);
    backup.lose_power();
    disk.get_options().capacity = capacity;
    backup.start();
    require_ok(cluster_->wait_until_healthy());
    ASSERT_EQ(wait_for_result(start_write(file)), 0);
  }
}

TEST_F(ClusterSpaceTest, FullClusterSurvivesPowerLossAndFailover) {
  options_.server.store.capacity_bytes = 4 * kMiB;
  start_cluster();
  const std::vector<Mutation> writes = fill_file(open_file());
  for (Node* node : cluster_->get_nodes()) node->lose_power();
  for (Node* node : cluster_->get_nodes()) node->start();
  require_ok(cluster_->wait_for_status([](const ClusterStatus& status) {
    return status.health != Health::kUnavailable &&
           status.groups.degraded + status.groups.moving == 0;
  }));
  find_member(0).kill();

  const ClientFile file = open_file();
  for (const Mutation& write : writes) {
    ASSERT_EQ(read_range(file, write.range).value(), make_content(write.tag, write.range));
  }
}

TEST_F(ClusterSpaceTest, CreditOfAPausedPrimaryIsRevoked) {
  options_.server.store.capacity_bytes = 8 * kMiB;
  start_cluster();
  const ClientFile file = open_file();
  write_range(file, kCheckpointRange);
  ServerNode& paused = find_member(0);
  paused.pause();
  wait_for_failover(paused);
  fill_file(file);
  const ClusterStatus status = query_status();
  EXPECT_LT(std::ranges::min(status.servers, {}, &ServerStatus::available_bytes).available_bytes,
            kStripeSize);
}

TEST_F(ClusterSpaceTest, CreditOutlivesABrokenConnection) {
  options_.server.store.capacity_bytes = 8 * kMiB;
  start_cluster();
  const ClientFile file = open_file();
  write_range(file, kCheckpointRange);
  const ClientFile filler = open_file();
  const ClusterMap map = cluster_->load_map();
  const std::vector<Member> members = load_group().members;
  ServerNode& primary = find_member(0);
  for (ManagerNode& manager : cluster_->get_managers()) manager.kill();

  // The primary orders records on its credit, but they do not reach the backup.
  primary.pause();
  std::vector<Mutation> writes;
  for (const ByteRange range : list_group_stripes(file, 512 * kKiB))
    writes.push_back(start_write(file, range));
  run_for(50ms);
  proxy_->hold_messages({.type = MessageType::kAppend});
  primary.resume();
  run_for(50ms);
  primary.pause();
  for (const NetworkFlow& flow : primary.get_host().list_flows()) flow.reset();

  // Other groups take all the space that the backup offers.
  for (uint64_t offset = 0;; offset += kStripeSize) {
    const GroupEntry& group = map.get_groups()[locate_group(file.get_layout(), offset)];
    if (std::ranges::count(group.members, members[0]) != 0) continue;
    if (wait_for_result(start_write(filler, {offset, offset + kStripeSize}, 2s)) != 0) break;
  }
  primary.resume();
  for (const Mutation& write : writes) ASSERT_EQ(wait_for_result(write), 0);
}

TEST_F(ClusterSpaceTest, UnequalServersFillUpAsReported) {
  options_.server_count = 5;
  options_.topology.shard_count = 1;  // The smallest server has space for the reserve of only one.
  options_.manager.groups_per_server = 16;
  options_.server.store.segment_bytes = 16 * kKiB;
  start_cluster();
  const std::array<uint64_t, 5> capacities_mib{1, 4, 4, 8, 12};
  for (size_t index = 0; index < capacities_mib.size(); ++index) {
    set_capacity(cluster_->get_servers()[index], capacities_mib[index] * kMiB);
  }
  run_for(5s);
  require_ok(cluster_->wait_until_healthy());
  const uint64_t writable_bytes = query_status().writable_bytes;
  EXPECT_GT(writable_bytes, 13 * kMiB);

  // Large calls, because the padding of small batches is a large part of these small segments.
  const uint64_t written_bytes = fill_file(open_file(), 256 * kKiB).back().range.end;
  EXPECT_GT(written_bytes, writable_bytes * 85 / 100);
  EXPECT_LE(written_bytes, writable_bytes);
  EXPECT_EQ(query_status().health, Health::kDegraded);
}

TEST_F(ClusterSpaceTest, OtherServersTakeOverFromAFullFileSystem) {
  start_cluster();
  const ClientFile file = open_file();
  const Mutation checkpoint = write_range(file, kCheckpointRange);
  SimulatedDisk& disk = find_member(0).get_disk();
  disk.get_options().capacity = disk.get_used_bytes();
  for (uint64_t offset = kMiB; offset < 5 * kMiB; offset += kStripeSize) {
    write_range(file, {offset, offset + kStripeSize});
  }
  EXPECT_EQ(wait_for_result(start_truncate(file, kMiB, 5s)), 0);
  EXPECT_TRUE(is_stored(checkpoint));
}

TEST_F(ClusterSpaceTest, ExhaustedQuotaBlocksNoWriteToANewFile) {
  options_.server_count = 2;
  options_.server.store.segment_bytes = 512 * kKiB;
  start_cluster();
  ClientNode& client = cluster_->add_client();
  std::vector<ClientFile> files;
  while (files.size() < 32) {
    const std::string path = fmt::format("/file-{}", files.size());
    files.push_back(
        get_simulator().run_task(client.create_file(path, kStripeSize, kTimeout)).value());
  }
  write_range(open_file(), kCheckpointRange);
  run_for(2s);  // The stores allocate their spare segments.
  for (ServerNode& server : cluster_->get_servers()) {
    server.get_disk().get_options().capacity = server.get_disk().get_used_bytes();
    server.get_disk().get_options().no_space_error_number = EDQUOT;
  }
  // Each of these writes takes a block of the recovery journals, but fits into the open segments.
  for (const ClientFile& file : files) {
    ASSERT_EQ(wait_for_result(start_write(file, kRange, 10s)), 0);
  }
  EXPECT_GT(get_probe_count("server.recovery_journal_write_failed"), 0);
}

TEST_F(ClusterSpaceTest, RecordsThatThePrimaryCannotStoreBlockNoRead) {
  require_ok(read_after_member_fills_up(0, 30s));
}

TEST_F(ClusterSpaceTest, RecordsThatTheBackupCannotStoreBlockNoRead) {
  require_ok(read_after_member_fills_up(1, 30s));
}

TEST_F(ClusterSpaceTest, RecordsThatOutliveTheirPrimaryBlockNoRead) {
  require_ok(read_after_member_fills_up(1, 100ms, /*pauses_manager=*/true));
}

TEST_F(ClusterSpaceTest, RecordsThatOutliveTheirPrimaryBlockNoReadWithARunningManager) {
  require_ok(read_after_member_fills_up(1, 5ms));
}

// N253
TEST_F(ClusterSpaceTest, TruncateThatTheBackupCannotStoreCausesNoRepeatedEpochChanges) {
  options_.server_count = 2;
  start_cluster();
  const ClientFile file = open_file();
  write_range(file, kCheckpointRange);
  SimulatedDisk& disk = find_member(1).get_disk();
  disk.get_options().capacity = disk.get_used_bytes();
  find_member(1).restart();
  run_for(5s);
  const Epoch epoch = cluster_->load_map().get_groups()[group_].epoch;
  EXPECT_EQ(wait_for_result(start_truncate(file, 0, kTimeout)), ENOSPC);
  EXPECT_LE(cluster_->load_map().get_groups()[group_].epoch, epoch + 1);

  free_file_systems();
  run_for(5s);
  EXPECT_EQ(wait_for_result(start_truncate(file, 0, kTimeout)), 0);
}

TEST_F(ClusterSpaceTest, TransactionThatTheBackupCannotEndCausesNoRepeatedEpochChanges) {
  options_.server_count = 2;
  start_cluster();
  const ClientFile file = open_file();
  write_range(file, kCheckpointRange);
  ServerNode& backup = find_member(1);
  HeldMessages& held = proxy_->hold_messages({.type = MessageType::kConfirmResize});
  start_truncate(file, 0, 1s);
  wait_until_held(held);
  backup.get_disk().get_options().capacity = backup.get_disk().get_used_bytes();
  backup.restart();
  held.release_without_reset();
  start_write(file, kRange, 10s);  // It asks for the outcome.
  run_for(3s);
  const Revision revision = cluster_->load_map().get_revision();
  run_for(3s);
  EXPECT_EQ(cluster_->load_map().get_revision(), revision);

  free_file_systems();
  run_for(5s);
  EXPECT_EQ(wait_for_result(start_truncate(file, 0, kTimeout)), 0);
}

TEST_F(ClusterSpaceTest, TruncateSucceedsIfASpareReplacesAFullBackup) {
  start_cluster();
  const ClientFile file = open_file();
  write_range(file, kCheckpointRange);
  SimulatedDisk& disk = find_member(1).get_disk();
  disk.get_options().capacity = disk.get_used_bytes();
  for (uint64_t size = 100; size != 0; --size) {
    ASSERT_EQ(wait_for_result(start_truncate(file, size, kTimeout)), 0);
    run_for(30ms);
  }
}

// K32: a restarted member that lacks the records cannot prove that it never had them.
TEST_F(ClusterSpaceTest, KnownFailureRecordsThatOutliveTheirFullPrimaryBlockReads) {
  options_.server_count = 2;
  start_cluster();
  ServerNode& primary = find_member(0);
  const ClientFile file = open_file();
  write_range(file, kNeighborRange);
  primary.get_disk().get_options() = {.min_latency = 1s, .max_latency = 1s};
  start_write(file, {0, 1}, 1s);  // Its disk write may survive, and holds up the next one.
  run_for(50ms);
  start_write(file, kRange, 1s);
  run_for(50ms);
  primary.get_disk().get_options() = {};
  set_capacity(primary, 512 * kKiB);
  EXPECT_EQ(get_errno(read_range(file).status()), ETIMEDOUT);
  require_ok(read_range(file, kNeighborRange).status());

  set_capacity(primary, options_.server.store.capacity_bytes);
  require_ok(read_range(file).status());
}

TEST_F(ClusterSpaceTest, BackfillLeavesSpaceForWrites) {
  options_.server_count = 4;
  options_.manager.groups_per_server = 16;
  options_.server.store.capacity_bytes = 8 * kMiB;
  options_.server.store.segment_bytes = 16 * kKiB;
  start_cluster();
  const ClientFile file = open_file();
  for (uint64_t offset = 0; offset < 12 * kMiB; offset += kMiB)
    write_range(file, {offset, offset + kMiB});
  find_member(0).kill();
  run_for(1min);
  EXPECT_GT(get_probe_count("server.backfill_finished"), 0);
  EXPECT_TRUE(is_stored(write_range(file, {12 * kMiB, (12 * kMiB) + (384 * kKiB)})));
}

TEST_F(ClusterSpaceTest, GarbageDoesNotPreventADrain) {
  options_.topology.shard_count = 1;
  options_.server.store.capacity_bytes = 8 * kMiB;
  start_cluster();
  const ClientFile file = open_file();
  constexpr uint64_t kFileSize = 11 * kMiB / 2;
  // A quarter of each segment becomes garbage, which is too little for idle compaction.
  for (uint64_t offset = 0; offset < kFileSize; offset += kStripeSize) {
    write_range(file, {offset, offset + (kStripeSize / 5)});
    write_range(file, {offset, offset + kStripeSize - 200});
  }
  run_for(20s);
  const ServerStatus receiver = query_status().servers[1];
  ASSERT_LT(receiver.live_bytes + receiver.available_bytes,
            kFileSize + (receiver.capacity_bytes / 16));

  const SetServerModeRequest request{query_status().servers[0].name, ServerMode::kDraining};
  require_ok(get_simulator().run_task(cluster_->call_manager(request)).status());
  require_ok(cluster_->wait_for_status([](const ClusterStatus& status) {
    return status.servers[0].member_count + status.servers[0].holder_count == 0;
  }));
}

// K33
TEST_F(ClusterSpaceTest, KnownFailureFullClusterServesNoGroupWhoseCopiesArePartial) {
  options_.manager.backfill_grace_period = 1h;
  start_cluster();
  ServerNode& primary = find_member(0);
  ServerNode& holder = find_member(1);
  const ClientFile file = open_file();
  const std::vector<ByteRange> stripes = list_group_stripes(file, 2 * kStripeSize);
  const Mutation first = write_range(file, stripes[0]);
  holder.kill();
  wait_for_failover(holder);
  const Mutation second = write_range(file, stripes[1]);
  fill_file_systems();
  primary.kill();
  holder.start();
  EXPECT_EQ(get_errno(read_range(file, first.range).status()), ETIMEDOUT);

  free_file_systems();
  EXPECT_TRUE(is_stored(first));
  EXPECT_TRUE(is_stored(second));
}

// K37
TEST_F(ClusterSpaceTest, ReplacedDiskOfAFullClusterBecomesComplete) {
  options_.server_count = 2;
  options_.topology.shard_count = 1;
  start_cluster();
  const ClientFile file = open_file();
  for (uint64_t offset = 0; query_status().writable_bytes > 256 * kKiB; offset += 128 * kKiB) {
    write_range(file, {offset, offset + (128 * kKiB)});
    run_for(100ms);
  }
  ServerNode& server = find_member(1);
  server.kill();
  server.wipe_disk();
  server.start();
  run_for(1min);
  const ClusterStatus status = query_status();
  EXPECT_EQ(status.groups.degraded, 0);
  EXPECT_EQ(status.servers[0].live_bytes, status.servers[1].live_bytes);
}

// N248
TEST_F(ClusterSpaceTest, CopiesOfADeadServerAreRestoredBesideANearlyFullTarget) {
  options_.topology.shard_count = 1;
  kill_server_beside_nearly_full_servers({0});
  run_for(90s);
  const ClusterStatus status = query_status();
  ASSERT_GT(status.writable_bytes, 6 * kMiB);
  EXPECT_EQ(status.groups.degraded, 0);
}

TEST_F(ClusterSpaceTest, CopiesOfADeadServerAreRestoredBesideNearlyFullShards) {
  options_.topology.shard_count = 2;
  options_.manager.replicas = 3;
  kill_server_beside_nearly_full_servers({0, 2});
  run_for(90s);
  const ClusterStatus status = query_status();
  EXPECT_EQ(status.groups.degraded, 0);
  run_for(30s);
  EXPECT_EQ(query_status().map_revision, status.map_revision);
}

// N292
TEST_F(ClusterSpaceTest, HolderBecomesASpareAgainAfterATruncateFreesSpace) {
  options_.server_count = 6;
  options_.rack_count = 2;
  options_.topology.shard_count = 1;
  options_.manager.groups_per_server = 16;
  options_.server.store.segment_bytes = 16 * kKiB;
  start_cluster();
  for (size_t index = 0; index < options_.server_count; ++index)
    set_capacity(cluster_->get_servers()[index], (4 * kMiB) << (index / 2));
  run_for(5s);
  require_ok(cluster_->wait_until_healthy());
  const ClientFile file = open_file();
  for (uint64_t offset = 0; offset < 14 * kMiB; offset += kMiB)
    write_range(file, {offset, offset + kMiB});
  cluster_->get_servers()[4].kill();
  run_for(90s);
  ASSERT_GT(query_status().groups.degraded, 0);
  ASSERT_EQ(wait_for_result(start_truncate(file, 9 * kMiB, kTimeout)), 0);
  run_for(60s);
  const ClusterStatus status = query_status();
  EXPECT_EQ(status.groups.degraded, 0);
  run_for(30s);
  EXPECT_EQ(query_status().map_revision, status.map_revision);
}

// N271
TEST_F(ClusterSpaceTest, CopiesOfADeadServerAreRestoredOnTheLargerServerOfItsRack) {
  options_.server_count = 6;
  options_.rack_count = 2;
  options_.topology.shard_count = 1;
  options_.manager.groups_per_server = 16;
  options_.server.store.segment_bytes = 16 * kKiB;
  start_cluster();
  for (size_t index = 0; index < options_.server_count; ++index)
    set_capacity(cluster_->get_servers()[index], (4 * kMiB) << (index / 2));
  run_for(5s);
  require_ok(cluster_->wait_until_healthy());
  const ClientFile file = open_file();
  for (uint64_t offset = 0; offset < 12 * kMiB; offset += kMiB)
    write_range(file, {offset, offset + kMiB});
  cluster_->get_servers()[2].kill();
  run_for(90s);
  const ClusterStatus status = query_status();
  EXPECT_EQ(status.groups.degraded, 0);
  run_for(30s);
  EXPECT_EQ(query_status().map_revision, status.map_revision);
}

// K38
TEST_F(ClusterSpaceTest, KnownFailureTruncateFailsOnFullFileSystems) {
  options_.server_count = 2;
  start_cluster();
  write_range(open_file(), {0, 4 * kMiB});
  fill_file_systems();
  for (ServerNode& server : cluster_->get_servers()) server.restart();
  run_for(5s);
  EXPECT_EQ(wait_for_result(start_truncate(open_file(), 0, kTimeout)), ENOSPC);
}

// K38: a server deletes only the inodes that it has recorded.
TEST(DeletionReserveTest, KnownFailureFullFileSystemTakesOnlySomeDeletions) {
  Simulator simulator(1);
  SimulatedProcess& process = simulator.add_process("server");
  SimulatedDisk& disk = process.get_disk(0);
  RecoveryJournal journal(process.get_clock(), disk);
  DeletionReserve reserve(process.get_clock(), disk, journal);
  ASSERT_TRUE(simulator.run_task(reserve.load_file()).ok());
  InodeSet inodes;
  for (InodeId inode = 2; inode < 5000; inode += 2) inodes.insert({inode, inode + 1});

  const uint64_t capacity = std::exchange(disk.get_options().capacity, disk.get_used_bytes());
  EXPECT_EQ(simulator.run_task(reserve.record_deletions(inodes)).intervals.size(), 2044);
  disk.get_options().capacity = capacity;
  simulator.run_for(2s);
  EXPECT_EQ(simulator.run_task(reserve.record_deletions(inodes)), inodes);
}

// K36. The reclamation starts before the disks slow down, and on a few schedules the write then
// times out on those disks instead. So the sequence is repeated.
TEST_F(ClusterSpaceTest, KnownFailureSlowReclamationGivesEnospc) {
  options_.server_count = 2;
  options_.server.store.capacity_bytes = 4 * kMiB;
  start_cluster();
  const ClientFile file = open_file();
  const auto initial_options = cluster_->get_servers().front().get_disk().get_options();
  int result = ETIMEDOUT;
  for (int round = 0; round < 5 && result == ETIMEDOUT; ++round) {
    if (round > 0) {
      for (ServerNode& server : cluster_->get_servers()) {
        server.get_disk().get_options() = initial_options;
      }
      run_for(10s);
      require_ok(cluster_->wait_until_healthy());
    }
    fill_file(file);
    ASSERT_EQ(wait_for_result(start_truncate(file, 0, kTimeout)), 0);
    for (ServerNode& server : cluster_->get_servers()) {
      server.get_disk().get_options() = {.min_latency = 5s, .max_latency = 5s};
    }
    result = wait_for_result(start_write(file, kCheckpointRange, 8s));
  }
  EXPECT_EQ(result, ENOSPC);
  EXPECT_GT(get_probe_count("server.reclamation_too_slow"), 0);
}

}  // namespace
}  // namespace ldfs
