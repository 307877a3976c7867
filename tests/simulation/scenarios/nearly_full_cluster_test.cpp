// Faults on a cluster that has little room for the extra copies of substitutes and holders.

#include "simulation/scenarios/load_scenario.h"

namespace ldfs {
namespace {

class NearlyFullClusterTest : public LoadScenario {
 protected:
  static constexpr uint64_t kFullSpeed = 4 * kMiB;
  static constexpr uint64_t kCallBytes = 128 * kKiB;

  // The servers have space for about 43 MiB of file data.
  void fill_cluster(uint64_t file_size) {
    options_.server_count = 6;
    options_.topology.shard_count = 1;
    options_.server.store.capacity_bytes = 16 * kMiB;
    options_.server.store.segment_bytes = 64 * kKiB;
    options_.server.store.memory_budget_bytes = 256 * kMiB;
    options_.manager.control.small_gap_bytes = 64 * kKiB;
    start_cluster();
    file_size_ = file_size;
    const ClientFile file = open_file();
    for (uint64_t offset = 0; offset < file_size; offset += kCallBytes)
      write_range(file, {offset, offset + kCallBytes});
    run_for(5s);
  }

  void replace_disk(size_t index) {
    get_server(index).kill();
    get_server(index).wipe_disk();
    get_server(index).start();
  }

  // Each server's link is slow in turn, some servers pause, and one loses its disk.
  void overwrite_amid_faults() {
    constexpr uint64_t kWriterCount = 8;
    const uint64_t part_bytes = file_size_ / kWriterCount;
    const auto set_speed = [&](size_t index, uint64_t speed) {
      get_server(index % options_.server_count).get_host().set_total_rate(speed, 0.5);
    };
    for (size_t index = 0; index < options_.server_count; ++index) set_speed(index, kFullSpeed);
    is_overwriting_ = true;
    std::vector<PendingResult<Status>> writers;
    for (uint64_t offset = 0; offset < file_size_; offset += part_bytes) {
      const ClientFile file = open_file();
      writers.push_back(
          file.client->start_task(overwrite_range(file, {offset, offset + part_bytes})));
    }
    for (size_t round = 0; round < 12; ++round) {
      set_speed(round, kFullSpeed / 6);
      if (round == 5) replace_disk(1);
      ServerNode& paused = get_server((round + 2) % options_.server_count);
      if (round % 3 == 1) paused.pause();
      run_for(2s);
      if (round % 3 == 1) paused.resume();
      run_for(1s);
      set_speed(round, kFullSpeed);
    }
    is_overwriting_ = false;
    for (const PendingResult<Status>& writer : writers) {
      wait_until("a writer", [&] { return writer->has_value(); });
      require_ok(writer->value_or(OkStatus()));
    }
  }

  // For the history check.
  void read_file() {
    const ClientFile file = open_file();
    for (uint64_t offset = 0; offset < file_size_; offset += kCallBytes)
      require_ok(read_range(file, {offset, offset + kCallBytes}).status());
  }

 private:
  Task<Status> overwrite_range(ClientFile file, ByteRange range) {
    for (uint64_t offset = range.begin; is_overwriting_; offset += kCallBytes) {
      if (offset == range.end) offset = range.begin;
      const Status status = co_await file.client->write_range(
          file, {offset, offset + kCallBytes}, cluster_->get_recorder().allocate_tag(), 20s);
      if (status.ok()) continue;
      if (get_errno(status) != ENOSPC && get_errno(status) != ETIMEDOUT) co_return status;
      co_await sleep_for(file.client->get_clock(), 200ms);
    }
    co_return OkStatus();
  }

  uint64_t file_size_ = 0;
  bool is_overwriting_ = false;
};

// N873
TEST_F(NearlyFullClusterTest, CopiesAreRestoredAfterSlowLinksAndALostDisk) {
  fill_cluster(40 * kMiB);
  overwrite_amid_faults();
  require_ok(cluster_->wait_for_status([](const ClusterStatus& status) {
    return status.groups.degraded + status.groups.read_only + status.groups.unavailable == 0;
  }));
  read_file();
}

class SlowLinkCheckpointTest : public NearlyFullClusterTest {
 protected:
  static constexpr uint64_t kRankCount = 16;

  // Replaces the file's contents. Returns the errors of the ranks, with 0 for success.
  std::set<int> write_checkpoint(const std::vector<ClientFile>& files, uint64_t size) {
    std::set<int> errors{wait_for_result(start_truncate(files.front(), 0, kTimeout))};
    std::vector<PendingResult<Status>> ranks;
    for (uint64_t rank = 0; rank < kRankCount; ++rank) {
      const ClientFile& file = files[rank % files.size()];
      ranks.push_back(file.client->start_task(write_rank(file, rank, size)));
    }
    for (const PendingResult<Status>& rank : ranks) {
      while (!rank->has_value()) run_for(100ms);
      errors.insert(get_errno(rank->value_or(OkStatus())));
    }
    return errors;
  }

