#include "fuse/transfer_batcher.h"

#include <gtest/gtest.h>

#include <array>

#include "simulator/simulator.h"

namespace ldfs {
namespace {

class TransferBatcherTest : public testing::Test {
 protected:
  static constexpr uint64_t kRecordSize = 47'008;
  static constexpr uint64_t kStride = 10 * kMiB;
  static constexpr Duration kLatency = 100ms;
  using Sizes = std::vector<size_t>;

  // Both ranks have started their first rows.
  void SetUp() override {
    add_rows(0, 0, 1);
    add_rows(1, 0, 1);
    ASSERT_EQ(run_for(1ms), (Sizes{2, 2}));
    streams_[0].record_latency(kLatency);
  }

  Task<> record_start(Future<std::shared_ptr<Batch>> start) {
    const std::shared_ptr<Batch> batch = co_await start;
    batch_sizes_.push_back(batch ? batch->transfer_count : 1);
  }

  void add_rows(size_t rank, uint64_t first_row, uint64_t end_row) {
    for (uint64_t row = first_row; row < end_row; ++row) {
      const IoRange range{(row * kStride) + (rank * kRecordSize), record_};
      const auto start =
          batcher_.add_transfer(streams_[rank], capability_, /*is_write=*/true, {&range, 1});
      ASSERT_TRUE(start);
      if (start) tasks_.spawn(record_start(*start));
    }
  }

  // Returns the batch size of each transfer that starts meanwhile.
  Sizes run_for(Duration duration) {
    simulator_.run_for(duration);
    return std::exchange(batch_sizes_, {});
  }

  Simulator simulator_{1};
  TransferBatcher batcher_{simulator_.add_process("mount").get_clock(), /*timeout=*/60s};
  const Capability capability_{.layout = {.inode = 7, .stripe_size = kMiB, .group_count = 1024}};
  std::string record_ = std::string(kRecordSize, 'x');
  std::array<TransferBatcher::Stream, 2> streams_;
  Sizes batch_sizes_;
  TaskGroup tasks_;
};

TEST_F(TransferBatcherTest, RowStartsOnceAllRanksHaveReachedIt) {
  add_rows(0, 1, 4);
  EXPECT_EQ(run_for(kLatency), Sizes{});
  add_rows(1, 1, 3);
  EXPECT_EQ(run_for(1ms), (Sizes{2, 2, 2, 2}));
}

TEST_F(TransferBatcherTest, RankIsNotAwaitedAfterItsLastTransfer) {
  add_rows(0, 1, 3);
  add_rows(1, 1, 2);
  streams_[1].leave_cohort();
  EXPECT_EQ(run_for(1ms), (Sizes{2, 2, 1}));
}

TEST_F(TransferBatcherTest, LastTransfersOfAllRanksStartTogether) {
  for (const size_t rank : {0, 1}) {
    add_rows(rank, 1, 2);
    streams_[rank].leave_cohort();
    EXPECT_EQ(run_for(1ms), Sizes(2 * rank, 2));
  }
}

TEST_F(TransferBatcherTest, StoppedRankDelaysItsNeighborOnce) {
  add_rows(0, 1, 2);
  EXPECT_EQ(run_for(3 * kLatency), Sizes{});
  EXPECT_EQ(run_for(kSchedulingDelay), Sizes{1});
  add_rows(0, 2, 3);
  EXPECT_EQ(run_for(1ms), Sizes{1});
}

TEST_F(TransferBatcherTest, WaitForARankThatIsFarBehindIsBounded) {
  add_rows(0, 100, 101);
  for (uint64_t row = 1; row <= 3; ++row) {
    add_rows(1, row, row + 1);
    EXPECT_EQ(run_for(kLatency), Sizes{1});
  }
  EXPECT_EQ(run_for(kSchedulingDelay + 1ms), Sizes{1});
}

}  // namespace
}  // namespace ldfs
