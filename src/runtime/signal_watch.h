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

 private:
  SignalWatch(int signal_number, std::unique_ptr<Watch> watch);

  int signal_number_;
  std::unique_ptr<Watch> watch_;
  struct sigaction previous_action_{};
};

}  // namespace ldfs
