// Disks that fail while no client uses them, and bad blocks in the recovery files.

#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class DiskFailureTest : public Scenario {
 protected:
  // Returns the disk of the primary of `write_`, once it is idle.
  SimulatedDisk& start_idle_cluster() {
    start_cluster();
    write_ = write_range(open_file());
    run_for(1min);
    server_ = &find_member(0);
    return server_->get_disk();
  }

  void expect_failover_within_30_seconds() {
    const auto start_time = get_simulator().now();
    wait_for_failover(*server_);
    EXPECT_LT(get_simulator().now() - start_time, 30s);
    EXPECT_TRUE(is_stored(*write_));
  }

  std::optional<Mutation> write_;
  ServerNode* server_ = nullptr;
};

TEST_F(DiskFailureTest, IdleDeadDiskIsNoticed) {
  start_idle_cluster().get_options().read_error_probability = 1;
  expect_failover_within_30_seconds();
}

TEST_F(DiskFailureTest, ReadThatFindsTheDiskDeadUsesTheOtherCopy) {
  start_idle_cluster().get_options().read_error_probability = 1;
  EXPECT_TRUE(is_stored(*write_));
  EXPECT_GT(get_probe_count("storage.device_probe_failed"), 0);
}

TEST_F(DiskFailureTest, IdleEmptiedDiskIsNoticed) {
  SimulatedDisk& disk = start_idle_cluster();
  while (!disk.get_files().empty()) disk.delete_file(std::string(disk.get_files().begin()->first));
  expect_failover_within_30_seconds();
}

TEST_F(DiskFailureTest, IdleHungDiskIsNoticedAndReturnsByItself) {
  SimulatedDiskOptions& disk = start_idle_cluster().get_options();
  const SimulatedDiskOptions healthy_disk = std::exchange(disk, {.min_latency = 40s});
  expect_failover_within_30_seconds();
  disk = healthy_disk;
  run_for(45s);
  require_ok(cluster_->wait_until_healthy());
  EXPECT_FALSE(server_->get_exit_status());
}

TEST_F(DiskFailureTest, ServerStartsWithBadBlockInEachRecoveryFile) {
  const SimulatedDisk& disk = start_idle_cluster();
  server_->kill();
  for (const auto& [name, image] : disk.get_files()) {
    if (name.find("recovery.") != std::string::npos) image->add_bad_block(0);
  }
  server_->start();
  require_ok(cluster_->wait_until_healthy());
  EXPECT_GT(get_probe_count("storage.unreadable_block"), 0);
  EXPECT_TRUE(is_stored(*write_));
}

}  // namespace
}  // namespace ldfs
