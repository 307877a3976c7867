#include <gtest/gtest.h>

#include "activity/activity_summary.h"
#include "activity/activity_table.h"

namespace ldfs {
namespace {

class ActivityTest : public testing::Test {
 protected:
  static constexpr InodeId kInode = 7;

  // The other server is the backup.
  void add_write(ServerId primary, uint64_t session, InodeId inode = kInode, uint64_t size = kMiB) {
    const std::string name = "node-" + std::to_string(session) + ":1";
    const Duration latency = std::ranges::max(disk_latencies_);
    ActivityTable& table = tables_.at(primary);
    table.add_backup_latency(inode, 1 - primary, disk_latencies_.at(1 - primary), now_);
    table.add_request({inode, session, 1000, name, true, size, now_ - latency}, now_);
  }

  ActivitySummary get_summary() {
    return summarize_activity(
        {{0, 0s, tables_[0].list_bursts(now_)}, {1, 0s, tables_[1].list_bursts(now_)}});
  }

  TimePoint now_{1h};
  std::array<ActivityTable, 2> tables_;
  std::array<Duration, 2> disk_latencies_{1ms, 20ms};
};

TEST_F(ActivityTest, NamesSlowClientAndServerDuringAndAfterCheckpoint) {
  for (int step = 0; step < 100; ++step) {
    now_ += 100ms;
    if (step % 4 == 0) add_write(0, 2);
    add_write(step % 2, 1);
  }
  ActivitySummary summary = get_summary();
  EXPECT_NEAR(summary.client_nodes["node-1"].writes.byte_count, 10 * kMiB, kMiB);
  EXPECT_NEAR(summary.users["1000"].writes.request_count, 12.5, 1);
  ASSERT_EQ(summary.checkpoints.size(), 1U);
  EXPECT_TRUE(summary.checkpoints[0].is_running);
  EXPECT_EQ(summary.checkpoints[0].slowest_client, "node-2:1");
  EXPECT_EQ(summary.checkpoints[0].slowest_server, 1U);

  now_ += 100ms;
  add_write(0, 2);
  now_ += 15min;
  add_write(1, 1);
  summary = get_summary();
  EXPECT_FALSE(summary.client_nodes.contains("node-2"));
  ASSERT_EQ(summary.checkpoints.size(), 2U);
  const CheckpointSummary& ended = summary.checkpoints[1];
  EXPECT_FALSE(ended.is_running);
  EXPECT_EQ(ended.writes.totals.byte_count, 126 * kMiB);
  EXPECT_EQ(ended.writes.end_time - ended.writes.start_time, 10020ms);
  EXPECT_EQ(ended.slowest_client, "node-2:1");
  EXPECT_EQ(ended.slowest_server, 1U);
}

TEST_F(ActivityTest, StorageIsBoundedAndKeepsTotalsAndLargeCheckpoints) {
  constexpr uint64_t kCount = 100'000;
  add_write(0, 1, kInode, kGiB);
  for (const bool has_many_files : {false, true}) {
    now_ += 1min;
    for (uint64_t index = 1; index <= kCount; ++index) {
      add_write(0, index, 100 + (has_many_files ? index : 0), 1);
    }
    size_t row_count = 0;
    for (const Burst& burst : tables_[0].list_bursts(now_)) row_count += burst.clients.size();
    EXPECT_LE(row_count, 3 + ActivityTable::kMaxFileCount + ActivityTable::kMaxClientCount);
    ActivitySummary summary = get_summary();
    EXPECT_LE(summary.files.size(), ActivityTable::kMaxFileCount + 1);
    EXPECT_FLOAT_EQ(summary.servers[0].writes.request_count, kCount / 2.0);
  }
  now_ += 1min;
  EXPECT_EQ(tables_[0].list_bursts(now_).size(), ActivityTable::kMaxEndedBurstCount);
  EXPECT_EQ(get_summary().checkpoints.at(0).inode, kInode);
}

}  // namespace
}  // namespace ldfs
