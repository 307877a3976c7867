#include "runtime/future.h"

#include <absl/cleanup/cleanup.h>

namespace ldfs {

Task<> Condition::wait() { co_await wait_on(Future<bool>(clock_)); }

Task<bool> Condition::wait_for(Duration timeout) {
  const Future<bool> future(clock_);
  Timer timer(clock_);
  timer.start(timeout, [future] { future.set_value(false); });
  co_return co_await wait_on(future);
}

void Condition::notify_all() {
  for (const Future<bool>& waiter : *waiters_) waiter.set_value(true);
}

Task<bool> Condition::wait_on(Future<bool> future) {
  // The list is shared because a waiter may be cancelled after this condition is destroyed.
  const absl::Cleanup remove_waiter = [waiters = waiters_,
                                       position = waiters_->insert(waiters_->end(), future)] {
    waiters->erase(position);
  };
  co_return co_await future;
}

Task<> sleep_for(Clock& clock, Duration delay) {
  const Future<bool> expired(clock);
  Timer timer(clock);
  timer.start(delay, [expired] { expired.set_value(true); });
  co_await expired;
}

}  // namespace ldfs
