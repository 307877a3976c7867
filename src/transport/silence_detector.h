#pragma once

#include "transport/connection.h"

namespace ldfs {

// Tells a dead peer from a slow one with keepalives. It counts silence in checks and not in elapsed
// time, so that a pause of this process adds only one interval. Use a new one for each connection.
class SilenceDetector {
 public:
  // Call it repeatedly while waiting for the peer; only one call in each `interval` counts. Returns
  // the time for which the peer has been silent, in whole intervals.
  Duration check_connection(Connection& connection, TimePoint now, Duration interval);
  bool has_unanswered_keepalive(const Connection& connection, TimePoint now) const;

 private:
  TimePoint check_time_ = TimePoint::min();
  TimePoint keepalive_time_ = TimePoint::min();
  int64_t silent_check_count_ = 0;
};

// Returns once a SilenceDetector has counted `timeout` on `connection`.
Task<> wait_for_silence(Clock& clock, std::shared_ptr<Connection> connection, Duration timeout);

}  // namespace ldfs
