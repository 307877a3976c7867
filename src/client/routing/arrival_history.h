#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/conflict.h"

namespace ldfs {

// The times at which recent requests arrived at one server process, on its clock. Unlike the bounds
// of ServerClock, these follow from causality alone, and so hold even if a clock stands still.
class ArrivalHistory {
 public:
  // `send_time` is the client's time before it sent the request.
  void record_arrival(TimePoint send_time, ServerTime arrival_time) {
    if (std::exchange(clock_id_, arrival_time.clock_id) != arrival_time.clock_id) samples_.clear();
    if (!samples_.empty() && send_time < samples_.back().send_time + kMinSampleDistance) return;
    if (samples_.size() == kMaxSamples) samples_.erase(samples_.begin());
    samples_.push_back({send_time, arrival_time.time});
  }

  // Returns a time of the server that has followed the client's `time`, if one is known.
  std::optional<ServerTime> find_arrival_after(TimePoint time) const {
    const auto found = std::ranges::upper_bound(samples_, time, {}, &Sample::send_time);
    if (found == samples_.end()) return std::nullopt;
    return ServerTime{clock_id_, found->arrival_time};
  }

 private:
  static constexpr Duration kMinSampleDistance = 4ms;
  static constexpr size_t kMaxSamples = 64;

  struct Sample {
    TimePoint send_time;
    Duration arrival_time{};
  };

  ClockId clock_id_{};
  std::vector<Sample> samples_;  // Sorted by `send_time`.
};

}  // namespace ldfs
