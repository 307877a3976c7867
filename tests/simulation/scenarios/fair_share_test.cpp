// Two jobs that both saturate the servers' links.

#include "simulation/harness/list_calls.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

class FairShareTest : public Scenario {
 protected:
  static constexpr uint32_t kRecordSize = 4'700;

  struct Job {
    std::string name;
    int client_count = 0;
    int rank_count = 0;
    size_t list_length = 0;
    uint64_t record_count = 0;
  };

  FairShareTest() {
    options_.server_count = 4;
    options_.topology = {.loop_count = 1, .shard_count = 1};
    options_.server.store.capacity_bytes = 128 * kMiB;
    options_.server.store.segment_bytes = kMiB;
    options_.server.min_grant_window_bytes = 52 * kKiB;
    options_.server.min_replication_window_bytes = 26 * kKiB;
    options_.manager.groups_per_server = 16;
  }

  // Returns the first job's fraction of the records.
  double measure_share(Job first, Job second) {
    start_cluster();
    for (const ServerNode& server : cluster_->get_servers())
      server.get_host().set_receive_rate(2 * kMiB);
    std::vector<PendingResult<Status>> results;
    for (Job* job : {&first, &second}) {
      std::vector<ClientFile> files;
      while (std::ssize(files) < job->client_count) {
        files.push_back(open_file());
        files.back().handle.capability.job_name = job->name;
      }
      for (int rank = 0; rank < job->rank_count; ++rank) {
        const ClientFile& file = files[rank % files.size()];
        results.push_back(file.client->start_task(write_records(file, *job)));
      }
    }
    run_for(3s);
    first.record_count = second.record_count = 0;
    run_for(8s);
    const auto total_count = static_cast<double>(first.record_count + second.record_count);
    const double share = static_cast<double>(first.record_count) / total_count;
    is_stopping_ = true;
    for (const PendingResult<Status>& result : results) {
      wait_until("a rank", [&] { return result->has_value(); });
      require_ok(result->value_or(OkStatus()));
    }
    EXPECT_GT(total_count * kRecordSize, 0.8 * 8 * 4 * kMiB);
    return share;
  }

 private:
  Task<Status> write_records(ClientFile file, Job& job) {
    while (!is_stopping_) {
      std::vector<ByteRange> ranges;
      while (ranges.size() < job.list_length) {
        const uint64_t offset = stripe_count_++ * kStripeSize;
        ranges.push_back({offset, offset + kRecordSize});
      }
      LDFS_CO_RETURN_IF_ERROR(
          co_await write_list(cluster_->get_recorder(), file, std::move(ranges), kTimeout));
      job.record_count += job.list_length;
    }
    co_return OkStatus();
  }

  uint64_t stripe_count_ = 0;
  bool is_stopping_ = false;
};

TEST_F(FairShareTest, JobWithManySingleRecordsInFlightIsHeldToItsShare) {
  EXPECT_NEAR(measure_share({"single", 16, 512, 1}, {"lists", 8, 16, 32}), 0.5, 0.1);
}

TEST_F(FairShareTest, JobWithOneClientGetsItsShare) {
  EXPECT_NEAR(measure_share({"narrow", 1, 16, 32}, {"wide", 32, 32, 32}), 0.5, 0.1);
}

}  // namespace
}  // namespace ldfs
