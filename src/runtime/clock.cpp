#include "runtime/clock.h"

#include <bit>
#include <utility>

namespace ldfs {

void Timer::start(Duration delay, Callback callback) {
  cancel();
  id_ = clock_.start_timer(delay, [this, callback = std::move(callback)]() mutable {
    id_.reset();
    callback();
  });
}

void Timer::cancel() {
  if (const auto id = std::exchange(id_, std::nullopt)) clock_.cancel_timer(*id);
}

TimePoint get_aligned_deadline(TimePoint now, Duration max_delay) {
  const Duration period(std::bit_floor<uint64_t>(max_delay.count()));
  return now + period - (now.time_since_epoch() % period);
}

DeferredCall::DeferredCall(Clock& clock, Callback callback)
    : clock_(clock), state_(std::make_shared<State>(State{std::move(callback)})) {}

void DeferredCall::schedule() {
  if (!std::exchange(state_->is_scheduled, true)) clock_.post(make_call());
}

void DeferredCall::schedule_flush() {
  if (!std::exchange(state_->is_scheduled, true)) clock_.post_flush(make_call());
}

Callback DeferredCall::make_call() const {
  return [weak_state = std::weak_ptr(state_)] {
    if (const auto state = weak_state.lock()) {
      state->is_scheduled = false;
      state->callback();
    }
  };
}

}  // namespace ldfs
