#include "client/routing/server_clock.h"

#include <gtest/gtest.h>

#include <random>

namespace ldfs {
namespace {

constexpr BootId kBootId = 1;

Duration read_server_clock(TimePoint time) {
  return 1h + time.time_since_epoch() + (time.time_since_epoch() / 1000);
}

TEST(ServerClockTest, BoundsAtAnOldTimeStayCorrectAndNarrow) {
  std::mt19937_64 random(1);
  const auto draw_delay = [&] { return 1us * static_cast<int64_t>(random() % 1000); };
  ServerClock clock;
  const TimePoint end_time(600s);
  for (TimePoint time; time < end_time; time += 10ms) {
    clock.record_reply({time - draw_delay(), time + draw_delay()},
                       {kBootId, read_server_clock(time)});
  }
  for (TimePoint time; time < end_time; time += 777ms) {
    ASSERT_LE(clock.get_lower_bound(time), read_server_clock(time));
    ASSERT_GE(clock.get_upper_bound(time), read_server_clock(time));
    ASSERT_LE(clock.get_upper_bound(time) - clock.get_lower_bound(time),
              3ms + (end_time - time) / 1500);
  }
}

TEST(ServerClockTest, ContradictingReadingReplacesAllSamples) {
  ServerClock clock;
  clock.record_reply({TimePoint(1s), TimePoint(1s)}, {kBootId, 1s});
  clock.record_reply({TimePoint(2s), TimePoint(2s)}, {kBootId, 10s});
  EXPECT_EQ(clock.get_lower_bound(TimePoint(1s)), 8998ms);
  EXPECT_EQ(clock.get_upper_bound(TimePoint(1s)), 9002ms);
}

}  // namespace
}  // namespace ldfs
