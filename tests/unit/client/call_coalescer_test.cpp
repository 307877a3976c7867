#include "client/call_coalescer.h"

#include <gtest/gtest.h>

#include "runtime/event_loop.h"

namespace ldfs {
namespace {

Task<StatusOr<int>> time_out_late(Clock& clock, TimePoint deadline) {
  co_await sleep_for(clock, deadline - clock.now() + 5ms);
  co_return make_error(ETIMEDOUT, "the cause");
}

TEST(CallCoalescerTest, LateTimeoutErrorKeepsItsCause) {
  const std::unique_ptr<EventLoop> loop = EventLoop::create().value();
  Clock& clock = loop->get_runtime().clock;
  CallCoalescer<int, int> coalescer(clock);
  const StatusOr<int> result = loop->run_task(
      coalescer.run_call(0, clock.now() + 1ms, std::bind_front(time_out_late, std::ref(clock))));
  EXPECT_EQ(get_message(result.status()), "the cause");
}

}  // namespace
}  // namespace ldfs
