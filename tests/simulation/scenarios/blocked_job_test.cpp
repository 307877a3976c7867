// A job whose lists make no progress, beside another job.

#include "simulation/harness/list_calls.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class BlockedJobTest : public Scenario {
 protected:
  static constexpr uint64_t kListLength = 32;

  BlockedJobTest() {
    options_.server_count = 2;
    options_.server.store.capacity_bytes = 256 * kMiB;
    options_.server.min_grant_window_bytes = 64 * kKiB;
    options_.server.min_replication_window_bytes = 4 * kKiB;
  }

  static std::vector<ByteRange> list_stripes(uint64_t rank) {
    std::vector<ByteRange> ranges;
    for (uint64_t index = rank * kListLength; index < (rank + 1) * kListLength; ++index) {
      ranges.push_back({index * kStripeSize, (index + 1) * kStripeSize});
    }
    return ranges;
  }

  Task<Status> write_stripes(const ClientFile& file, uint64_t rank, Duration timeout) {
    return write_list(cluster_->get_recorder(), file, list_stripes(rank), timeout);
  }

  // Its ranks start at 1.
  std::vector<ClientFile> start_job(size_t rank_count) {
    std::vector<ClientFile> files(rank_count);
    std::ranges::generate(files, [this] { return open_file(); });
    for (size_t index = 0; index < rank_count; ++index) {
      files[index].client->start_task(write_stripes(files[index], index + 1, kTimeout));
    }
    return files;
  }
};

TEST_F(BlockedJobTest, CheckpointPassesAStoppedJob) {
  start_cluster();
  const ClientFile file = open_file();
  const std::vector<ClientFile> stopped_job = start_job(600);
  run_for(20ms);
  for (const ClientFile& rank : stopped_job) rank.client->pause();
  EXPECT_EQ(get_simulator().run_task(write_stripes(file, 0, 3s)), OkStatus());
}

TEST_F(BlockedJobTest, RestorePassesWritesThatWaitForAServer) {
  start_cluster();
  const ClientFile file = open_file();
  require_ok(get_simulator().run_task(write_stripes(file, 0, kTimeout)));
  run_for(1s);
  cluster_->get_servers().back().kill();
  run_for(1s);
  start_job(48);
  // The reader's own client waits too, as a mount would.
  file.client->start_task(write_stripes(file, 100, kTimeout));
  run_for(5s);
  EXPECT_EQ(get_simulator().run_task(read_list(file, list_stripes(0), 3s)), OkStatus());
}

}  // namespace
}  // namespace ldfs
