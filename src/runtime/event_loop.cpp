#include "runtime/event_loop.h"

#include <absl/container/btree_map.h>
#include <sys/eventfd.h>
#include <sys/random.h>
#include <sys/timerfd.h>

#include <atomic>
#include <mutex>

#include "runtime/poller.h"
#include "runtime/resolver.h"
#include "runtime/tcp_network.h"

namespace ldfs {
namespace {

// Small, so that replies, disk completions and priority descriptors never wait for thousands of
// ready connections.
constexpr size_t kEventsPerIteration = 64;
// A longer gap between two polls may be a pause of the process.
constexpr Duration kPauseThreshold = 50ms;
// Callbacks that keep posting callbacks yield to I/O after this many rounds.
constexpr int kMaxPostRounds = 16;

class KernelRandom final : public Random {
 public:
  void fill_bytes(std::span<char> destination) override {
    while (!destination.empty()) {
      const ssize_t size = getrandom(destination.data(), destination.size(), 0);
      LDFS_CHECK(size >= 0 || errno == EINTR, "getrandom: errno={}", errno);
      if (size > 0) destination = destination.subspan(size);
    }
  }
};

// The part of a loop that other threads use.
class SubmissionQueue {
 public:
  explicit SubmissionQueue(FileDescriptor event) : event_(std::move(event)) {}

  int get_descriptor() const { return event_.get(); }
  void wake_loop() { eventfd_write(event_.get(), 1); }

  void push(Callback callback) {
    std::unique_lock lock(mutex_);
    callbacks_.push_back(std::move(callback));
    const bool needs_wakeup = std::exchange(is_loop_blocking_, false);
    lock.unlock();
    if (needs_wakeup) wake_loop();
  }

  // Returns whether the loop may block, in which case the next push() wakes it.
  bool prepare_to_block() {
    const std::lock_guard lock(mutex_);
    is_loop_blocking_ = callbacks_.empty();
    return is_loop_blocking_;
  }

  void finish_blocking() {
    const std::lock_guard lock(mutex_);
    is_loop_blocking_ = false;
  }

  std::vector<Callback> take_all() {
    const std::lock_guard lock(mutex_);
    return std::exchange(callbacks_, {});
  }

 private:
  FileDescriptor event_;
  std::mutex mutex_;
  std::vector<Callback> callbacks_;
  bool is_loop_blocking_ = false;
};

class EpollLoop final : public EventLoop, public Clock {
 public:
  EpollLoop(FileDescriptor epoll, FileDescriptor event, FileDescriptor timer)
      : poller_(std::move(epoll)),
        submissions_(std::make_shared<SubmissionQueue>(std::move(event))),
        timer_descriptor_(std::move(timer)),
        network_(create_tcp_network(*this)) {}

  // Pending callbacks may own objects whose destructors use the loop.
  ~EpollLoop() override {
    submissions_->take_all();
    while (has_posted_callback() || !timers_.empty()) {
      std::exchange(flushes_, {}).clear();
      std::exchange(posted_, {}).clear();
      std::exchange(timers_, {}).clear();
    }
  }

  Status watch_wakeups() {
    for (const int descriptor : {submissions_->get_descriptor(), timer_descriptor_.get()}) {
      // Edge-triggered, so that neither has to be read.
      auto watch = poller_.add_watch(descriptor, EPOLLIN | EPOLLET, [](uint32_t) {});
      if (!watch.ok()) return watch.status();
      wakeup_watches_.push_back(*std::move(watch));
    }
    return OkStatus();
  }

  Runtime get_runtime() override { return {*this, *network_, random_}; }
  Resolver& get_resolver() override { return resolver_; }

  void run() override {
    do {
      run_iteration();
    } while (!is_stopping_.exchange(false));
  }

  void run_iteration() override { poll_and_dispatch(/*may_block=*/true); }

  void run_ready_work() override {
    submissions_->finish_blocking();
    poll_and_dispatch(/*may_block=*/false);
    if (!prepare_to_block()) submissions_->wake_loop();
  }

  int get_descriptor() const override { return poller_.get_descriptor(); }

  void stop() override {
    // Another thread may destroy the loop as soon as the flag is set.
    const std::shared_ptr<SubmissionQueue> submissions = submissions_;
    is_stopping_ = true;
    submissions->wake_loop();
  }

  void submit(Callback callback) override {
    std::shared_ptr(submissions_)->push(std::move(callback));
  }

  Submitter get_submitter() override {
    return [weak_queue = std::weak_ptr(submissions_)](Callback callback) {
      if (const auto queue = weak_queue.lock()) queue->push(std::move(callback));
    };
  }

  void discard_submissions() override { submissions_->take_all(); }

  Duration get_longest_iteration() const override { return longest_iteration_; }
  Duration get_busy_time() const override { return busy_time_; }

  StatusOr<std::unique_ptr<Watch>> watch_descriptor(int descriptor, uint32_t events,
                                                    WatchHandler handler) override {
    return poller_.add_watch(descriptor, events, std::move(handler));
  }

