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

TEST(CapacityEstimatorTest, OnlyALastingBacklogAboveTheOthersLetsAServerShedRoles) {
  const ControlOptions options;
  CapacityEstimator estimator(options);
  std::vector<LoadSample> samples(
      8, {.rate = 100e6, .delay = 50ms, .backlog_delay = 2s, .queue_length = 1000});
  TimePoint now;
  const auto add_rounds = [&](int round_count, Duration backlog_delay) {
    samples[3].backlog_delay = backlog_delay;
    for (; round_count > 0; --round_count) estimator.add_samples(samples, now += 100ms);
    return estimator.get_estimates()[3];
  };
  EXPECT_FALSE(add_rounds(30, 2s).may_shed_roles());
  EXPECT_FALSE(add_rounds(25, 3500ms).may_shed_roles());
  const CapacityEstimate estimate = add_rounds(20, 3500ms);
  EXPECT_FALSE(estimate.was_saturated);
  EXPECT_TRUE(estimate.may_shed_roles());
  EXPECT_NEAR(estimate.backlog_factor, 0.8, 0.02);
  EXPECT_FALSE(add_rounds(20, 2s).may_shed_roles());
}

}  // namespace
}  // namespace ldfs
