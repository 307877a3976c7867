// Synchronization between the coroutines and callbacks of one event loop. A waiter always resumes
// from a posted callback, never inside the call that wakes it, and may be cancelled at any time.
#pragma once

#include <coroutine>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "runtime/clock.h"
#include "runtime/task.h"

namespace ldfs {

// A value that is set once and awaited once. Copies share the state: give one to the producer.
template <typename T>
class Future {
  struct State {
    Clock* clock = nullptr;
    std::optional<T> value;
    std::coroutine_handle<> waiter;
  };

 public:
  explicit Future(Clock& clock) : state_(std::make_shared<State>(State{&clock})) {}

  bool is_ready() const { return state_->value.has_value(); }

  // The first value wins, so a result and a timeout can race.
  void set_value(T value) const {
    if (is_ready()) return;
    state_->value.emplace(std::move(value));
    if (!state_->waiter) return;
    state_->clock->post([state = state_] {
      if (state->waiter) std::exchange(state->waiter, {}).resume();
    });
  }

  auto operator co_await() const {
    struct Awaiter {
      std::shared_ptr<State> state;

      ~Awaiter() { state->waiter = {}; }
      bool await_ready() const { return state->value.has_value(); }
      void await_suspend(std::coroutine_handle<> waiter) { state->waiter = waiter; }
      T await_resume() { return std::move(state->value).value(); }
    };
    return Awaiter{state_};
  }

 private:
  std::shared_ptr<State> state_;
};

// A condition variable. Waiters recheck their predicate in a loop.
class Condition {
 public:
  explicit Condition(Clock& clock) : clock_(clock) {}

  Task<> wait();
  // Returns false on timeout.
  Task<bool> wait_for(Duration timeout);
  void notify_all();

 private:
  using WaiterList = std::list<Future<bool>>;

  Task<bool> wait_on(Future<bool> future);

  Clock& clock_;
  std::shared_ptr<WaiterList> waiters_ = std::make_shared<WaiterList>();
};

Task<> sleep_for(Clock& clock, Duration delay);

// Awaits `task` and stores its result in `future`.
template <typename T>
Task<> forward_result(Task<T> task, Future<T> future) {
  future.set_value(co_await task);
}

// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<T>> wait_for_all(Clock& clock, std::vector<Task<T>> tasks) {
  TaskGroup group;
  std::vector<Future<T>> futures;
  for (Task<T>& task : tasks) {
    group.spawn(forward_result(std::move(task), futures.emplace_back(clock)));
  }
  std::vector<T> results;
  results.reserve(futures.size());
  for (const Future<T>& future : futures) results.push_back(co_await future);
  co_return results;
}

// Returns the result of `task`, or cancels it and returns `timeout_result` after `timeout`.
template <typename T>
Task<T> run_with_timeout(Clock& clock, Task<T> task, Duration timeout,
                         std::type_identity_t<T> timeout_result) {
  const Future<T> result(clock);
  Timer timer(clock);
  timer.start(timeout, [&] { result.set_value(std::move(timeout_result)); });
  TaskGroup group;
  group.spawn(forward_result(std::move(task), result));
  co_return co_await result;
}

}  // namespace ldfs
