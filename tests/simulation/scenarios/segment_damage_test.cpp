#include <gmock/gmock.h>

#include "simulation/scenarios/scenario.h"
#include "transport/channel.h"

namespace ldfs {
namespace {

enum class Damage : uint8_t { kDeleted, kTruncated, kFlippedBit, kBadBlock };

struct SegmentDamage : NamedVariant {
  Damage damage{};
  size_t member_index = 0;
  bool is_in_last_batch = false;
};

std::vector<SegmentDamage> list_segment_damages() {
  std::vector<SegmentDamage> variants;
  for (const auto& [damage, name] :
       {std::pair(Damage::kDeleted, "Deleted"), std::pair(Damage::kTruncated, "Truncated"),
        std::pair(Damage::kFlippedBit, "FlippedBit"), std::pair(Damage::kBadBlock, "BadBlock")}) {
    for (const size_t member_index : {0, 1}) {
      const std::string prefix = std::string(name) + (member_index == 0 ? "OnPrimary" : "OnBackup");
      variants.push_back({{prefix}, damage, member_index, false});
      variants.push_back({{prefix + "InLastBatch"}, damage, member_index, true});
    }
  }
  return variants;
}

// Returns whether some file of `disk` contains `payload`.
bool damage_payload(SimulatedDisk& disk, std::string_view payload, Damage damage) {
  for (const auto& [name, image] : SimulatedDisk::Directory(disk.get_files())) {
    const size_t offset = image->read(0, image->get_size()).view().find(payload);
    if (offset == std::string_view::npos) continue;
    switch (damage) {
      case Damage::kDeleted:
        disk.delete_file(name);
        break;
      case Damage::kTruncated:
        image->truncate(offset + payload.size() / 2);
        break;
      case Damage::kFlippedBit:
        image->flip_bit(offset + payload.size() / 2);
        break;
      case Damage::kBadBlock:
        image->add_bad_block(offset + payload.size() / 2);
        break;
    }
    return true;
  }
  return false;
}

using SegmentDamageTest = VariantScenario<SegmentDamage>;
LDFS_INSTANTIATE_VARIANTS(SegmentDamageTest, testing::ValuesIn(list_segment_damages()));

TEST_P(SegmentDamageTest, R12_DamagedSegmentIsRepaired) {
  options_.server_count = 2;
  start_cluster();
  ServerNode& damaged = find_member(variant_.member_index);
  ServerNode& intact = find_member(1 - variant_.member_index);
  const ClientFile file = open_file();
  const Mutation v = write_range(file, kRange);
  if (!variant_.is_in_last_batch) {
    write_range(file, kNeighborRange);
    run_for(5 * options_.server.store.snapshot_interval);
  }
  damaged.kill();
  intact.kill();
  ASSERT_TRUE(damage_payload(damaged.get_disk(), make_content(v.tag, v.range), variant_.damage));
  damaged.start();
  intact.start();
  EXPECT_TRUE(is_stored(v));

  require_ok(cluster_->wait_until_healthy());
  require_ok(cluster_->scrub_servers().status());
  EXPECT_TRUE(are_replicas_equal());
  intact.kill();
  EXPECT_TRUE(is_stored(v));
}

using ScrubTest = Scenario;

TEST_F(ScrubTest, RepairThatCannotBeStoredIsNotCounted) {
  options_.server_count = 2;
  start_cluster();
  ServerNode& damaged = find_member(1);
  ServerNode& intact = find_member(0);
  const ClientFile file = open_file();
  const Mutation write = write_range(file, kRange);
  write_range(file, {kStripeSize, kStripeSize + kMiB});
  run_for(5 * options_.server.store.snapshot_interval);
  damaged.kill();
  ASSERT_TRUE(damage_payload(damaged.get_disk(), make_content(write.tag, write.range),
                             Damage::kFlippedBit));
  // The stored data exceeds this capacity, so Store::install() fails with ENOSPC.
  damaged.get_options().store.capacity_bytes = kMiB;
  damaged.start();

  const Status status = cluster_->scrub_servers().status();
  EXPECT_EQ(get_errno(status), ENOSPC);
  EXPECT_THAT(get_message(status), testing::HasSubstr("cannot store a repaired extent"));
  EXPECT_EQ(get_probe_count("server.extent_repaired"), 0);
  EXPECT_TRUE(is_stored(write));

  damaged.get_options().store.capacity_bytes = options_.server.store.capacity_bytes;
  damaged.restart();
  require_ok(cluster_->wait_until_healthy());
  require_ok(cluster_->scrub_servers().status());
  EXPECT_EQ(get_probe_count("server.extent_repaired"), 1);
  EXPECT_TRUE(are_replicas_equal());
  intact.kill();
  EXPECT_TRUE(is_stored(write));
}

class ScrubOfDamagedBackupTest : public Scenario {
 protected:
  // Damages the backup's copy of kRange, which stays unnoticed until a scrub.
  void start_with_damage() {
    options_.manager.backfill_grace_period = 1h;
    start_cluster();
    primary_ = &find_member(0);
    backup_ = &find_member(1);
    file_ = open_file();
    payload_ = make_content(write_range(*file_).tag, kRange);
    run_for(5 * options_.server.store.snapshot_interval);
    damage_copy(*backup_);
  }

