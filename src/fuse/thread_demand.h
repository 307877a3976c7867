#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <cstddef>

#include "common/types.h"

namespace ldfs {

// Computes how many I/O threads a mount needs from the busy time of its loops. Each thread has its
// own connections, and a handover adds wakeups to a call, so it uses as few as the load allows.
class ThreadDemand {
 public:
  ThreadDemand(size_t max_thread_count, TimePoint now)
      : max_thread_count_(max_thread_count), sample_time_(now), needed_time_(now) {}

  bool needs_sample(TimePoint now) const { return now >= sample_time_ + kSampleInterval; }
  // `busy_time` is the total of all loops since their start. Returns the number of I/O threads.
  size_t add_sample(TimePoint now, Duration busy_time) {
    const double busy_loop_count = std::chrono::duration<double>(busy_time - busy_time_) /
                                   std::chrono::duration<double>(now - sample_time_);
    const auto loop_count = static_cast<size_t>(std::ceil(busy_loop_count / kTargetUtilization));
    const size_t needed_count = loop_count <= 1 ? 0 : std::min(loop_count, max_thread_count_);
    recent_max_count_ = std::max(recent_max_count_, needed_count);
    if (needed_count >= thread_count_ || now >= needed_time_ + kShrinkDelay) {
      // After a long pause, the samples before it do not count.
      thread_count_ = now >= sample_time_ + kShrinkDelay ? needed_count : recent_max_count_;
      needed_time_ = now;
      recent_max_count_ = 0;
    }
    sample_time_ = now;
    busy_time_ = busy_time;
    return thread_count_;
  }

 private:
  static constexpr Duration kSampleInterval = 4ms;
  static constexpr Duration kShrinkDelay = 200ms;
  static constexpr double kTargetUtilization = 0.7;

  size_t max_thread_count_;
  size_t thread_count_ = 0;
  size_t recent_max_count_ = 0;  // Of the samples since `needed_time_`.
  TimePoint sample_time_;
  TimePoint needed_time_;  // When `thread_count_` was last set or confirmed.
  Duration busy_time_{};
};

}  // namespace ldfs
