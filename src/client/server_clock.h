#pragma once

#include <optional>

#include "client/resend_reservation.h"

namespace ldfs {

// An upper bound on the monotonic clock of one server process, from its fastest recent request.
class ServerClock {
 public:
  // The server read `server_time` after the client had sent the request at `send_time`.
  void record_reply(TimePoint send_time, Duration server_time) {
    if (server_time < get_upper_bound(send_time)) sample_ = {send_time, server_time};
  }

  // Returns the bound at the client's `time`, or Duration::max() before the first reply.
  Duration get_upper_bound(TimePoint time) const {
    if (!sample_) return Duration::max();
    const Duration elapsed = time - sample_->first;
    return sample_->second + elapsed + (std::chrono::abs(elapsed) / kClockDriftDivisor);
  }

 private:
  std::optional<std::pair<TimePoint, Duration>> sample_;
};

}  // namespace ldfs