  // Compaction may have left the payload in several files.
  void damage_copy(ServerNode& server) const {
    size_t file_count = 0;
    while (damage_payload(server.get_disk(), payload_, Damage::kFlippedBit)) ++file_count;
    ASSERT_GT(file_count, 0);
  }

  void make_backup_a_holder() {
    get_network().partition(backup_->get_host(), cluster_->get_managers().front().get_host());
    wait_for_failover(*backup_);
  }

  ScrubReply scrub_servers() {
    const StatusOr<ScrubReply> total = cluster_->scrub_servers();
    require_ok(total.status());
    return *total;
  }

  ServerNode* primary_ = nullptr;
  ServerNode* backup_ = nullptr;
  std::optional<ClientFile> file_;
  std::string payload_;
};

TEST_F(ScrubOfDamagedBackupTest, OverwrittenBytesOfAHolderAreNoLoss) {
  start_with_damage();
  make_backup_a_holder();
  const Mutation overwrite = write_range(*file_, {kRange.begin + 100, kRange.end - 100});
  const ScrubReply total = scrub_servers();
  EXPECT_EQ(total.unrecoverable_bytes, 0);
  EXPECT_EQ(total.repaired_bytes, 200);
  EXPECT_TRUE(is_stored(overwrite));
}

TEST_F(ScrubOfDamagedBackupTest, TruncatedBytesOfAHolderAreNoLoss) {
  start_with_damage();
  make_backup_a_holder();
  ASSERT_EQ(wait_for_result(start_truncate(*file_, kRange.begin + 100, kTimeout)), 0);
  const ScrubReply total = scrub_servers();
  EXPECT_EQ(total.unrecoverable_bytes, 0);
  EXPECT_EQ(total.repaired_bytes, 100);
}

TEST_F(ScrubOfDamagedBackupTest, BytesWithAPendingOverwriteAreNoLoss) {
  start_with_damage();
  const HeldMessages& commits =
      proxy_->hold_messages({.type = MessageType::kCommit, .destination = backup_});
  write_range(*file_);
  wait_until_held(commits);
  EXPECT_EQ(scrub_servers().unrecoverable_bytes, 0);
}

TEST_F(ScrubOfDamagedBackupTest, ResetConnectionToTheValidCopyIsNoLoss) {
  start_with_damage();
  proxy_->add_observer({.type = MessageType::kFetchRange},
                       [this, is_first = true](const ObservedMessage& message) mutable {
                         if (!std::exchange(is_first, false)) return;
                         message.flow.hold();
                         get_simulator().get_events().schedule(
                             1ms, [flow = message.flow] { flow.reset(); });
                       });
  const ScrubReply total = scrub_servers();
  EXPECT_EQ(total.unrecoverable_bytes, 0);
  EXPECT_EQ(total.repaired_bytes, kRange.size());
}

TEST_F(ScrubOfDamagedBackupTest, BytesThatAreDamagedOnAllServersAreALoss) {
  start_with_damage();
  damage_copy(*primary_);
  EXPECT_EQ(scrub_servers().unrecoverable_bytes, 2 * kRange.size());
}

TEST_F(ScrubOfDamagedBackupTest, DamageThatABackfillCopiesDuringTheScrubIsALoss) {
  start_with_damage();
  make_backup_a_holder();
  HeldMessages& scans =
      proxy_->hold_messages({.type = MessageType::kScan, .destination = backup_}, SIZE_MAX);
  const Epoch epoch = load_group().write_epoch;
  primary_->kill();
  primary_->wipe_disk();
  primary_->start();
  wait_for_group([&](const GroupEntry& group) { return group.write_epoch > epoch; });
  run_for(200ms);
  get_simulator().get_events().schedule(200ms, [&] { scans.release(); });

  Channel channel(cluster_->add_client().get_process().get_runtime(),
                  get_node_address(find_member(0).get_name()),
                  cluster_->issue_credential(Role::kAdmin, 0),
                  Destination::make(load_group().members[0].server));
  const auto reply = get_simulator().run_task(channel.call(ScrubRequest{group_}, kTimeout));
  require_ok(reply.status());
  EXPECT_TRUE(reply->is_complete_member);
  EXPECT_EQ(reply->unrecoverable_bytes, kRange.size());
}

// The variant's name is a part of the names of the files.
using HolderDamageTest = VariantScenario<NamedVariant>;
LDFS_INSTANTIATE_VARIANTS(HolderDamageTest,
                          testing::ValuesIn(std::vector<NamedVariant>{{"identity"},
                                                                      {"checkpoint"},
                                                                      {"index"},
                                                                      {"log"},
                                                                      {"data"},
                                                                      {"spare"},
                                                                      {"journal"},
                                                                      {"history"},
                                                                      {"reserve"}}));

TEST_P(HolderDamageTest, DiskLossAfterScrubLosesNothing) {
  options_.manager.backfill_grace_period = 1h;
  start_cluster();
  ServerNode& primary = find_member(0);
  ServerNode& holder = find_member(1);
  const Mutation write = write_range(open_file(), {0, 16 * kStripeSize});
  if (variant_.name == "data") {  // A backfill writes these.
    holder.kill();
    holder.wipe_disk();
    holder.start();
    run_for(1s);
    require_ok(cluster_->wait_until_healthy());
  }
  get_network().partition(holder.get_host(), cluster_->get_managers().front().get_host());
  wait_for_failover(holder);
  run_for(5 * options_.server.store.snapshot_interval);
  ASSERT_EQ(load_group().holders.size(), 1);

  size_t file_count = 0;
  for (const auto& [name, image] : holder.get_disk().get_files()) {
    if (name.find(variant_.name) == std::string::npos) continue;
    ++file_count;
    // A disk fails if no snapshot file has its magic number.
    for (uint64_t offset = 8; offset < image->get_size(); offset += 64) image->flip_bit(offset);
  }
  ASSERT_GT(file_count, 0);
  require_ok(cluster_->scrub_servers().status());
  EXPECT_TRUE(are_replicas_equal());

  for (Node* node : cluster_->get_nodes()) node->lose_power();
  get_network().heal_all();
  primary.wipe_disk();
  for (Node* node : cluster_->get_nodes()) node->start();
  EXPECT_TRUE(is_stored(write));
}

// N235: each server has more shards than groups.
class EmptyShardTest : public Scenario {
 protected:
  EmptyShardTest() {
    options_.server_count = 2;
    options_.manager.groups_per_server = 1;
    options_.topology.shard_count = 4;
  }

