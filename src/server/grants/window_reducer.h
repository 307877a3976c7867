#pragma once

#include <cmath>

#include "common/types.h"

namespace ldfs {

// Another job's single requests wait behind the granted pieces in the network, where no server can
// reorder them. So beside a blocked job, this finds the smallest part of a GrantWindow that keeps
// most of the disk's rate. journal/fair-shares.md has the measurements.
class WindowReducer {
 public:
  double get_fraction() const { return fraction_; }

  void record_blocked_job(TimePoint now) { end_time_ = now + kBlockedJobTime; }

  // Call it when the disk gets requests after an idle period.
  void restart_measurement(TimePoint now) {
    start_time_ = now;
    is_active_ = false;
    fraction_ = 1;
  }

  // `is_limit` is whether clients have waited for grants during most of the sample.
  void add_sample(double bytes_per_second, bool is_limit, TimePoint now) {
    if (is_active_ && now >= activation_time_ + kMaxActiveTime) restart_measurement(now);
    mean_rate_ += (bytes_per_second - mean_rate_) / 4;
    const bool was_active = std::exchange(
        is_active_, now < end_time_ && now >= start_time_ + kWarmUpTime && mean_rate_ > 0);
    if (!is_active_ || !was_active) {
      activation_time_ = now;
      slow_mean_rate_ = full_rate_ = mean_rate_;
      fraction_ = is_active_ ? kInitialFraction : 1;
      return;
    }
    slow_mean_rate_ += (bytes_per_second - slow_mean_rate_) / 16;
    // With the whole window, a lower rate has another cause.
    full_rate_ = fraction_ == 1 ? slow_mean_rate_ : std::max(full_rate_, slow_mean_rate_);
    const double deficit = kMinRateFraction - (is_limit ? bytes_per_second / full_rate_ : 1);
    fraction_ = std::clamp(fraction_ * std::exp(kGain * deficit), kMinFraction, 1.0);
  }

 private:
  static constexpr Duration kBlockedJobTime = 1s;
  // The rate of the whole window is measured for this long after an idle period, and again after
  // kMaxActiveTime, since it may have been rising.
  static constexpr Duration kWarmUpTime = 1s;
  static constexpr Duration kMaxActiveTime = 8s;
  static constexpr double kMinRateFraction = 0.85;
  static constexpr double kInitialFraction = 1.0 / 8;
  static constexpr double kMinFraction = 1.0 / 32;
  static constexpr double kGain = 1.5;

  TimePoint start_time_;
  TimePoint activation_time_;
  TimePoint end_time_;
  bool is_active_ = false;
  double fraction_ = 1;
  double mean_rate_ = 0;
  double slow_mean_rate_ = 0;
  double full_rate_ = 0;
};

}  // namespace ldfs
