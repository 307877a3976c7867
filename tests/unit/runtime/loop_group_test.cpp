#include <gtest/gtest.h>

#include <numeric>

#include "runtime/threaded_loop_group.h"

namespace ldfs {
namespace {

class LoopGroupTest : public testing::Test {
 protected:
  std::unique_ptr<EventLoop> loop_ = EventLoop::create().value();
  std::unique_ptr<ThreadedLoopGroup> group_ = ThreadedLoopGroup::create(*loop_, 3).value();
};

TEST_F(LoopGroupTest, DeliversCallbacksInOrderThroughAllLoops) {
  std::vector<int> expected(10'000);
  std::iota(expected.begin(), expected.end(), 0);
  std::vector<int> received;
  for (const int value : expected) {
    group_->send(0, 1, [&, value] {
      group_->send(1, 2,
                   [&, value] { group_->send(2, 0, [&, value] { received.push_back(value); }); });
    });
    if (value % 7 == 0) loop_->run_iteration();
  }
  while (received.size() < expected.size()) loop_->run_iteration();
  EXPECT_EQ(received, expected);
}

TEST_F(LoopGroupTest, StopDestroysUndeliveredCallbacks) {
  const auto token = std::make_shared<int>();
  group_->send(0, 1, [token] {});
  group_->run_and_wait(1, [&] { group_->send(1, 0, [token] {}); });
  group_->stop();
  group_->send(0, 2, [token] {});
  EXPECT_EQ(token.use_count(), 1);
}

TEST_F(LoopGroupTest, ReportsLongestIterationOfAnyLoop) {
  group_->run_and_wait(2, [] { std::this_thread::sleep_for(20ms); });
  group_->stop();
  EXPECT_GE(group_->get_longest_iteration(), 20ms);
}

}  // namespace
}  // namespace ldfs