  void verify_repair(absl::FunctionRef<void()> run_scrub) {
    start_cluster();
    ServerNode& damaged = find_member(0);
    ServerNode& intact = find_member(1);
    const Mutation write = write_range(open_file());
    run_for(10s);
    for (const auto& [name, image] : damaged.get_disk().get_files()) {
      if (name.find("checkpoint") == std::string::npos && !name.ends_with("history")) continue;
      for (uint64_t offset = 8; offset < image->get_size(); offset += 64) image->flip_bit(offset);
    }
    run_scrub();
    for (Node* node : cluster_->get_nodes()) node->lose_power();
    intact.wipe_disk();
    for (Node* node : cluster_->get_nodes()) node->start();
    EXPECT_TRUE(is_stored(write));
  }
};

TEST_F(EmptyShardTest, DiskLossAfterScrubLosesNothing) {
  options_.server.scrub_interval = 24h;
  verify_repair([&] { require_ok(cluster_->scrub_servers().status()); });
}

TEST_F(EmptyShardTest, DiskLossAfterPeriodicScrubLosesNothing) {
  options_.server.scrub_interval = 10s;
  verify_repair([&] { run_for(12s); });
}

class SlowSectorTest : public Scenario {
 protected:
  // The primary's copy of the result is in a block whose reads fail after `latency`.
  Mutation write_to_bad_block(Duration latency) {
    start_cluster();
    Mutation write = write_range(open_file());
    run_for(10s);
    SimulatedDisk& disk = find_member(0).get_disk();
    disk.get_options().bad_block_latency = latency;
    for (const auto& [name, image] : disk.get_files()) {
      const size_t offset =
          image->read(0, image->get_size()).view().find(make_content(write.tag, kRange));
      if (offset != std::string_view::npos) image->add_bad_block(offset);
    }
    return write;
  }

