// Servers that join a full cluster, where every group takes them as spares.

#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

class FullClusterGrowthTest : public LoadScenario {
 protected:
  static constexpr uint64_t kCapacityBytes = 8 * kMiB;

  void fill_cluster(uint32_t server_count, uint32_t replicas, uint32_t shard_count = 1) {
    options_.server_count = server_count;
    options_.manager.replicas = replicas;
    options_.topology.shard_count = shard_count;
    options_.server.store.capacity_bytes = kCapacityBytes;
    options_.server.store.segment_bytes = 64 * kKiB;
    // A group takes many pages, as on real disks.
    options_.server.min_backfill_page_bytes = options_.server.copy_page_bytes = 32 * kKiB;
    start_cluster();
    write_until_full();
  }

  void write_until_full() {
    const ClientFile file = open_file();
    int error_number = 0;
    while (error_number == 0) error_number = append_stripe(file);
    EXPECT_EQ(error_number, ENOSPC);
  }

  void add_servers(uint32_t added_count) {
    for (uint32_t index = 0; index < added_count; ++index) {
      cluster_->add_server();
      run_for(1s);
    }
    run_for(options_.manager.rebalance_delay);
  }

  // The moves end, and half of the added space is writable.
  void verify_growth(uint32_t added_count) {
    add_servers(added_count);
    require_ok(cluster_->wait_until_healthy());
    const ClientFile file = open_file();
    const uint64_t final_size =
        file_size_ + (added_count * kCapacityBytes / options_.manager.replicas / 2);
    while (file_size_ < final_size) ASSERT_EQ(append_stripe(file), 0);
  }

 private:
  int append_stripe(const ClientFile& file) {
    const int error_number =
        wait_for_result(start_write(file, {file_size_, file_size_ + kStripeSize}));
    if (error_number == 0) file_size_ += kStripeSize;
    return error_number;
  }

  uint64_t file_size_ = 0;
};

// N226: the new servers must not start to copy every group.
TEST_F(FullClusterGrowthTest, MovesEndIfUsageFallsBelow80Percent) {
  fill_cluster(/*server_count=*/3, /*replicas=*/2);
  verify_growth(2);
}

// N226: a spare for a full target must not defer the backfill of the new target.
TEST_F(FullClusterGrowthTest, MovesEndWithThreeReplicas) {
  fill_cluster(/*server_count=*/4, /*replicas=*/3);
  verify_growth(2);
}

// K37: the servers' shares reach the last 1/16 of their capacity.
TEST_F(FullClusterGrowthTest, MovesEndIfTheClusterStaysNearlyFull) {
  fill_cluster(/*server_count=*/8, /*replicas=*/2, /*shard_count=*/2);
  add_servers(1);
  run_for(20s);
  EXPECT_EQ(get_status().groups.moving, 0);
}

// K37: some servers' shares do not fit, or leave them full. On about one schedule in 5 no move
// waits, so the sequence is repeated.
TEST_F(FullClusterGrowthTest, KnownFailureMovesWaitIfTheClusterStaysNearlyFull) {
  fill_cluster(/*server_count=*/14, /*replicas=*/2, /*shard_count=*/2);
  add_servers(1);
  run_for(20s);
  for (int round = 0; round < 2 && get_status().groups.moving == 0; ++round) {
    write_until_full();
    add_servers(1);
    run_for(20s);
  }
  EXPECT_GT(get_status().groups.moving, 0);

  ASSERT_EQ(wait_for_result(start_truncate(open_file(), 0, kTimeout)), 0);
  require_ok(cluster_->wait_until_healthy());
}

}  // namespace
}  // namespace ldfs
