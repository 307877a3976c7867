#pragma once

#include <functional>
#include <map>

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
    Timer timer(clock_);
    timer.start(std::max(deadline - clock_.now(), 0ns) + kTimeoutSlack, [&result] {
      result.set_value(make_error(ETIMEDOUT, "timed out waiting for a shared request"));
    });
    const auto [position, is_first] = next_waiters_.try_emplace(std::move(key));
    position->second.push_back({result, deadline});
    if (is_first) calls_.spawn(serve_waiters(position, std::move(call)));
    co_return co_await result;
  }

 private:
  struct Waiter {
    Future<Result> result;
    TimePoint deadline;
  };
  using WaiterMap = std::map<Key, std::vector<Waiter>>;

  // Lets a call with the same deadline report its error, which names the peer, first.
  static constexpr Duration kTimeoutSlack = 1ms;

  Task<> serve_waiters(WaiterMap::iterator position, Call call) {
    while (!position->second.empty()) {
      const std::vector<Waiter> waiters = std::exchange(position->second, {});
      const Result result =
          co_await call(std::ranges::max(waiters, {}, &Waiter::deadline).deadline);
      for (const Waiter& waiter : waiters) waiter.result.set_value(result);
    }
    next_waiters_.erase(position);
  }

  Clock& clock_;
  WaiterMap next_waiters_;  // Has an entry for each key with a running call.
  TaskGroup calls_;
};

}  // namespace ldfs
