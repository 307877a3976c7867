#pragma once

#include "protocol/namespace_messages.h"
#include "transport/connection.h"

namespace ldfs {

// Reads the manager's clock, sets `request.timing` for a call from `start_time` to `deadline`, and
// sends `request`. The caller keeps `connection` alive.
template <typename Request>
Task<StatusOr<typename Request::Reply>> call_with_timing(Clock& clock, Connection& connection,
                                                         Request request, TimePoint start_time,
                                                         TimePoint deadline) {
  constexpr int kDriftDivisor = 100;
  constexpr Duration kMaxPreciseRoundTrip = 10ms;
  TimePoint send_time = clock.now();
  auto reading = co_await connection.call(ReadManagerClockRequest{}, deadline - send_time);
  // A reading that has waited for the end of an outage would understate the call's age by as much.
  if (reading.ok() && clock.now() - send_time > kMaxPreciseRoundTrip) {
    send_time = clock.now();
    reading = co_await connection.call(ReadManagerClockRequest{}, deadline - send_time);
  }
  LDFS_CO_RETURN_IF_ERROR(reading.status());
  const TimePoint reply_time = clock.now();
  const Duration timeout = deadline - reply_time;
  request.timing = {reading->time, send_time - start_time, timeout - (timeout / kDriftDivisor),
                    reply_time - start_time};
  co_return co_await connection.call(request, timeout);
}

}  // namespace ldfs
