#include "recorder/clock_bounds.h"

#include <gtest/gtest.h>

#include <random>

namespace ldfs::check {
namespace {

TEST(ClockBoundsTest, BoundsHoldUnderOffsetDriftAndSuspension) {
  std::mt19937_64 random(1);
  Duration reference_time = 1h;
  Duration local_time = 900h;
  const auto advance_clocks = [&](Duration limit) {
    const Duration step = 1us + (random() % (limit / 1us)) * 1us;
    const int64_t drift_ppm = static_cast<int64_t>(random() % 2001) - 1000;
    reference_time += random() % 50 == 0 ? step + 1min : step;
    local_time += step + step * drift_ppm / 1'000'000;
  };

  std::vector<ClockSample> samples(1000);
  std::map<Duration, Duration> reference_times;  // By local time.
  for (ClockSample& sample : samples) {
    sample.sent_time = local_time;
    advance_clocks(100us);
    sample.reference_time = reference_time;
    advance_clocks(100us);
    sample.received_time = local_time;
    advance_clocks(1s);
    reference_times[local_time] = reference_time;
    advance_clocks(1s);
  }

  EXPECT_TRUE(validate_clock_rate(samples).ok());
  for (const auto& [local, expected] : reference_times) {
    EXPECT_LE(get_lower_bound(samples, local), expected);
    EXPECT_GE(get_upper_bound(samples, local), expected);
  }
}

TEST(ClockBoundsTest, UncertaintyIsOneRoundTripPlusDrift) {
  const std::vector<ClockSample> samples{{1, 0ms, 5001ms, 2ms}, {1, 2002ms, 7003ms, 2004ms}};
  EXPECT_EQ(get_lower_bound(samples, 1002ms), 6000ms);
  EXPECT_EQ(get_upper_bound(samples, 1002ms), 6004ms);
  EXPECT_EQ(get_upper_bound(samples, 2003ms), kNever);
}

TEST(ClockBoundsTest, FastClockIsRefused) {
  EXPECT_FALSE(validate_clock_rate({{1, 0ms, 5001ms, 2ms}, {1, 2010ms, 7003ms, 2012ms}}).ok());
}

}  // namespace
}  // namespace ldfs::check
