// When the call behind a record started. docs/internals/ordering.md describes the clocks.
#pragma once

#include "common/types.h"

namespace ldfs {

// The rates of two monotonic clocks differ by less than one part in this many. NTP slews a clock by
// at most one part in 2,000.
inline constexpr int kServerDriftDivisor = 500;

// Returns a lower bound on what any other clock has measured while one has measured `duration`.
constexpr Duration subtract_drift(Duration duration) {
  return duration - (std::chrono::abs(duration) / kServerDriftDivisor);
}

// Identifies the monotonic clock of one server, from a boot of its host until the next. Unlike a
// BootId, it outlives the process. 0 is no clock.
using ClockId = uint64_t;

// A record's times on the clock of a server that has received it. Copies keep them.
struct MeasuredTimes {
  ClockId clock_id = 0;
  Duration start_time{};  // Of its call: an upper bound for data, and a lower one for a tombstone.
  Duration receive_time{};  // The calls behind all records up to this one had started by then.

  bool operator==(const MeasuredTimes&) const = default;
};

// The times that a store has kept for the record at `version`.
struct StoredTimes {
  Version version;
  MeasuredTimes measured;
  // Upper bounds on the same times on the present clock. They differ only after a reboot.
  TimePoint max_start_time;
  TimePoint max_receive_time;
};

// A record with a write id that the recovery of a store has found in the log after its snapshot.
struct ReplayedWrite {
  uint64_t sequence = 0;
  InodeId inode = 0;
  MeasuredTimes times;
  GroupId group = 0;
  Epoch epoch = 0;
};

}  // namespace ldfs
