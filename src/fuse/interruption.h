#pragma once

#include <sys/types.h>

#include <atomic>

#include "common/status.h"
#include "runtime/clock.h"
#include "runtime/task.h"

namespace ldfs {

// Ends an operation with EINTR if it is still running one second after its caller got a fatal
// signal, SIGINT or SIGQUIT. Other signals wait, as on a local file system: programs that use
// timers or handle SIGTERM with a last checkpoint do not expect EINTR from a file.
class Interruption {
 public:
  // Awaits an operation directly, since each request of the kernel passes through it.
  class Awaiter : public std::suspend_always {
   public:
    Awaiter(Interruption& interruption, Task<Status> operation)
        : interruption_(interruption), operation_(std::move(operation)) {}

    std::coroutine_handle<> await_suspend(std::coroutine_handle<> waiter) {
      interruption_.waiter_ = waiter;
      return operation_.await_suspend(waiter);
    }
    Status await_resume();

   private:
    Interruption& interruption_;
    Task<Status> operation_;
  };

  Interruption(Clock& clock, pid_t thread_id) : thread_id_(thread_id), timer_(clock) {}

  // Await it at once. It gives the result of `operation`, or cancels it.
  Awaiter run_operation(Task<Status> operation) { return {*this, std::move(operation)}; }
  // For the kernel's INTERRUPT request. It reports only the first signal, so this starts polling.
  void check_signals();
  // Polls for `signals`, for which the kernel sends no such request.
  void watch_blocked_signals(uint64_t signals);
  void set_error_number(int error_number) { error_number_ = error_number; }
  void disable() { is_enabled_ = false; }
  // Ends the operation at once on a signal of any kind, also on an earlier one.
  void enable_for_any_signal();
  // Whether a signal may still cancel the operation without another INTERRUPT request.
  bool is_polling() const { return timer_.is_pending(); }
  // Thread-safe.
  bool is_caller_killed() const { return is_caller_killed_; }

 private:
  // Runs from `timer_`, so never inside the operation. It may destroy this object.
  void cancel_operation();

  pid_t thread_id_;
  int error_number_ = EINTR;
  uint64_t watched_signals_ = 0;
  bool is_enabled_ = true;
  bool is_enabled_for_any_signal_ = false;
  std::atomic<bool> is_caller_killed_ = false;
  bool is_cancelled_ = false;
  std::coroutine_handle<> waiter_;
  Timer timer_;
};

}  // namespace ldfs