 private:
  Task<Status> write_rank(ClientFile file, uint64_t rank, uint64_t size) {
    for (uint64_t offset = rank * kCallBytes; offset < size; offset += kRankCount * kCallBytes) {
      LDFS_CO_RETURN_IF_ERROR(co_await file.client->write_range(
          file, {offset, offset + kCallBytes}, cluster_->get_recorder().allocate_tag(), kTimeout));
    }
    co_return OkStatus();
  }
};

// N940. The checkpoint takes 81% of the available space, and succeeds if all links are equal.
TEST_F(SlowLinkCheckpointTest, KnownFailureCheckpointThatFitsGetsEnospc) {
  constexpr uint64_t kLinkRate = 1200 * kKiB;
  fill_cluster(0);
  for (ServerNode& server : cluster_->get_servers())
    server.get_host().set_total_rate(kLinkRate, 0.5);
  get_server(0).get_host().set_total_rate(kLinkRate / 15, 0.5);
  const std::vector<ClientFile> files{open_file(), open_file(), open_file(), open_file()};
  std::set<int> errors;
  for (int count = 0; count < 3 && !errors.contains(ENOSPC); ++count)
    errors = write_checkpoint(files, 36 * kMiB);
  EXPECT_TRUE(errors.contains(ENOSPC));
}

class FillingWriteTest : public LoadScenario {
 protected:
  // Writes from `offset` until each rank has had kMaxErrorCount errors, or has_stalled_write().
  void fill_file(const ClientFile& file, uint64_t offset) {
    std::vector<PendingResult<Status>> ranks;
    ranks.reserve(kRankCount);
    for (uint64_t rank = 0; rank < kRankCount; ++rank)
      ranks.push_back(file.client->start_task(write_rank(file, offset + (rank * kRecordSize))));
    for (const PendingResult<Status>& rank : ranks) {
      while (!rank->has_value()) run_for(100ms);
    }
  }

  // Whether a write has waited for about its whole timeout.
  bool has_stalled_write() const { return longest_write_time_ > kWriteTimeout * 9 / 10; }

 private:
  static constexpr Duration kWriteTimeout = 20s;
  static constexpr uint64_t kRankCount = 8;
  static constexpr uint64_t kRecordSize = 200'000;
  static constexpr int kMaxErrorCount = 10;

  Task<Status> write_rank(ClientFile file, uint64_t offset) {
    const std::string record(kRecordSize, 'x');
    for (int error_count = 0; error_count < kMaxErrorCount && !has_stalled_write();
         offset += kRankCount * kRecordSize) {
      const Duration start_time = get_simulator().now();
      const Status status = co_await file.client->get_unrecorded_client().write(
          file.handle, record, offset, {kWriteTimeout});
      longest_write_time_ = std::max(longest_write_time_, get_simulator().now() - start_time);
      if (!status.ok()) ++error_count;
    }
    co_return OkStatus();
  }

  Duration longest_write_time_{};
};

// N893. Each write should succeed or get ENOSPC within seconds. About one round in five stalls.
TEST_F(FillingWriteTest, KnownFailureWriteWaitsForABlockedBackfill) {
  check_options_.reset();  // The writes are not recorded.
  options_.topology.shard_count = 1;
  options_.server.store.capacity_bytes = 4 * kMiB;
  options_.server.store.segment_bytes = 64 * kKiB;
  options_.server.store.memory_budget_bytes = 256 * kMiB;
  start_cluster();
  ClientNode& client = cluster_->add_client();
  const ClientFile file =
      get_simulator().run_task(client.create_file("/filler", 256 * kKiB, kTimeout)).value();
  for (uint64_t round = 0; round < 100 && !has_stalled_write(); ++round) {
    ASSERT_EQ(wait_for_result(start_truncate(file, 0, kTimeout)), 0);
    run_for(2s);
    fill_file(file, round * 100 * kMiB);
  }
  EXPECT_TRUE(has_stalled_write());
  EXPECT_TRUE(std::ranges::any_of(get_status().problems, [](const Problem& problem) {
    return problem.description.starts_with("the backfill of");
  }));
}

using ExhaustedReserveTest = Scenario;

// N892. Each truncate should succeed or get ENOSPC.
TEST_F(ExhaustedReserveTest, KnownFailureConcurrentTruncatesTimeOut) {
  constexpr uint64_t kFarOffset = 100 * kStripeSize;
  options_.topology.shard_count = 1;
  options_.manager.groups_per_server = 16;
  options_.server.store.capacity_bytes = 4 * kMiB;
  start_cluster();
  ClientNode& client = cluster_->add_client();
  std::vector<ClientFile> files;
  while (files.size() < 500) {
    const std::string path = fmt::format("/sparse-{}", files.size());
    files.push_back(
        get_simulator().run_task(client.create_file(path, kStripeSize, kTimeout)).value());
    write_range(files.back(), {kFarOffset, kFarOffset + 1});
  }
  const ClientFile filler = open_file();
  uint64_t offset = 0;
  while (wait_for_result(start_write(filler, {offset, offset + kStripeSize})) == 0)
    offset += kStripeSize;

  std::vector<Mutation> truncates;
  truncates.reserve(files.size());
  for (const ClientFile& file : files)
    truncates.push_back(start_truncate(file, 2 * kFarOffset, 5s));
  std::set<int> results;
  for (const Mutation& truncate : truncates) results.insert(wait_for_result(truncate));
  EXPECT_TRUE(results.contains(ETIMEDOUT));
}

}  // namespace
}  // namespace ldfs
