#pragma once

#include "common/types.h"

namespace ldfs {

// Spaces repeated attempts at growing intervals, and starts over after a period without attempts.
class Backoff {
 public:
  TimePoint get_next_time() const { return next_time_; }

  // Returns the delay until the next attempt.
  Duration record_attempt(TimePoint now) {
    const bool is_repeated = delay_ > 0s && now < next_time_ + 2 * kMaxDelay;
    delay_ = is_repeated ? std::min(delay_ * 3 / 2, kMaxDelay) : kMinDelay;
    next_time_ = now + delay_;
    return delay_;
  }

 private:
  static constexpr Duration kMinDelay = 1ms;
  static constexpr Duration kMaxDelay = 250ms;

  TimePoint next_time_ = TimePoint::min();
  Duration delay_{};
};

}  // namespace ldfs