  TimePoint now() const override {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
  }

  std::chrono::system_clock::time_point get_wall_time() const override {
    return std::chrono::system_clock::now();
  }

  void post(Callback callback) override { posted_.push_back(std::move(callback)); }
  void post_flush(Callback callback) override { flushes_.push_back(std::move(callback)); }

  TimerId start_timer(Duration delay, Callback callback) override {
    const TimePoint start_time = now();
    const TimerId timer{start_time + std::clamp(delay, 0ns, TimePoint::max() - start_time),
                        next_timer_sequence_++};
    timers_.emplace(timer, std::move(callback));
    return timer;
  }

  void cancel_timer(TimerId timer) override {
    // The callback is destroyed after the tree is updated, since it may own other timers.
    const auto node = timers_.extract(timer);
  }

 private:
  // A timer fires only after a poll that started past its deadline. So a process that resumes from
  // a pause sees the replies that arrived meanwhile before it sees their timeouts.
  void poll_and_dispatch(bool may_block) {
    const TimePoint previous_poll_time = std::exchange(poll_time_, now());
    const bool was_paused = poll_time_ - previous_poll_time > kPauseThreshold;
    const bool is_idle = may_block && !is_stopping_ && prepare_to_block();
    poller_.wait_for_events(was_paused ? SIZE_MAX : kEventsPerIteration, is_idle);
    if (is_idle) submissions_->finish_blocking();
    const TimePoint start_time = is_idle ? now() : poll_time_;
    poller_.dispatch_events();
    for (Callback& callback : submissions_->take_all()) callback();
    if (has_due_timer() && (was_paused || now() - poll_time_ <= kPauseThreshold)) {
      run_posted_callbacks();
      while (has_due_timer()) timers_.extract(timers_.begin()).mapped()();
    }
    run_posted_callbacks();
    const Duration duration = now() - start_time;
    if (duration > longest_iteration_.load()) longest_iteration_ = duration;
    busy_time_.store(busy_time_.load() + duration, std::memory_order_relaxed);
  }

  // Returns whether the loop has no work, in which case any new work makes the poller ready.
  bool prepare_to_block() {
    if (has_posted_callback() || has_due_timer() || !submissions_->prepare_to_block()) return false;
    arm_timer_descriptor();
    return true;
  }

  bool has_posted_callback() const { return !posted_.empty() || !flushes_.empty(); }

  bool has_due_timer() const {
    return !timers_.empty() && timers_.begin()->first.deadline <= poll_time_;
  }

  // Leaves an earlier expiry in place: most timers are cancelled, and a spurious wakeup is cheaper
  // than a system call for each.
  void arm_timer_descriptor() {
    if (timers_.empty()) return;
    const TimePoint deadline = timers_.begin()->first.deadline;
    if (poll_time_ < armed_deadline_ && armed_deadline_ <= deadline) return;
    armed_deadline_ = deadline;
    const Duration time = deadline.time_since_epoch();
    const itimerspec expiry{.it_value = {time / 1s, (time % 1s).count()}};
    const int result =
        timerfd_settime(timer_descriptor_.get(), TFD_TIMER_ABSTIME, &expiry, nullptr);
    LDFS_CHECK(result == 0, "timerfd_settime: errno={}", errno);
  }

  void run_posted_callbacks() {
    for (int round = 1; round <= kMaxPostRounds && has_posted_callback(); ++round) {
      run_callbacks(posted_);
      if (posted_.empty() || round == kMaxPostRounds) run_callbacks(flushes_);
    }
  }

  void run_callbacks(std::vector<Callback>& callbacks) {
    running_.swap(callbacks);
    for (Callback& callback : running_) std::exchange(callback, nullptr)();
    running_.clear();
  }

  Poller poller_;
  std::shared_ptr<SubmissionQueue> submissions_;
  FileDescriptor timer_descriptor_;
  std::vector<std::unique_ptr<Watch>> wakeup_watches_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<Duration> longest_iteration_{};
  std::atomic<Duration> busy_time_{};
  TimePoint poll_time_;
  TimePoint armed_deadline_;
  absl::btree_map<TimerId, Callback> timers_;
  uint64_t next_timer_sequence_ = 0;
  std::vector<Callback> posted_;
  std::vector<Callback> flushes_;
  std::vector<Callback> running_;
  KernelRandom random_;
  Resolver resolver_{*this};
  std::unique_ptr<Network> network_;
};

}  // namespace

StatusOr<std::unique_ptr<EventLoop>> EventLoop::create() {
  FileDescriptor epoll(epoll_create1(EPOLL_CLOEXEC));
  FileDescriptor event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  FileDescriptor timer(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC | TFD_NONBLOCK));
  if (!epoll.is_open() || !event.is_open() || !timer.is_open()) {
    return make_system_error("cannot create an event loop");
  }
  auto loop = std::make_unique<EpollLoop>(std::move(epoll), std::move(event), std::move(timer));
  LDFS_RETURN_IF_ERROR(loop->watch_wakeups());
  return loop;
}

}  // namespace ldfs
