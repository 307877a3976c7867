#pragma once

#include <optional>

#include "protocol/data_messages.h"

namespace ldfs {

// The rates of two monotonic clocks differ by less than one part in this many. NTP slews a clock by
// at most one part in 2,000.
inline constexpr int kClockDriftDivisor = 500;

// Whether a call whose age a server has reported started before one that has run for `elapsed`.
constexpr bool is_provably_older(Duration age, Duration elapsed) {
  return age - age / kClockDriftDivisor > elapsed;
}

// Bounds on the monotonic clock of one server process, from its fastest recent request and reply.
// They order the starts of two calls more closely than the messages of those calls can if they
// wait in a queue.
class ServerClock {
 public:
  // The server read `reading` within the client's interval `call`. A reading of another process, or
  // one that contradicts the bounds, replaces them.
  void record_reply(Interval<TimePoint> call, ServerTime reading) {
    const bool is_consistent = boot_id_ == reading.boot_id &&
                               reading.time <= get_upper_bound(call.end) &&
                               reading.time >= get_lower_bound(call.begin);
    if (!is_consistent || reading.time < get_upper_bound(call.begin))
      upper_sample_ = {call.begin, reading.time};
    if (!is_consistent || reading.time > get_lower_bound(call.end))
      lower_sample_ = {call.end, reading.time};
    boot_id_ = reading.boot_id;
  }

  // These two return the bounds at the client's `time`, or nothing before the first reply.
  std::optional<ServerTime> find_upper_bound(TimePoint time) const {
    if (!boot_id_) return std::nullopt;
    return ServerTime{*boot_id_, get_upper_bound(time)};
  }
  std::optional<ServerTime> find_lower_bound(TimePoint time) const {
    if (!boot_id_) return std::nullopt;
    return ServerTime{*boot_id_, get_lower_bound(time)};
  }
  // These two require a reply.
  Duration get_upper_bound(TimePoint time) const { return upper_sample_.extrapolate(time, 1); }
  Duration get_lower_bound(TimePoint time) const { return lower_sample_.extrapolate(time, -1); }

 private:
  struct Sample {
    TimePoint client_time;
    Duration server_time{};

    Duration extrapolate(TimePoint time, int drift_sign) const {
      const Duration elapsed = time - client_time;
      return server_time + elapsed + (drift_sign * std::chrono::abs(elapsed) / kClockDriftDivisor);
    }
  };

  std::optional<BootId> boot_id_;
  Sample upper_sample_;
  Sample lower_sample_;
};

}  // namespace ldfs
