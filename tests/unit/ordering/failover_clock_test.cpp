#include "ordering/failover_clock.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

TEST(FailoverClockTest, ReportsOnlyFailoversAfterTheFence) {
  FailoverClock clock;
  clock.record_entry({.epoch = 1, .failover_epoch = 1}, TimePoint(1s));
  clock.record_entry({.epoch = 3, .failover_epoch = 2}, TimePoint(2s));
  clock.record_entry({.epoch = 4, .failover_epoch = 2}, TimePoint(3s));
  EXPECT_EQ(clock.find_failover_age({1, 7}, TimePoint(10s)), 8s);
  EXPECT_EQ(clock.find_failover_age({2, 0}, TimePoint(10s)), std::nullopt);
}

}  // namespace
}  // namespace ldfs
