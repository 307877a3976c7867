// What one server's recent samples say about the work that waits for it.
#pragma once

#include <array>

#include "control/load_meter.h"

namespace ldfs {

class BacklogMeter {
 public:
  // Call it once in each heartbeat round.
  void add_sample(const LoadSample& sample);

  // Of the last second. A short stall of the host does not lower it.
  double get_peak_rate() const;
  // A mean over one or two seconds.
  double get_mean_rate() const { return mean_rate_; }
  // The time that the server needs for its backlog, at no less than `min_rate`.
  double compute_backlog_seconds(double min_rate) const;
  // A primary also has a backlog while it waits for a slow backup, but no such queue.
  bool has_own_queue(double min_queue_length) const;

 private:
  size_t round_count_ = 0;
  // Both are ring buffers.
  std::array<double, 10> rates_{};
  std::array<double, 5> waiting_bytes_{};
  double mean_rate_ = 0;
  double queue_length_ = 0;  // The last known one. A stalled disk acknowledges nothing.
  Duration own_delay_{};     // A decaying maximum.
};

}  // namespace ldfs
