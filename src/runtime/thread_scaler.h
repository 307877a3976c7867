#pragma once

#include <vector>

#include "runtime/threaded_loop_group.h"

namespace ldfs {

// Runs the loops of a group on as few threads as their load allows. Loops that share a thread wake
// no thread for each other, and their buffers stay in one core's cache. Use it on the main loop.
// See journal/server-wakeups.md.
class ThreadScaler {
 public:
  // The loads, as shares of a thread's time, up to which threads merge and from which one splits.
  struct Thresholds {
    double max_merged_load = 0;
    double split_load = 0;
  };
  // A device is normally the limit, and further threads only add wakeups.
  static constexpr Thresholds kDeviceThresholds{0.9, 0.92};
  // On tmpfs the loops copy the data. Synchronous clients wait for them, and never saturate one.
  static constexpr Thresholds kMemoryThresholds{0.5, 0.6};

  explicit ThreadScaler(ThreadedLoopGroup& group, Thresholds thresholds = kDeviceThresholds);
  ThreadScaler(const ThreadScaler&) = delete;
  ThreadScaler& operator=(const ThreadScaler&) = delete;
  ~ThreadScaler();

 private:
  // Measures the share of the time in which the thread of each loop was busy.
  class LoadMeter {
   public:
    LoadMeter(ThreadedLoopGroup& group, TimePoint now);
    Duration get_elapsed_time(TimePoint now) const { return now - start_time_; }
    // Returns the loads since the previous call, by loop.
    std::vector<double> take_loads(TimePoint now);

   private:
    ThreadedLoopGroup& group_;
    TimePoint start_time_;
    std::vector<Duration> busy_times_;
  };

  void check_loads();
  void split_threads(TimePoint now);
  void merge_threads(TimePoint now);
  Duration get_split_interval() const;

  ThreadedLoopGroup& group_;
  Thresholds thresholds_;
  Clock& clock_;
  LoadMeter split_meter_;
  LoadMeter merge_meter_;
  bool is_idle_ = false;
  DeferredCall check_;
  Timer timer_;
};

}  // namespace ldfs
