#pragma once

#include <absl/functional/any_invocable.h>

#include <chrono>
#include <memory>
#include <optional>

#include "common/types.h"

namespace ldfs {

using Callback = absl::AnyInvocable<void()>;

struct TimerId {
  TimePoint deadline;
  uint64_t sequence = 0;

  auto operator<=>(const TimerId&) const = default;
};

// Time and scheduling of one event loop. All calls and callbacks run on the loop's thread.
class Clock {
 public:
  virtual ~Clock() = default;

  // Monotonic, and keeps advancing while the process is paused.
  virtual TimePoint now() const = 0;
  // May step in either direction. For file times and the expiry of credentials only.
  virtual std::chrono::system_clock::time_point get_wall_time() const = 0;

  // Runs `callback` after the I/O events of the current loop iteration, in posting order, which
  // makes it the point at which to flush a batch. It cannot be cancelled; see DeferredCall.
  virtual void post(Callback callback) = 0;
  // As post(), but may also wait for the callbacks that are posted later in the iteration. So one
  // system call or wakeup carries all of the iteration's output.
  virtual void post_flush(Callback callback) { post(std::move(callback)); }
  virtual TimerId start_timer(Duration delay, Callback callback) = 0;
  // Does nothing if the timer has fired or is firing.
  virtual void cancel_timer(TimerId timer) = 0;
};

// A one-shot timer that is cancelled on destruction. Its callback may restart or destroy it.
class Timer {
 public:
  explicit Timer(Clock& clock) : clock_(clock) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  // Replaces the pending callback, if any.
  void start(Duration delay, Callback callback);
  void cancel();
  bool is_pending() const { return id_.has_value(); }

 private:
  Clock& clock_;
  std::optional<TimerId> id_;
};

// Returns the next multiple of the largest power of two that is at most `max_delay`, which is
// positive. Timers with such deadlines expire together, and so share a wakeup.
TimePoint get_aligned_deadline(TimePoint now, Duration max_delay);

// Coalesces the schedule() calls of one loop iteration into one posted call of `callback`, which is
// cancelled on destruction.
class DeferredCall {
 public:
  DeferredCall(Clock& clock, Callback callback);
  DeferredCall(const DeferredCall&) = delete;
  DeferredCall& operator=(const DeferredCall&) = delete;

  void schedule();
  // As schedule(), with Clock::post_flush().
  void schedule_flush();

 private:
  struct State {
    Callback callback;
    bool is_scheduled = false;
  };

  Callback make_call() const;

  Clock& clock_;
  std::shared_ptr<State> state_;
};

}  // namespace ldfs
