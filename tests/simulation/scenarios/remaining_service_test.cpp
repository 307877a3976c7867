// What keeps working while the cluster cannot repair itself.

#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

class RemainingServiceTest : public LoadScenario {
 protected:
  static constexpr ByteRange kAllGroups{0, 192 * uint64_t{kStripeSize}};

  // Returns a write from before the first of three copies failed.
  Mutation start_read_only_cluster() {
    options_.server_count = options_.manager.replicas = 3;
    start_cluster();
    Mutation write = write_range(open_file(), kAllGroups);
    run_for(1s);
    get_server(0).kill();
    run_for(2s);
    return write;
  }
};

TEST_F(RemainingServiceTest, LastOfThreeCopiesServesReads) {
  const Mutation write = start_read_only_cluster();
  get_server(1).kill();
  EXPECT_TRUE(is_stored(write));
  get_server(0).start();
  get_server(1).start();
  require_ok(cluster_->wait_until_healthy());
  EXPECT_TRUE(are_replicas_equal());
}

TEST_F(RemainingServiceTest, TwoOfThreeCopiesServeReadsWithoutALinkBetweenThem) {
  const Mutation write = start_read_only_cluster();
  get_network().partition(get_server(1).get_host(), get_server(2).get_host());
  EXPECT_TRUE(is_stored(write));
}

TEST_F(RemainingServiceTest, PartitionedReadOnlyPrimaryServesNoOldData) {
  start_read_only_cluster();
  const ClientFile reader = open_file();
  ServerNode& old_primary = find_member(0);
  const ClientFile writer = open_file();
  get_server(0).start();
  cluster_->add_server();
  cluster_->partition_nodes({&old_primary, reader.client});
  wait_for_failover(old_primary);
  write_range(writer);
  EXPECT_EQ(get_errno(read_range(reader, kRange, 5s).status()), ETIMEDOUT);
}

TEST_F(RemainingServiceTest, LeaderThatHasJustLostItsQuorumSealsNoWorkingGroup) {
  start_cluster();
  const ClientFile file = open_file();
  write_range(file, kAllGroups);
  HeldMessages& backfills = proxy_->hold_messages({.type = MessageType::kScan}, SIZE_MAX);
  ASSERT_EQ(set_mode(get_server(0), ServerMode::kDraining), 0);
  run_for(500ms);
  get_simulator().get_database().get_options().is_available = false;
  backfills.release();
  run_for(3s);
  EXPECT_EQ(read_range(file, kAllGroups, 5s).status(), OkStatus());
  EXPECT_EQ(wait_for_result(start_write(file, kAllGroups, 5s)), 0);
}

// N74. The correct result is OkStatus().
TEST_F(RemainingServiceTest, KnownFailureGroupThatIsSealedWhenTheQuorumIsLostWaits) {
  start_cluster();
  const ClientFile file = open_file();
  write_range(file, kAllGroups);
  HeldMessages& prepares = proxy_->hold_messages({.type = MessageType::kPrepare});
  ASSERT_EQ(set_mode(get_server(0), ServerMode::kDraining), 0);
  wait_until_held(prepares);
  get_simulator().get_database().get_options().is_available = false;
  prepares.release();
  EXPECT_EQ(get_errno(read_range(file, kAllGroups, 5s).status()), ETIMEDOUT);
  get_simulator().get_database().get_options().is_available = true;
  EXPECT_EQ(read_range(file, kAllGroups).status(), OkStatus());
}

// K39. The correct result is the write's content.
TEST_F(RemainingServiceTest, KnownFailureLastCopyWithholdsAWriteWhoseCommitNoticeIsLost) {
  options_.server_count = 2;
  start_cluster();
  const ClientFile file = open_file();
  ServerNode& primary = find_member(0);
  proxy_->hold_messages({.type = MessageType::kCommit, .source = &primary}, SIZE_MAX);
  const Mutation write = write_range(file);
  primary.lose_power();
  EXPECT_EQ(get_errno(read_range(file, kRange, 10s).status()), ETIMEDOUT);
  primary.start();
  EXPECT_TRUE(is_stored(write));
}

// K39: the backup is in the same state as above, but the record is on its disk alone.
TEST_F(RemainingServiceTest, LastCopyServesNoWriteThatTheLossOfItsDiskWouldUndo) {
  options_.server_count = 2;
  start_cluster();
  const ClientFile reader = open_file();
  const Mutation acknowledged_write = write_range(reader);
  const ClientFile writer = open_file();
  run_for(2s);
  ServerNode& primary = find_member(0);
  ServerNode& backup = find_member(1);
  const SimulatedDiskOptions initial_options = primary.get_disk().get_options();
  const DiskSnapshot primary_disk = primary.get_disk().take_snapshot();
  primary.get_disk().get_options().min_latency = primary.get_disk().get_options().max_latency = 1h;
  const Mutation write = start_write(writer, kRange, 1s);
  run_for(100ms);
  primary.lose_power();
  primary.get_disk().restore_snapshot(primary_disk);
  primary.get_disk().get_options() = initial_options;
  ASSERT_NE(wait_for_result(write), 0);
  const StatusOr<std::string> first_read = read_range(reader, kRange, 10s);

  backup.kill();
  backup.wipe_disk();
  backup.start();
  primary.start();
  EXPECT_TRUE(is_stored(acknowledged_write));
  if (first_read.ok()) EXPECT_EQ(*first_read, make_content(acknowledged_write.tag, kRange));
}

TEST_F(RemainingServiceTest, ClientLinkToAHostWithSeveralDisksIsRelayedPromptly) {
  options_.server_count = 3;
  options_.topology.disk_count = 4;
  start_cluster();
  const ClientFile file = open_file();
  write_range(file, kAllGroups);
  run_for(2s);
  get_network().partition(file.client->get_host(), get_server(0).get_host());
  const uint64_t initial_bytes = file.client->get_host().get_sent_bytes();
  std::vector<Mutation> writes;
  for (uint64_t offset = 0; offset < kAllGroups.end; offset += kStripeSize) {
    writes.push_back(start_write(file, {offset, offset + 1000}, 1s));
  }
  for (const Mutation& write : writes) ASSERT_EQ(wait_for_result(write), 0);
  // Reservations that cancel each other are repeated at every reply.
  EXPECT_LT(file.client->get_host().get_sent_bytes() - initial_bytes, kMiB);
}

// The parameter is the size of the smallest write that the link drops.
class PacketSizeTest : public RemainingServiceTest, public testing::WithParamInterface<size_t> {};
INSTANTIATE_TEST_SUITE_P(, PacketSizeTest, testing::Values(1400, 8900),
                         testing::PrintToStringParamName());

TEST_P(PacketSizeTest, ClientLinkThatDropsOnlyLargeRepliesIsRelayed) {
  start_cluster();
  const ClientFile file = open_file();
  write_range(file, kAllGroups);
  int dropped_count = 0;
  get_network().set_interceptor([&](const NetworkFlow& flow, std::span<char> bytes) {
    if (bytes.size() >= GetParam() && &flow.get_source() == &get_server(0).get_host() &&
        &flow.get_destination() == &file.client->get_host()) {
      ++dropped_count;
      flow.hold();
    }
  });
  EXPECT_EQ(read_range(file, kAllGroups, 5s).status(), OkStatus());
  EXPECT_GT(dropped_count, 0);
  get_network().set_interceptor(nullptr);
}

}  // namespace
}  // namespace ldfs
