#include "fuse/thread_demand.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

struct ThreadDemandTest : testing::Test {
  TimePoint now;
  Duration busy_time{};
  ThreadDemand demand{/*max_thread_count=*/8, now};

  size_t add_sample(Duration duration, int busy_percent) {
    now += duration;
    busy_time += duration * busy_percent / 100;
    return demand.add_sample(now, busy_time);
  }
};

TEST_F(ThreadDemandTest, GrowsAtOnceUpToTheLimit) {
  EXPECT_EQ(add_sample(5ms, 60), 0U);
  EXPECT_EQ(add_sample(5ms, 100), 2U);
  EXPECT_EQ(add_sample(5ms, 250), 4U);
  EXPECT_EQ(add_sample(5ms, 900), 8U);
}

TEST_F(ThreadDemandTest, ShrinksOnlyAfterALastingDrop) {
  EXPECT_EQ(add_sample(5ms, 400), 6U);
  EXPECT_EQ(add_sample(100ms, 10), 6U);
  EXPECT_EQ(add_sample(50ms, 200), 6U);
  EXPECT_EQ(add_sample(60ms, 10), 3U);
  EXPECT_EQ(add_sample(10s, 1), 0U);
}

}  // namespace
}  // namespace ldfs
