#pragma once

#include "runtime/future.h"
#include "runtime/signal_watch.h"

namespace ldfs::cli {

// Turns SIGINT, SIGTERM and SIGHUP into EINTR while it exists, so that a command can clean up.
class InterruptWatch {
 public:
  explicit InterruptWatch(EventLoop& loop) : loop_(loop), interrupted_(loop.get_runtime().clock) {}

  Status install_handlers();
  // Fails if a signal has arrived, even one that the event loop has not dispatched yet.
  Status check_signals();
  // Returns the result of `task`, or cancels it and fails `grace_period` after a signal.
  Task<Status> run_task(Task<Status> task, Duration grace_period = 0s);

 private:
  Task<Status> wait_for_signal(Duration grace_period);

  EventLoop& loop_;
  Status status_;
  Condition interrupted_;
  std::vector<std::unique_ptr<SignalWatch>> watches_;
};

}  // namespace ldfs::cli
