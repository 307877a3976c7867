// What keeps working without managers, servers or space.

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class AvailabilityTest : public RouteScenario {
 protected:
  // Has a stripe in every group.
  static constexpr ByteRange kCheckpointRange{0, 16 * kStripeSize};

  // Appends to `file` until ENOSPC, and returns the acknowledged writes.
  std::vector<Mutation> fill_file(const ClientFile& file) {
    constexpr uint64_t kRecordSize = 4'700;
    std::vector<Mutation> writes;
    for (uint64_t offset = 0;; offset += kRecordSize) {
      const Mutation write = start_write(file, {offset, offset + kRecordSize});
      if (wait_for_result(write) == ENOSPC) return writes;
      require_ok(**write.result);
      writes.push_back(write);
    }
  }

  // Fills the cluster, verifies the data, and writes again straight after a truncate and an unlink.
  void verify_full_cluster() {
    const ClientFile file = open_file();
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
    const auto next_file = simulator.run_task(client.create_file(kPath, kStripeSize, kTimeout));
    EXPECT_TRUE(is_stored(write_range(next_file.value(), kCheckpointRange)));
  }
};
LDFS_INSTANTIATE_ROUTES(AvailabilityTest);

TEST_P(AvailabilityTest, OpenFilesWorkWithAllManagersDown) {
  options_.manager_count = 3;
  start_cluster();
  const ClientFile writer = open_file();
  const ClientFile reader = open_file();
  for (ManagerNode& manager : cluster_->get_managers()) manager.lose_power();
  run_for(20min);
  for (const NetworkFlow& flow : writer.client->get_host().list_flows()) flow.reset();

  const Mutation write = write_range(writer, kCheckpointRange);
  EXPECT_EQ(read_range(reader, write.range).value(), make_content(write.tag, write.range));
  EXPECT_EQ(wait_for_result(start_truncate(writer, 47, kTimeout)), 0);
  EXPECT_EQ(get_simulator().run_task(reader.client->get_size(reader, kTimeout)).value(), 47);
}

TEST_P(AvailabilityTest, RestoreWorksAndRedundancyReturnsWithOneServerGone) {
  options_.server_count = 4;
  start_cluster();
  const Mutation checkpoint = write_range(open_file(), kCheckpointRange);
  ServerNode& backup = find_member(1);
  find_member(0).lose_power();
  EXPECT_TRUE(is_stored(checkpoint));

  require_ok(cluster_->wait_for_status(
      [](const ClusterStatus& status) { return status.health == Health::kOk; }));
  backup.lose_power();
  EXPECT_TRUE(is_stored(checkpoint));
}

TEST_P(AvailabilityTest, RestoreWorksWithoutSpareAndAfterLossOfTheSurvivor) {
  options_.server_count = 2;
  start_cluster();
  ServerNode& absent = find_member(0);
  ServerNode& remaining_member = find_member(1);
  const ClientFile file = open_file();
  const Mutation checkpoint = write_range(file, kCheckpointRange);
  run_for(10ms);
  absent.lose_power();
  EXPECT_TRUE(is_stored(checkpoint));
  EXPECT_FALSE(load_group().is_writable());
  EXPECT_EQ(wait_for_result(start_write(file, kRange, 5s)), ETIMEDOUT);

  remaining_member.kill();
  remaining_member.get_disk().wipe();
  remaining_member.start();
  run_for(5s);
  absent.start();
  EXPECT_TRUE(is_stored(checkpoint));
  EXPECT_TRUE(is_stored(write_range(file)));
}

TEST_P(AvailabilityTest, FullClusterGivesEnospcAndRecoversAfterDeletion) {
  options_.server.store.capacity_bytes = 4 * kMiB;
  start_cluster();
  verify_full_cluster();
}

TEST_P(AvailabilityTest, FullServerGivesEnospcAndRecoversAfterDeletion) {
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

TEST_P(AvailabilityTest, RecordsThatAwaitTheirPayloadKeepTheirSpace) {
  options_.server.store.capacity_bytes = 64 * kMiB;
  start_cluster();
  ServerNode& backup = find_member(1);
  backup.get_options().store.capacity_bytes = 4 * kMiB;
  backup.restart();
  require_ok(cluster_->wait_until_healthy());
  const Epoch epoch = load_group().epoch;
  const ClientFile file = open_file();
  proxy_->hold_messages({.type = MessageType::kStagePayload}, SIZE_MAX);
  std::vector<Mutation> writes;
  for (uint64_t offset = 0; writes.size() < 6 * kMiB / kStripeSize; offset += kStripeSize) {
    if (locate_group(file.get_layout(), offset) != group_) continue;
    writes.push_back(start_write(file, {offset, offset + kStripeSize}));
  }

  std::set<int> results;
  for (const Mutation& write : writes) results.insert(wait_for_result(write));
  EXPECT_EQ(results, (std::set{0, ENOSPC}));
  EXPECT_EQ(load_group().epoch, epoch);
}

// A host without power sends no reset, so the primary keeps the old process's connection.
TEST_P(AvailabilityTest, BackupThatRestartsWithSpaceIsNoLongerFull) {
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

TEST_P(AvailabilityTest, FullClusterSurvivesPowerLossAndFailover) {
  options_.server.store.capacity_bytes = 4 * kMiB;
  start_cluster();
  const std::vector<Mutation> writes = fill_file(open_file());
  for (Node* node : cluster_->get_nodes()) node->lose_power();
  for (Node* node : cluster_->get_nodes()) node->start();
  require_ok(cluster_->wait_until_healthy());
  find_member(0).kill();

  const ClientFile file = open_file();
  for (const Mutation& write : writes) {
    ASSERT_EQ(read_range(file, write.range).value(), make_content(write.tag, write.range));
  }
}

}  // namespace
}  // namespace ldfs
