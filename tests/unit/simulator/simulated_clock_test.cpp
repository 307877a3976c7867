#include <gtest/gtest.h>

#include "runtime/future.h"
#include "simulator/simulator.h"

namespace ldfs {
namespace {

TEST(SimulatedClockTest, DriftingTimersNeverFireEarly) {
  Simulator simulator;
  for (int index = 0; index < 200; ++index) {
    Clock& clock = simulator.add_process(std::to_string(index)).get_clock();
    const Duration delay = simulator.get_random().draw_duration(0s, 100s);
    const TimePoint start = clock.now();
    simulator.run_task(sleep_for(clock, delay));
    EXPECT_GE(clock.now() - start, delay);
    EXPECT_LT(clock.now() - start, delay + 1us);
  }
}

TEST(SimulatedClockTest, PauseDelaysTimersAndKillDropsThem) {
  Simulator simulator;
  SimulatedProcess& process = simulator.add_process("client");
  int call_count = 0;
  process.get_clock().start_timer(1s, [&] { ++call_count; });
  process.get_clock().start_timer(5s, [&] { ++call_count; });
  process.pause();
  simulator.run_for(2s);
  EXPECT_EQ(call_count, 0);
  process.resume();
  simulator.run_for(1s);
  EXPECT_EQ(call_count, 1);
  process.kill();
  simulator.run_for(10s);
  EXPECT_EQ(call_count, 1);
}

}  // namespace
}  // namespace ldfs
