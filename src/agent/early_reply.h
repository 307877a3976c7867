#pragma once

#include <coroutine>
#include <optional>

#include "runtime/clock.h"

namespace ldfs {

// The reply that a request of the kernel gets if its only transfer succeeds for all bytes. An I/O
// thread then sends it without waking the main loop, and the request's task continues before the
// main loop processes another request. That task must end without waiting for anything.
struct EarlyReply {
  Callback send;                       // Thread-safe. It owns what it sends.
  std::optional<TimePoint> send_time;  // Set if an I/O thread has called `send`, or is about to.
};

// Such a task waits with this, since a Future would resume it only after the next request.
struct HandleAwaiter : std::suspend_always {
  std::coroutine_handle<>& waiter;

  void await_suspend(std::coroutine_handle<> handle) const { waiter = handle; }
};

}  // namespace ldfs