  Mutation write_and_unload_index() {
    options_.server_count = 2;
    start_cluster();
    Mutation write = write_range(open_file());
    run_for(10s);
    for (ServerNode& server : cluster_->get_servers()) server.restart();
    run_for(10s);
    return write;
  }

  // In each shard, the files of the first and the second copies alternate.
  static void add_bad_index_blocks(SimulatedDisk& disk, bool has_intact_copy) {
    size_t file_count = 0;
    for (const auto& [name, image] : disk.get_files()) {
      if (!name.ends_with(".index") || (file_count++ % 2 == 1 && has_intact_copy)) continue;
      for (uint64_t offset = 0; offset < image->get_size(); offset += 4 * kKiB)
        image->add_bad_block(offset);
    }
  }
};

TEST_F(SlowSectorTest, SlowErrorsFailNoReadAndAreRepaired) {
  const Mutation write = write_to_bad_block(30s);
  EXPECT_TRUE(is_stored(write));
  run_for(3min);
  EXPECT_EQ(get_probe_count("server.extent_repaired"), 1);
  require_ok(read_range(open_file(), kRange, 1s).status());
}

TEST_F(SlowSectorTest, HungReadSurvivesAnOverwriteOfAPart) {
  write_to_bad_block(24h);
  const ClientFile writer = open_file();
  HeldMessages& fetch = proxy_->hold_messages({.type = MessageType::kFetchRange});
  const ClientFile reader = open_file();
  const auto read = reader.client->start_task(reader.client->read_range(reader, kRange, kTimeout));
  wait_until_held(fetch);
  fetch.reset_senders();
  write_range(writer, {kRange.begin + 100, kRange.end - 100});
  wait_until("the read", [&] { return read->has_value(); });
  require_ok((*read)->status());  // The check of the history verifies its bytes.
}

// A shard has 64 read slots, and 192 more for stalled reads.
TEST_F(SlowSectorTest, RepeatedReadsOfAHungBlockDelayNoIntactData) {
  options_.topology.shard_count = 1;
  const Mutation write = write_to_bad_block(24h);
  const ClientFile file = open_file();
  for (int count = 0; count < 300; ++count) require_ok(read_range(file, write.range).status());
  write_range(file, kNeighborRange);
  EXPECT_EQ(read_range(file, kNeighborRange, 1s).status(), OkStatus());
}

TEST_F(SlowSectorTest, ConcurrentReadsOfAHungBlockFreeTheirSlots) {
  options_.topology.shard_count = 1;
  write_to_bad_block(24h);
  const ClientFile file = open_file();
  std::vector<PendingResult<StatusOr<std::string>>> reads;
  for (uint64_t index = 0; index < 100; ++index) {
    const ByteRange range{kRange.begin, kRange.end - index};
    reads.push_back(file.client->start_task(file.client->read_range(file, range, 10s)));
    run_for(5ms);
  }
  write_range(file, kNeighborRange);
  EXPECT_EQ(read_range(file, kNeighborRange, 10s).status(), OkStatus());
  for (const auto& read : reads) {
    wait_until("the read", [&] { return read->has_value(); });
    EXPECT_EQ((*read)->status(), OkStatus());
  }
}

// N176: the background repair waits for the hung read.
TEST_F(SlowSectorTest, KnownFailureHungBlockIsNotRepaired) {
  EXPECT_TRUE(is_stored(write_to_bad_block(24h)));
  run_for(3min);
  EXPECT_GT(get_probe_count("server.read_from_peers"), 0);
  EXPECT_EQ(get_probe_count("server.extent_repaired"), 0);
}

TEST_F(SlowSectorTest, HungCopyOfAnIndexPageFailsNoRead) {
  write_and_unload_index();
  SimulatedDisk& disk = find_member(0).get_disk();
  disk.get_options().bad_block_latency = 24h;
  add_bad_index_blocks(disk, /*has_intact_copy=*/true);
  EXPECT_EQ(read_range(open_file(), kRange, 10s).status(), OkStatus());
  EXPECT_GT(get_probe_count("storage.stalled_blob_copy_bypassed"), 0);
}

// N176: only the payload is fetched from the peers.
TEST_F(SlowSectorTest, KnownFailureReadWaitsForTwoSlowCopiesOfAnIndexPage) {
  const Mutation write = write_and_unload_index();
  SimulatedDisk& disk = find_member(0).get_disk();
  disk.get_options().bad_block_latency = 30s;
  add_bad_index_blocks(disk, /*has_intact_copy=*/false);
  EXPECT_EQ(get_errno(read_range(open_file(), kRange, 10s).status()), ETIMEDOUT);

  disk.get_options().bad_block_latency = 0s;
  EXPECT_TRUE(is_stored(write));
}

TEST_F(SlowSectorTest, LongQueueCausesNoPeerReads) {
  options_.server_count = 2;
  options_.topology.shard_count = 1;
  options_.server.store.segment_bytes = 128 * kKiB;  // Bounds the time of one disk read.
  start_cluster();
  constexpr ByteRange kFileRange{0, 4 * kMiB};
  const ClientFile file = open_file();
  write_range(file, kFileRange);
  run_for(10s);
  for (ServerNode& server : cluster_->get_servers())
    server.get_disk().get_options().bytes_per_second = 256 * kKiB;
  const HeldMessages& fetches = proxy_->hold_messages({.type = MessageType::kFetchRange});
  const auto read = file.client->start_task(file.client->read_range(file, kFileRange, kTimeout));
  run_for(6s);
  ASSERT_FALSE(read->has_value());
  wait_until("the read", [&] { return read->has_value(); });
  require_ok((*read)->status());
  EXPECT_EQ(fetches.messages.size(), 0);
}

// N211: the peer is equally slow, so the correct count of fetches is 0.
TEST_F(SlowSectorTest, KnownFailureSlowDiskDuplicatesItsOldestRead) {
  options_.server_count = 2;
  start_cluster();
  const ClientFile file = open_file();
  write_range(file);
  run_for(10s);
  for (ServerNode& server : cluster_->get_servers()) {
    SimulatedDiskOptions& options = server.get_disk().get_options();
    options.min_latency = options.max_latency = 4s;
  }
  const HeldMessages& fetches = proxy_->hold_messages({.type = MessageType::kFetchRange});
  require_ok(read_range(file, kRange).status());
  EXPECT_GT(fetches.messages.size(), 0);
}

TEST_F(SlowSectorTest, SlowReadOfTheOnlyCopySucceeds) {
  options_.server_count = 1;
  options_.manager.replicas = 1;
  start_cluster();
  const Mutation write = write_range(open_file());
  run_for(10s);
  SimulatedDiskOptions& options = find_member(0).get_disk().get_options();
  options.min_latency = options.max_latency = 8s;
  EXPECT_TRUE(is_stored(write));
}

}  // namespace
}  // namespace ldfs
