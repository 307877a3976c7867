#include "runtime/task.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

namespace ldfs {
namespace {

Task<int> add_one(int value) { co_return value + 1; }

Task<> count_to(int limit, int& counter) {
  while (counter < limit) counter = co_await add_one(counter);
}

Task<> suspend_forever(bool& is_destroyed) {
  const absl::Cleanup set_flag = [&] { is_destroyed = true; };
  co_await std::suspend_always();
}

TEST(TaskTest, SynchronousCompletionsDoNotGrowTheStack) {
  int counter = 0;
  TaskGroup group;
  group.spawn(count_to(1'000'000, counter));
  EXPECT_EQ(counter, 1'000'000);
  EXPECT_TRUE(group.empty());
}

TEST(TaskTest, CancellationDestroysLocalVariables) {
  bool is_destroyed = false;
  TaskGroup group;
  group.spawn(suspend_forever(is_destroyed));
  EXPECT_FALSE(is_destroyed);
  group.cancel_all();
  EXPECT_TRUE(is_destroyed);
}

}  // namespace
}  // namespace ldfs
