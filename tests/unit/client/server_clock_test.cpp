#include "client/routing/server_clock.h"

#include <gtest/gtest.h>

namespace ldfs {
namespace {

constexpr TimePoint kStart{1h};

TEST(ServerClockTest, KeepsTheFastestRequestAndTheFastestReply) {
  ServerClock clock;
  EXPECT_FALSE(clock.find_upper_bound(kStart));
  // The server's clock is at 10 s at kStart.
  clock.record_reply({kStart, kStart + 1s}, {1, 10001ms});
  clock.record_reply({kStart + 1s, kStart + 2s}, {1, 11999ms});
  clock.record_reply({kStart + 2s, kStart + 4s}, {1, 13s});
  EXPECT_EQ(clock.get_upper_bound(kStart + 5s), 15001ms + 10ms);
  EXPECT_EQ(clock.get_lower_bound(kStart + 5s), 14999ms - 6ms);
}

TEST(ServerClockTest, ForgetsAnotherProcessAndAClockThatHasStopped) {
  for (const ServerTime reading : {ServerTime{2, 20s}, {1, 10s}, {1, 60s}}) {
    ServerClock clock;
    clock.record_reply({kStart, kStart}, {1, 10s});
    clock.record_reply({kStart + 9s, kStart + 11s}, reading);
    EXPECT_EQ(clock.get_upper_bound(kStart + 9s), reading.time);
    EXPECT_EQ(clock.get_lower_bound(kStart + 11s), reading.time);
  }
}

}  // namespace
}  // namespace ldfs
