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

}  // namespace
}  // namespace ldfs
