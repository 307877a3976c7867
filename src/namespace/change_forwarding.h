// Only the leader executes requests. The other managers pass them to it, so that a
// client needs a working link to only one manager.
#pragma once

#include <memory>

#include "protocol/namespace_messages.h"
#include "protocol/request_outcome.h"
#include "transport/channel.h"

namespace ldfs {

// Allows for a difference of 1% between the rates of two monotonic clocks.
inline Duration compute_max_drift(Duration duration) { return duration / 100; }

// Returns `timing` for a manager whose clock showed `reading` between the local times `send_time`
// and `reply_time`. Neither precedes `timing.manager_time`.
inline CallTiming convert_timing(CallTiming timing, Duration reading, TimePoint send_time,
                                 TimePoint reply_time) {
  const Duration min_elapsed = send_time.time_since_epoch() - timing.manager_time;
  const Duration max_elapsed = reply_time.time_since_epoch() - timing.manager_time;
  const Duration timeout = timing.min_timeout - max_elapsed;
  return {reading, timing.min_age + min_elapsed, timeout - compute_max_drift(timeout),
          timing.max_age + max_elapsed};
}

// Makes one attempt at the leader. A failure of the connection is no final outcome.
template <typename Request>
Task<StatusOr<typename Request::Reply>> forward_change(Clock& clock,
                                                       std::shared_ptr<Channel> leader,
                                                       ForwardedChange<Request> change,
                                                       Duration timeout) {
  const std::shared_ptr<Connection> connection = leader->get_connection();
  const auto convert_failure = [&](RequestOutcome outcome, const Status& status) {
    return make_outcome_error(outcome, "the leading manager {} is unavailable: {}",
                              leader->get_address(), get_message(status));
  };
  // Each request with a CallTiming has one.
  if (std::optional<Duration>& min_send_time = change.origin.min_send_time) {
    [[maybe_unused]] const TimePoint send_time = clock.now();
    const auto reading = co_await leader->call(ReadManagerClockRequest{}, timeout);
    // A new connection could reach a process with another clock.
    if (!reading.ok() || connection->is_closed()) {
      co_return convert_failure(RequestOutcome::kNotApplied, reading.status());
    }
    const Duration max_elapsed = clock.now().time_since_epoch() - *min_send_time;
    min_send_time = reading->time - max_elapsed - compute_max_drift(max_elapsed);
    if constexpr (requires { change.request.timing; }) {
      if (std::optional<CallTiming>& timing = change.request.timing)
        timing = convert_timing(*timing, reading->time, send_time, clock.now());
    }
  }
  auto reply = co_await leader->call(std::move(change), timeout);
  if (reply.ok() || (!connection->is_closed() && get_errno(reply.status()) != ETIMEDOUT)) {
    co_return reply;
  }
  const bool is_unsent = connection->is_closed() && !connection->is_established();
  co_return convert_failure(is_unsent ? RequestOutcome::kNotApplied : RequestOutcome::kUnknown,
                            reply.status());
}

}  // namespace ldfs
