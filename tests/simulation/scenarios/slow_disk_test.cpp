// Epoch changes while every disk is slower than the managers' request timeout.

#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

class SlowDiskTest : public LoadScenario {
 protected:
  void set_disk_latency(Duration latency) {
    for (const ServerNode& server : cluster_->get_servers()) {
      SimulatedDiskOptions& options = server.get_disk().get_options();
      options.min_latency = options.max_latency = latency;
    }
  }

  // Starts a write every 250 ms for two minutes, and kills a server meanwhile.
  int count_failed_writes(Duration disk_latency) {
    start_cluster();
    const ClientFile file = open_file();
    write_range(file, {0, 64 * uint64_t{kStripeSize}});
    set_disk_latency(disk_latency);
    std::vector<Mutation> writes;
    for (uint64_t stripe = 64; stripe < 544; ++stripe) {
      if (stripe == 128) get_server(0).kill();
      const uint64_t offset = stripe * kStripeSize;
      writes.push_back(start_write(file, {offset, offset + 1000}));
      run_for(250ms);
    }
    eviction_count_under_load_ = get_counters().eviction_count;
    int failed_count = 0;
    for (const Mutation& write : writes) failed_count += wait_for_result(write) == 0 ? 0 : 1;
    set_disk_latency(1ms);
    return failed_count;
  }

  uint64_t eviction_count_under_load_ = 0;
};

TEST_F(SlowDiskTest, SealedGroupsBecomeWritableAfterAFailover) {
  options_.manager.control.is_enabled = false;  // No disk is evicted for being slow.
  EXPECT_EQ(count_failed_writes(6s), 0);
}

TEST_F(SlowDiskTest, NoServerIsEvictedWhileAllHaveQueues) {
  count_failed_writes(10s);
  EXPECT_EQ(eviction_count_under_load_, 0);
}

// N196. The correct count is 0.
TEST_F(SlowDiskTest, KnownFailureWritesTimeOutDuringAFailover) {
  EXPECT_GT(count_failed_writes(10s), 0);
}

}  // namespace
}  // namespace ldfs
