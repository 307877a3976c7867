#include "runtime/signal_watch.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>
#include <atomic>

namespace ldfs {
namespace {

struct SignalEvent {
  // Never closed: a signal handler may still be running on another thread when its watch ends.
  std::atomic<int> descriptor = -1;
};

std::array<SignalEvent, NSIG> signal_events;

void handle_signal(int signal_number) {
  const int saved_errno = errno;
  eventfd_write(signal_events[signal_number].descriptor, 1);
  errno = saved_errno;
}

}  // namespace

StatusOr<std::unique_ptr<SignalWatch>> SignalWatch::create(EventLoop& loop, int signal_number,
                                                           Callback on_signal) {
  std::atomic<int>& descriptor = signal_events.at(signal_number).descriptor;
  if (descriptor < 0) descriptor = eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  if (descriptor < 0) return make_system_error("eventfd");
  std::unique_ptr<SignalWatch> result(new SignalWatch(signal_number, std::move(on_signal)));
  auto watch = loop.watch_descriptor(
      descriptor, EPOLLIN, [&self = *result](uint32_t) { self.dispatch_pending_signal(); });
  if (!watch.ok()) return watch.status();
  result->watch_ = *std::move(watch);
  return result;
}

void SignalWatch::dispatch_pending_signal() {
  eventfd_t count = 0;
  if (eventfd_read(signal_events.at(signal_number_).descriptor, &count) == 0) on_signal_();
}

SignalWatch::SignalWatch(int signal_number, Callback on_signal)
    : signal_number_(signal_number), on_signal_(std::move(on_signal)) {
  struct sigaction action{};
  action.sa_handler = handle_signal;
  action.sa_flags = SA_RESTART;
  const int result = sigaction(signal_number, &action, &previous_action_);
  LDFS_CHECK(result == 0, "signal_number={}", signal_number);
}

SignalWatch::~SignalWatch() { sigaction(signal_number_, &previous_action_, nullptr); }

}  // namespace ldfs
