#include "ordering/primary_clock.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

TEST(PrimaryClockTest, DelayedMessageIsDatedByTheFastestOneAndTheDrift) {
  PrimaryClock clock;
  EXPECT_EQ(clock.record_message({100s}, TimePoint(5300ms)), TimePoint(5300ms));
  EXPECT_EQ(clock.record_message({101s}, TimePoint(6s)), TimePoint(6s));
  EXPECT_EQ(clock.record_message({102s}, TimePoint(20s)), TimePoint(7002ms));
  EXPECT_EQ(clock.record_message({103s}, TimePoint(20s)), TimePoint(8004ms));
}

TEST(PrimaryClockTest, ClockThatHasStoodStillReplacesTheSample) {
  PrimaryClock clock;
  clock.record_message({100s}, TimePoint(5s));
  EXPECT_EQ(clock.record_message({101s, 15s}, TimePoint(16s)), TimePoint(16s));
  EXPECT_EQ(clock.record_message({102s, 16s}, TimePoint(30s)), TimePoint(17002ms));
}

}  // namespace
}  // namespace ldfs
