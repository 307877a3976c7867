#include "control/capacity_estimator.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

TEST(CapacityEstimatorTest, QueuesOfSaturatedServersDoNotHideFurtherOnes) {
  const ControlOptions options;
  CapacityEstimator estimator(options);
  std::vector<LoadSample> samples(12, {.rate = kMiB, .delay = 5ms, .queue_length = 1});
  TimePoint now;
  for (const int queued_count : {4, 8}) {
    std::fill_n(samples.begin(), queued_count,
                LoadSample{.rate = kMiB, .delay = 200ms, .queue_length = 40});
    for (int round = 0; round < 3; ++round) estimator.add_samples(samples, now += 100ms);
    EXPECT_EQ(std::ranges::count_if(estimator.get_estimates(), &CapacityEstimate::is_saturated),
              queued_count);
  }
}

// All servers have 100 MB/s and 2 s of backlog, and their links have the same delay.
class BacklogTest : public testing::Test {
 protected:
  BacklogTest() { add_rounds(30, 100e6, 2); }

  // Returns the estimate of the one server that has `rate` and `backlog_seconds`.
  CapacityEstimate add_rounds(int round_count, double rate, double backlog_seconds) {
    samples_[3].rate = rate;
    samples_[3].waiting_bytes = rate * backlog_seconds;
    for (; round_count > 0; --round_count) estimator_.add_samples(samples_, now_ += 100ms);
    return estimator_.get_estimates()[3];
  }

  ControlOptions options_;
  CapacityEstimator estimator_{options_};
  std::vector<LoadSample> samples_{
      8, {.rate = 100e6, .delay = 50ms, .waiting_bytes = 200e6, .queue_length = 1000}};
  TimePoint now_;
};

TEST_F(BacklogTest, OnlyALastingBacklogAboveTheOthersLetsAServerShedRoles) {
  EXPECT_FALSE(add_rounds(30, 100e6, 2.3).was_saturated);
  EXPECT_FALSE(add_rounds(6, 100e6, 3.5).was_saturated);
  EXPECT_TRUE(add_rounds(1, 100e6, 3.5).was_saturated);
  const CapacityEstimate estimate = add_rounds(20, 100e6, 3.5);
  EXPECT_TRUE(estimate.is_saturated);
  EXPECT_DOUBLE_EQ(estimate.proven_rate, 100e6);
  EXPECT_NEAR(estimate.backlog_factor, 0.82, 0.01);
  EXPECT_FALSE(add_rounds(20, 100e6, 2).is_saturated);
  EXPECT_EQ(estimator_.get_estimates()[3].backlog_factor, 1);
}

// N560
TEST_F(BacklogTest, CapacityFollowsASlowdownWithinASecond) {
  EXPECT_DOUBLE_EQ(add_rounds(10, 30e6, 4).proven_rate, 30e6);
}

TEST_F(BacklogTest, ShortStallDoesNotLowerTheCapacity) {
  add_rounds(5, 1e6, 300);
  EXPECT_DOUBLE_EQ(add_rounds(1, 100e6, 3).proven_rate, 100e6);
}

TEST_F(BacklogTest, DiskThatWorksInBurstsHasItsMeanRate) {
  for (int second = 0; second < 6; ++second) {
    add_rounds(3, 100e6, 4);
    add_rounds(7, 1e6, 400);
  }
  EXPECT_NEAR(estimator_.get_estimates()[3].proven_rate, 30e6, 10e6);
}

TEST_F(BacklogTest, PrimaryThatWaitsForASlowBackupKeepsItsCapacity) {
  samples_[3].delay = 2ms;
  add_rounds(5, 100e6, 2);
  EXPECT_FALSE(add_rounds(30, 5e6, 60).was_saturated);
}

TEST_F(BacklogTest, BurstOfLateAcknowledgementsIsNoBacklog) {
  add_rounds(10, 20e6, 0);
  add_rounds(2, 20e6, 100);
  EXPECT_FALSE(add_rounds(10, 20e6, 0).was_saturated);
}

TEST_F(BacklogTest, LateRequestsUnderALightLoadAreNoBacklog) {
  std::ranges::fill(samples_, LoadSample{.rate = 1e4, .delay = 50ms, .queue_length = 20});
  add_rounds(30, 1e4, 0);
  EXPECT_FALSE(add_rounds(30, 1e4, 2).was_saturated);
}

}  // namespace
}  // namespace ldfs
