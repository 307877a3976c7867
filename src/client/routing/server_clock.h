#pragma once

#include <optional>
#include <vector>

#include "ordering/conflict_rule.h"

namespace ldfs {

// Whether a call whose age a server has reported started before one that has run for `elapsed`.
constexpr bool is_provably_older(Duration age, Duration elapsed) {
  return age - age / kClockDriftDivisor > elapsed;
}

// Bounds on the monotonic clock of one server, from its fastest requests and replies. They
// order the starts of two calls more closely than the messages of those calls can if they wait in
// a queue. Old samples are kept, so the bounds at the start of a long call stay narrow.
class ServerClock {
 public:
  // The server read `reading` within the client's interval `call`. A reading of another clock, or
  // one that contradicts the bounds, replaces them.
  void record_reply(Interval<TimePoint> call, ServerTime reading);

  // These two return the bounds at the client's `time`, or nothing before the first reply.
  std::optional<ServerTime> find_upper_bound(TimePoint time) const {
    if (!clock_id_) return std::nullopt;
    return ServerTime{*clock_id_, get_upper_bound(time)};
  }
  std::optional<ServerTime> find_lower_bound(TimePoint time) const {
    if (!clock_id_) return std::nullopt;
    return ServerTime{*clock_id_, get_lower_bound(time)};
  }
  // Returns the lower bound for `clock_id`, if it is the present or the previous one.
  std::optional<Duration> find_lower_bound(ClockId clock_id, TimePoint time) const;
  // These two require a reply.
  Duration get_upper_bound(TimePoint time) const { return upper_samples_.extrapolate(time); }
  Duration get_lower_bound(TimePoint time) const { return lower_samples_.extrapolate(time); }

 private:
  // The samples of one bound. Their distance grows with their age.
  class SampleHistory {
   public:
    // `sign` is 1 for the upper bound, and -1 for the lower one.
    explicit SampleHistory(int sign) : sign_(sign) {}

    void clear() { samples_.clear(); }
    void add_sample(TimePoint client_time, Duration server_time);
    Duration extrapolate(TimePoint time) const;

   private:
    struct Sample {
      TimePoint client_time;
      Duration server_time{};
    };

    Duration extrapolate(const Sample& sample, TimePoint time) const;

    int sign_;
    std::vector<Sample> samples_;  // Sorted by `client_time`.
  };

  std::optional<ClockId> clock_id_;
  SampleHistory upper_samples_{1};
  SampleHistory lower_samples_{-1};
  // Records keep the times that a clock has measured after its host has rebooted.
  std::optional<ClockId> previous_clock_id_;
  SampleHistory previous_lower_samples_{-1};
};

}  // namespace ldfs
