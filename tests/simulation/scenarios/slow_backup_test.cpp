// Deep lists on a cluster in which one server's network is slow. All times are virtual.
#include "simulation/harness/list_calls.h"
#include "simulation/scenarios/scenario.h"

namespace ldfs {
namespace {

constexpr uint64_t kRankCount = 32;
constexpr uint64_t kListLength = 160;
constexpr uint64_t kRecordSize = 8 * kKiB;

class SlowBackupTest : public Scenario {
 protected:
  SlowBackupTest() {
    options_.server_count = 8;
    options_.server.store = {.capacity_bytes = kGiB, .segment_bytes = 4 * kMiB};
    options_.server.min_grant_window_bytes = 256 * kKiB;
    options_.server.min_replication_window_bytes = 16 * kKiB;
    options_.manager.groups_per_server = 16;
    // The slow server is never saturated, so it keeps its roles.
    options_.manager.control.min_queue_length = 1e9;
    start_cluster();
  }

  PendingResult<Status> start_list(uint64_t rank) {
    const ClientFile file = open_file();
    std::vector<ByteRange> ranges;
    for (uint64_t record = rank; record < kRankCount * kListLength; record += kRankCount) {
      ranges.push_back({record * kRecordSize, (record + 1) * kRecordSize});
    }
    return file.client->start_task(
        write_list(cluster_->get_recorder(), file, std::move(ranges), kTimeout));
  }
};

TEST_F(SlowBackupTest, ListsWaitAtThePrimariesAndAnotherJobPassesThem) {
  constexpr uint64_t kFileSize = kRankCount * kListLength * kRecordSize;
  const ClientFile other_job = open_file();
  cluster_->get_servers().front().get_host().set_receive_rate(4 * kMiB);
  const Duration start_time = get_simulator().now();
  std::vector<PendingResult<Status>> lists;
  while (lists.size() < kRankCount) lists.push_back(start_list(lists.size()));
  const auto is_running = [](const PendingResult<Status>& list) { return !list->has_value(); };
  Duration max_small_write_time{};
  for (uint64_t offset = kFileSize; std::ranges::any_of(lists, is_running); offset += kStripeSize) {
    const Duration write_time = get_simulator().now();
    write_range(other_job, {offset, offset + 100});
    max_small_write_time = std::max(max_small_write_time, get_simulator().now() - write_time);
  }
  for (const PendingResult<Status>& list : lists) require_ok(list->value_or(OkStatus()));
  // The slow server needs 2.5 s for its 10 MiB.
  const Duration total_time = get_simulator().now() - start_time;
  ASSERT_GT(total_time, 2s);
  EXPECT_LT(total_time, 3500ms);
  // The smallest windows queue 250 ms in its network, which a write to that primary passes twice.
  // Without the ReplicationWindow a write takes over 1.5 s.
  EXPECT_LT(max_small_write_time, 800ms);
  EXPECT_GT(get_probe_count("server.bulk_write_queued"), 0);
  require_ok(read_range(other_job, {0, kFileSize}).status());
}

}  // namespace
}  // namespace ldfs
