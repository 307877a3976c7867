#include <gtest/gtest.h>

#include <numeric>

#include "runtime/future.h"
#include "runtime/thread_scaler.h"

namespace ldfs {
namespace {

class LoopGroupTest : public testing::Test {
 protected:
  std::unique_ptr<EventLoop> loop_ = EventLoop::create().value();
  std::unique_ptr<ThreadedLoopGroup> group_ = ThreadedLoopGroup::create(*loop_, 3).value();

  std::thread::id get_thread_id(size_t index) {
    std::thread::id id;
    group_->run_and_wait(index, [&] { id = std::this_thread::get_id(); });
    return id;
  }

  Task<> wait_for_loop_count(size_t thread_index, size_t loop_count) {
    while (group_->get_loop_count(thread_index) != loop_count) {
      co_await sleep_for(loop_->get_runtime().clock, 10ms);
    }
  }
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

TEST_F(LoopGroupTest, KeepsOrderWhileLoopsChangeThreads) {
  std::vector<int> expected(2000);
  std::iota(expected.begin(), expected.end(), 0);
  std::vector<int> received;
  for (const int value : expected) {
    group_->send(0, 1, [&, value] {
      group_->send(1, 2,
                   [&, value] { group_->send(2, 0, [&, value] { received.push_back(value); }); });
    });
    loop_->run_iteration();
    if (value % 20 == 0) group_->merge_thread(2, 1);
    if (value % 20 == 7) group_->merge_thread(1, 0);
    if (value % 20 == 14) group_->split_thread(0);
  }
  while (received.size() < expected.size()) loop_->run_iteration();
  EXPECT_EQ(received, expected);
}

TEST_F(LoopGroupTest, MergedLoopsShareThreadUntilSplit) {
  const std::thread::id own_id = get_thread_id(2);
  group_->merge_thread(2, 1);
  EXPECT_EQ(get_thread_id(2), get_thread_id(1));
  group_->merge_thread(1, 0);
  EXPECT_EQ(get_thread_id(2), std::this_thread::get_id());
  EXPECT_EQ(group_->get_loop_count(0), 3);
  group_->split_thread(0);
  EXPECT_EQ(get_thread_id(2), own_id);
  EXPECT_EQ(group_->get_loop_count(0), 1);
}

TEST_F(LoopGroupTest, MergedLoopRunsTimersAndLongChainsOfCallbacks) {
  Clock& clock = group_->get_runtime(1).clock;
  int remaining_count = 1000;
  std::function<void()> post_next = [&] {
    if (--remaining_count == 0) {
      clock.start_timer(1ms, [&] { loop_->stop(); });
    } else {
      clock.post(post_next);
    }
  };
  group_->merge_thread(1, 0);
  group_->send(0, 1, post_next);
  loop_->run();
  EXPECT_EQ(remaining_count, 0);
}

TEST_F(LoopGroupTest, ScalerMergesIdleLoopsAndSplitsBusyOnes) {
  const ThreadScaler scaler(*group_);
  loop_->run_task(wait_for_loop_count(0, 3));
  std::atomic<bool> is_busy = true;
  std::function<void()> run_work = [&] {
    std::this_thread::sleep_for(1ms);
    if (is_busy) group_->get_loop(1).submit(run_work);
  };
  group_->send(0, 1, run_work);
  loop_->run_task(wait_for_loop_count(1, 1));
  EXPECT_NE(get_thread_id(1), std::this_thread::get_id());
  is_busy = false;
  loop_->run_task(wait_for_loop_count(0, 3));
  group_->stop();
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
