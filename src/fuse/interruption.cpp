#include "fuse/interruption.h"

#include <csignal>

#include "common/log.h"
#include "fuse/compatibility/caller.h"

namespace ldfs {
namespace {

constexpr uint64_t kInterruptingSignals = get_signal_bit(SIGKILL) | get_signal_bit(SIGINT) |
                                          get_signal_bit(SIGQUIT) | get_signal_bit(SIGABRT);
// The default action of every other signal ends the process.
constexpr uint64_t kNonfatalSignals = get_signal_bit(SIGCHLD) | get_signal_bit(SIGCONT) |
                                      get_signal_bit(SIGURG) | get_signal_bit(SIGWINCH) |
                                      get_signal_bit(SIGSTOP) | get_signal_bit(SIGTSTP) |
                                      get_signal_bit(SIGTTIN) | get_signal_bit(SIGTTOU);
constexpr Duration kPollInterval = 100ms;
// Cancelling a write resets its connection, which the node's other writers share.
constexpr Duration kCancellationDelay = 1s;

}  // namespace

Status Interruption::Awaiter::await_resume() {
  interruption_.timer_.cancel();
  // The operation is destroyed before the reply, which lets its caller continue.
  Task<Status> operation = std::move(operation_);
  return interruption_.is_cancelled_
             ? make_error(interruption_.error_number_, "the caller got a signal")
             : operation.await_resume();
}

void Interruption::cancel_operation() {
  is_cancelled_ = true;
  waiter_.resume();
}

void Interruption::enable_for_any_signal() {
  is_enabled_for_any_signal_ = true;
  if (timer_.is_pending()) check_signals();
}

void Interruption::watch_blocked_signals(uint64_t signals) {
  watched_signals_ = signals & kInterruptingSignals;
  if (watched_signals_ != 0 && !timer_.is_pending())
    timer_.start(kPollInterval, [this] { check_signals(); });
}

void Interruption::check_signals() {
  if (is_enabled_for_any_signal_ && is_enabled_) {
    timer_.start(0s, [this] { is_enabled_ ? cancel_operation() : check_signals(); });
    return;
  }
  const auto [pending, caught_or_ignored] = read_signal_masks(thread_id_, watched_signals_);
  is_caller_killed_ = (pending & ~caught_or_ignored & ~kNonfatalSignals) != 0;
  if (!is_caller_killed_ && (pending & kInterruptingSignals) == 0) {
    timer_.start(kPollInterval, [this] { check_signals(); });
    return;
  }
  timer_.start(kCancellationDelay, [this] {
    if (!is_enabled_) {
      if (!is_caller_killed_) check_signals();  // The kernel reports only the first signal.
      return;
    }
    log_warning("thread {}: cancelled its call after a signal", thread_id_);
    cancel_operation();
  });
}

}  // namespace ldfs
