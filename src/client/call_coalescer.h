#pragma once

#include <functional>
#include <map>
#include <memory>

#include "common/status.h"
#include "runtime/future.h"

namespace ldfs {

// Runs one call at a time for each key. Callers that arrive during a call share the next one, since
// the running one may miss a change that preceded them.
template <typename Key, typename Value>
class CallCoalescer {
 public:
  using Result = StatusOr<Value>;
  // Gets the deadline. It must own its data, and be equivalent for all callers with one key.
  using Call = std::function<Task<Result>(TimePoint)>;

  explicit CallCoalescer(Clock& clock) : clock_(clock) {}

  Task<Result> run_call(Key key, TimePoint deadline, Call call) {
    const Future<Result> result(clock_);
    auto timer = std::make_unique<Timer>(clock_);
    timer->start(std::max(deadline - clock_.now(), 0ns), [result] {
      result.set_value(make_error(ETIMEDOUT, "timed out waiting for a shared request"));
    });
    const auto [position, is_first] = next_waiters_.try_emplace(std::move(key));
    position->second.push_back({result, deadline, std::move(timer)});
    if (is_first) calls_.spawn(serve_waiters(position, std::move(call)));
    co_return co_await result;
  }

  bool is_running(const Key& key) const { return next_waiters_.contains(key); }

 private:
  struct Waiter {
    Future<Result> result;
    TimePoint deadline;
    std::unique_ptr<Timer> timer;
  };
  using WaiterMap = std::map<Key, std::vector<Waiter>>;

  Task<> serve_waiters(WaiterMap::iterator position, Call call) {
    while (!position->second.empty()) {
      const std::vector<Waiter> waiters = std::exchange(position->second, {});
      const TimePoint deadline = std::ranges::max_element(waiters, {}, &Waiter::deadline)->deadline;
      // These callers get the call's own timeout error, which names the cause.
      for (const Waiter& waiter : waiters) {
        if (waiter.deadline == deadline) waiter.timer->cancel();
      }
      const Result result = co_await call(deadline);
      for (const Waiter& waiter : waiters) waiter.result.set_value(result);
    }
    next_waiters_.erase(position);
  }

  Clock& clock_;
  WaiterMap next_waiters_;  // Has an entry for each key with a running call.
  TaskGroup calls_;
};

}  // namespace ldfs
