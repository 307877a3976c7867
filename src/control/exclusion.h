#pragma once

#include <algorithm>

#include "control/control_options.h"

namespace ldfs {

// The time for which a server or link stays out of use. It doubles with each repetition.
struct Exclusion {
  Duration duration{};
  TimePoint end_time = TimePoint::min();

  TimePoint get_start_time() const { return end_time - duration; }
  bool is_recent(const ControlOptions& options, TimePoint now) const {
    return now < end_time + options.history_time;
  }
  void start(const ControlOptions& options, TimePoint now) {
    duration = std::clamp(is_recent(options, now) ? 2 * duration : Duration(),
                          options.min_exclusion_time, options.history_time);
    end_time = now + duration;
  }
};

}  // namespace ldfs
