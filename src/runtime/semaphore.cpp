#include "runtime/semaphore.h"

namespace ldfs {

Semaphore::Semaphore(Clock& clock, uint64_t capacity)
    : clock_(clock), state_(std::make_shared<State>(State{capacity})) {}

Task<Semaphore::Permit> Semaphore::acquire(uint64_t unit_count) {
  if (state_->waiters.empty() && unit_count <= state_->available_count) {
    co_return take_units(state_, unit_count);
  }
  const auto future = std::make_shared<Future<Permit>>(clock_);
  state_->waiters.push_back({unit_count, future});
  co_return co_await *future;
}

Semaphore::Permit Semaphore::take_units(const std::shared_ptr<State>& state, uint64_t unit_count) {
  state->available_count -= unit_count;
  return {state.get(), [weak_state = std::weak_ptr(state), unit_count](void* /*unused*/) {
            if (const auto live_state = weak_state.lock()) release_units(live_state, unit_count);
          }};
}

void Semaphore::release_units(const std::shared_ptr<State>& state, uint64_t unit_count) {
  state->available_count += unit_count;
  for (; !state->waiters.empty(); state->waiters.pop_front()) {
    const Waiter& waiter = state->waiters.front();
    const auto future = waiter.future.lock();
    if (!future) continue;
    if (waiter.unit_count > state->available_count) return;
    future->set_value(take_units(state, waiter.unit_count));
  }
}

}  // namespace ldfs
