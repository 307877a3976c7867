#pragma once

#include <sys/types.h>

#include "common/status.h"
#include "runtime/future.h"

namespace ldfs {

// Ends an operation with EINTR if it is still running one second after its caller got a fatal
// signal, SIGINT or SIGQUIT. Other signals wait, as on a local file system: programs that use
// timers or handle SIGTERM with a last checkpoint do not expect EINTR from a file.
class Interruption {
 public:
  Interruption(Clock& clock, pid_t thread_id)
      : thread_id_(thread_id), result_(clock), timer_(clock) {}

  // Returns the result of `operation`, or cancels it.
  Task<Status> run_operation(Task<Status> operation);
  // For the kernel's INTERRUPT request. It reports only the first signal, so this starts polling.
  void check_signals();
  void disable() { is_enabled_ = false; }
  // Ends the operation at once on a signal of any kind, also on an earlier one.
  void enable_for_any_signal();
  bool is_caller_killed() const { return is_caller_killed_; }

 private:
  pid_t thread_id_;
  bool is_enabled_ = true;
  bool is_enabled_for_any_signal_ = false;
  bool is_caller_killed_ = false;
  Future<Status> result_;
  Timer timer_;
};

}  // namespace ldfs
