#include "client/routing/server_clock.h"

#include <gtest/gtest.h>

#include <random>

namespace ldfs {
namespace {

constexpr BootId kBootId = 1;
constexpr TimePoint kStart{1h};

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

TEST(ServerClockTest, KeepsTheLowerBoundOfThePreviousProcess) {
  ServerClock clock;
  for (const BootId boot_id : {1, 2, 3})
    clock.record_reply({kStart, kStart}, {boot_id, 1s * boot_id});
  EXPECT_EQ(clock.find_lower_bound(1, kStart), std::nullopt);
  EXPECT_EQ(clock.find_lower_bound(2, kStart), 2s);
  EXPECT_EQ(clock.find_lower_bound(3, kStart), 3s);
}

TEST(ServerClockTest, KeepsTheFastestRequestAndTheFastestReply) {
  ServerClock clock;
  EXPECT_FALSE(clock.find_upper_bound(kStart));
  // The server's clock is at 10 s at kStart.
  clock.record_reply({kStart, kStart + 1s}, {kBootId, 10001ms});
  clock.record_reply({kStart + 1s, kStart + 2s}, {kBootId, 11999ms});
  clock.record_reply({kStart + 2s, kStart + 4s}, {kBootId, 13s});
  EXPECT_EQ(clock.get_upper_bound(kStart + 5s), 15001ms + 10ms);
  EXPECT_EQ(clock.get_lower_bound(kStart + 5s), 14999ms - 6ms);
}

TEST(ServerClockTest, ForgetsAnotherProcessAndAClockThatHasStopped) {
  for (const ServerTime reading : {ServerTime{kBootId + 1, 20s}, {kBootId, 10s}, {kBootId, 60s}}) {
    ServerClock clock;
    clock.record_reply({kStart, kStart}, {kBootId, 10s});
    clock.record_reply({kStart + 9s, kStart + 11s}, reading);
    EXPECT_EQ(clock.get_upper_bound(kStart + 9s), reading.time);
    EXPECT_EQ(clock.get_lower_bound(kStart + 11s), reading.time);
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
