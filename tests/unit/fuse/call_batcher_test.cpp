#include "fuse/call_batcher.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "simulator/simulator.h"

namespace ldfs {
namespace {

constexpr uint64_t kRecordSize = 47'008;
constexpr uint64_t kStride = 1000 * kRecordSize;
constexpr Duration kLatency = 10ms;
constexpr Duration kTimeout = 2s;

class CallBatcherTest : public testing::Test {
 protected:
  struct Rank {
    uint64_t offset = 0;
    uint64_t stride = kStride;
    Duration start_delay{};
    Duration idle_time{};  // After each call.
    Duration latency = kLatency;
    std::optional<Duration> first_latency;
    size_t call_count = 10;
    size_t range_count = 2;
    Capability capability{.layout = {.inode = 7, .stripe_size = kMiB, .group_count = 1024}};
    // For each call.
    std::vector<size_t> batch_sizes;
    std::vector<Duration> wait_times;
  };

  // Adds ranks with adjacent records, each of which starts a millisecond after the previous one.
  void add_ranks(size_t count) {
    for (size_t index = 0; index < count; ++index)
      ranks_.push_back({.offset = index * kRecordSize, .start_delay = index * 1ms});
  }

  Task<> run_rank(Rank& rank, CallBatcher::Stream& stream) {
    co_await sleep_for(clock_, rank.start_delay);
    for (size_t index = 0; index < rank.call_count; ++index) {
      {
        const uint64_t offset = rank.offset + (index * rank.stride);
        const std::array ranges = {IoRange{offset, record_},
                                   IoRange{offset + (kStride / 2), record_}};
        const TimePoint arrival_time = clock_.now();
        CallBatcher::Call call(batcher_, stream, rank.capability, /*is_write=*/true,
                               std::span(ranges).first(rank.range_count));
        std::shared_ptr<Batch> batch;
        if (call.should_wait()) batch = co_await call.wait_for_batch();
        rank.batch_sizes.push_back(batch ? batch->transfer_count : 1);
        rank.wait_times.push_back(clock_.now() - arrival_time);
        co_await sleep_for(clock_,
                           index == 0 ? rank.first_latency.value_or(rank.latency) : rank.latency);
      }
      co_await sleep_for(clock_, rank.idle_time);
    }
  }

  void run_ranks() {
    std::deque<CallBatcher::Stream> streams;
    TaskGroup tasks;
    for (Rank& rank : ranks_) tasks.spawn(run_rank(rank, streams.emplace_back()));
    simulator_.run_for(100s);
    ASSERT_TRUE(tasks.empty());
  }

  void expect_no_wait() const {
    for (const Rank& rank : ranks_) EXPECT_EQ(std::ranges::max(rank.wait_times), 0s);
  }

  Simulator simulator_{1};
  Clock& clock_ = simulator_.add_process("mount").get_clock();
  CallBatcher batcher_{clock_, kTimeout};
  std::string record_ = std::string(kRecordSize, 'x');
  std::vector<Rank> ranks_;
};

TEST_F(CallBatcherTest, ListsStartTogetherFromTheSecond) {
  add_ranks(8);
  run_ranks();
  for (const Rank& rank : ranks_)
    EXPECT_EQ(rank.batch_sizes, (std::vector<size_t>{1, 8, 8, 8, 8, 8, 8, 8, 8, 8}));
}

TEST_F(CallBatcherTest, SingleRangesStartTogetherOnceTheLatencyHasGrown) {
  add_ranks(8);
  for (Rank& rank : ranks_) rank.range_count = 1;
  ranks_[0].first_latency = kLatency / 4;
  run_ranks();
  for (const Rank& rank : ranks_) EXPECT_EQ(rank.batch_sizes.back(), 8);
}

TEST_F(CallBatcherTest, SingleRangesDoNotWaitOnSlowDisksWithoutQueues) {
  add_ranks(8);
  for (Rank& rank : ranks_) rank.range_count = 1;
  run_ranks();
  expect_no_wait();
}

TEST_F(CallBatcherTest, CohortEndsAtTheSizeOfOneRequest) {
  add_ranks(14);
  run_ranks();
  EXPECT_EQ(ranks_.front().batch_sizes.back(), 11);
  EXPECT_EQ(ranks_.back().batch_sizes.back(), 3);
}

TEST_F(CallBatcherTest, LateRankCatchesUpWithoutWaiting) {
  add_ranks(2);
  ranks_[1].start_delay = 5 * kLatency;
  for (Rank& rank : ranks_) rank.call_count = 20;
  run_ranks();
  EXPECT_EQ(std::ranges::max(ranks_[0].wait_times), 3 * kLatency);
  EXPECT_EQ(ranks_[1].wait_times[3], 0s);
  EXPECT_EQ(ranks_[1].batch_sizes.back(), 2);
}

TEST_F(CallBatcherTest, RankThatStopsDelaysOneCall) {
  add_ranks(3);
  ranks_[2].call_count = 5;
  run_ranks();
  EXPECT_EQ(ranks_[0].wait_times[5], kLatency / 4 + 20ms);
  EXPECT_EQ(ranks_[0].wait_times[6], 0s);
  EXPECT_EQ(ranks_[0].batch_sizes.back(), 2);
}

TEST_F(CallBatcherTest, RankWhoseCallHangsIsNotAwaited) {
  add_ranks(2);
  ranks_[1].latency = 5s;
  run_ranks();
  EXPECT_GT(ranks_[0].wait_times[1], 0s);
  EXPECT_EQ(ranks_[0].wait_times[2], 0s);
}

TEST_F(CallBatcherTest, WaitLeavesMostOfTheTimeout) {
  add_ranks(2);
  ranks_[0].latency = kTimeout / 10;
  ranks_[1].latency = kTimeout;
  run_ranks();
  EXPECT_GT(std::ranges::max(ranks_[0].wait_times), 0s);
  EXPECT_LE(std::ranges::max(ranks_[0].wait_times), kTimeout / 4);
}

TEST_F(CallBatcherTest, IdleClusterGetsEachCallAtOnce) {
  add_ranks(4);
  for (Rank& rank : ranks_) {
    rank.latency = 4ms;
    rank.call_count = 100;
  }
  run_ranks();
  expect_no_wait();
}

TEST_F(CallBatcherTest, RanksThatCannotShareRequestsDoNotWait) {
  add_ranks(6);
  ranks_[1].offset = ranks_[0].offset;
  ranks_[2].offset = kMiB;
  ranks_[3].capability.layout.inode = 8;
  ranks_[4].capability.signature = Key{1};
  ranks_[5].capability.job_name = "other";
  run_ranks();
  expect_no_wait();
}

TEST_F(CallBatcherTest, SequentialRanksDoNotWait) {
  add_ranks(2);
  ranks_[1].offset = 10 * kRecordSize;
  for (Rank& rank : ranks_) rank.stride = kRecordSize;
  run_ranks();
  expect_no_wait();
}

}  // namespace
}  // namespace ldfs
