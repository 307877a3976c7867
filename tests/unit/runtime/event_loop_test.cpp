#include "runtime/event_loop.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <thread>

#include "common/file_descriptor.h"
#include "runtime/future.h"
#include "runtime/signal_watch.h"

namespace ldfs {
namespace {

class EventLoopTest : public testing::Test {
 protected:
  // Watches a descriptor that is always readable.
  Watch& watch_ready_descriptor(EventLoop::WatchHandler handler) {
    const int descriptor = descriptors_.emplace_back(eventfd(1, EFD_CLOEXEC)).get();
    return *watches_.emplace_back(
        loop_->watch_descriptor(descriptor, EPOLLIN, std::move(handler)).value());
  }

  std::unique_ptr<EventLoop> loop_ = EventLoop::create().value();
  Clock& clock_ = loop_->get_runtime().clock;
  Network& network_ = loop_->get_runtime().network;
  std::vector<FileDescriptor> descriptors_;
  std::vector<std::unique_ptr<Watch>> watches_;
};

TEST_F(EventLoopTest, FiresTimersInOrderAndNeverEarly) {
  std::vector<int> order;
  const TimePoint start_time = clock_.now();
  clock_.start_timer(100us, [&] { order.push_back(1); });
  clock_.cancel_timer(clock_.start_timer(200us, [&] { order.push_back(2); }));
  clock_.start_timer(300us, [&] { order.push_back(3); });
  loop_->run_task(sleep_for(clock_, 2ms));
  EXPECT_GE(clock_.now() - start_time, 2ms);
  EXPECT_THAT(order, testing::ElementsAre(1, 3));
}

TEST_F(EventLoopTest, FlushFollowsTheCallbacksThatArePostedLater) {
  std::vector<int> order;
  clock_.post_flush([&] {
    order.push_back(2);
    clock_.post([&] { order.push_back(3); });
  });
  clock_.post([&] { clock_.post([&] { order.push_back(1); }); });
  loop_->run_iteration();
  EXPECT_THAT(order, testing::ElementsAre(1, 2, 3));
}

TEST_F(EventLoopTest, EndlessPostsDoNotStarveAFlush) {
  bool is_flushed = false;
  std::function<void()> post_again = [&] { clock_.post(post_again); };
  post_again();
  clock_.post_flush([&] { is_flushed = true; });
  loop_->run_iteration();
  EXPECT_TRUE(is_flushed);
}

TEST_F(EventLoopTest, RunsSubmissionsOfAnotherThreadInOrder) {
  int count = 0;
  const std::jthread thread([&] {
    for (int index = 0; index < 10'000; ++index) {
      loop_->submit([&count, index] { EXPECT_EQ(count++, index); });
    }
    loop_->submit([&] { loop_->stop(); });
  });
  loop_->run();
  EXPECT_EQ(count, 10'000);
}

TEST_F(EventLoopTest, HandlesAllReadyDescriptorsBeforeTimersAfterPause) {
  std::array<bool, 200> is_handled{};
  for (bool& flag : is_handled) watch_ready_descriptor([&flag](uint32_t) { flag = true; });
  loop_->submit([&] {
    clock_.start_timer(1ms, [&] {
      EXPECT_THAT(is_handled, testing::Each(true));
      loop_->stop();
    });
    std::this_thread::sleep_for(100ms);
    is_handled.fill(false);
  });
  loop_->run();
}

TEST_F(EventLoopTest, PollsPriorityDescriptorInEveryIteration) {
  for (int index = 0; index < 300; ++index) watch_ready_descriptor([](uint32_t) {});
  bool is_handled = false;
  watch_ready_descriptor([&](uint32_t) { is_handled = true; }).raise_priority();
  for (int iteration = 0; iteration < 10; ++iteration) {
    loop_->stop();
    loop_->run();
    EXPECT_TRUE(std::exchange(is_handled, false));
  }
}

TEST_F(EventLoopTest, SkipsPendingEventOfDestroyedWatch) {
  int call_count = 0;
  for (int index = 0; index < 2; ++index) {
    watch_ready_descriptor([&](uint32_t) {
      ++call_count;
      watches_.clear();
    });
  }
  loop_->run_task(sleep_for(clock_, 1ms));
  EXPECT_EQ(call_count, 1);
}

TEST_F(EventLoopTest, DeliversSignalOnLoop) {
  int signal_count = 0;
  const auto watch = SignalWatch::create(*loop_, SIGUSR1, [&] { ++signal_count; }).value();
  raise(SIGUSR1);
  EXPECT_EQ(signal_count, 0);
  loop_->run_task(sleep_for(clock_, 1ms));
  EXPECT_EQ(signal_count, 1);
}

TEST_F(EventLoopTest, ConnectsByHostName) {
  std::unique_ptr<Stream> accepted;
  const auto listener = network_.listen("localhost:0", [&](std::unique_ptr<Stream> stream) {
    accepted = std::move(stream);
    loop_->stop();
  });
  const std::string address = fmt::format("localhost:{}", listener.value()->get_port());
  network_.connect(address).reset();
  const auto stream = network_.connect(address);
  loop_->run();
  EXPECT_FALSE(accepted->is_closed_by_peer());
  EXPECT_EQ(get_errno(network_.listen(address, {}).status()), EADDRINUSE);
}

TEST_F(EventLoopTest, ReportsInvalidAddressThroughRead) {
  const auto stream = network_.connect("no port");
  stream->set_handlers([&] { loop_->stop(); }, {});
  loop_->run();
  char byte = 0;
  const Status status = stream->read({&byte, 1}).status();
  EXPECT_EQ(get_errno(status), EHOSTUNREACH);
  EXPECT_TRUE(get_message(status).starts_with("invalid address")) << status;
}

TEST_F(EventLoopTest, ResumesAcceptingAfterDescriptorExhaustion) {
  bool is_accepted = false;
  const auto listener = network_.listen("127.0.0.1:0", [&](std::unique_ptr<Stream>) {
    is_accepted = true;
    loop_->stop();
  });
  const auto stream = network_.connect(fmt::format("127.0.0.1:{}", listener.value()->get_port()));
  {
    rlimit limit{};
    ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
    const absl::Cleanup restore_limit = [&] { setrlimit(RLIMIT_NOFILE, &limit); };
    const rlimit exhausted{3, limit.rlim_max};
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted), 0);
    loop_->run_task(sleep_for(clock_, 10ms));
  }
  ASSERT_FALSE(is_accepted);
  loop_->run();
  EXPECT_TRUE(is_accepted);
}

}  // namespace
}  // namespace ldfs
