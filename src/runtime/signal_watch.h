#pragma once

#include <csignal>
#include <memory>

#include "runtime/event_loop.h"

namespace ldfs {

// Runs a callback on an event loop when the process gets a signal, and restores the previous action
// on destruction. It changes no signal mask, so threads and child processes need no preparation.
// A signal has at most one watch at a time.
class SignalWatch {
 public:
  static StatusOr<std::unique_ptr<SignalWatch>> create(EventLoop& loop, int signal_number,
                                                       Callback on_signal);
  SignalWatch(const SignalWatch&) = delete;
  SignalWatch& operator=(const SignalWatch&) = delete;
  ~SignalWatch();

  // Runs the callback now if the signal has arrived since its last run.
  void dispatch_pending_signal();

 private:
  SignalWatch(int signal_number, Callback on_signal);

  int signal_number_;
  Callback on_signal_;
  std::unique_ptr<Watch> watch_;
  struct sigaction previous_action_{};
};

}  // namespace ldfs
