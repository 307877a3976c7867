#pragma once

#include <deque>

#include "common/types.h"

namespace ldfs {

// What the whole cluster replicated in one window. A change of the record size moves the two counts
// in opposite directions, so only a fall of both is a loss of throughput.
struct Throughput {
  uint64_t record_count = 0;
  uint64_t byte_count = 0;

  // Whether neither count exceeds `percentage` of that in `reference`.
  bool is_at_most(uint64_t percentage, const Throughput& reference) const {
    return 100 * record_count <= percentage * reference.record_count &&
           100 * byte_count <= percentage * reference.byte_count;
  }
};

// Remembers the highest throughput that lasted for several windows in the last one to two hours.
class ThroughputHistory {
 public:
  void add_window(const Throughput& throughput, TimePoint now);
  Throughput get_peak() const;
  Throughput get_recent_mean() const;

 private:
  std::deque<Throughput> recent_windows_;
  TimePoint period_end_;
  Throughput period_peak_;
  Throughput previous_period_peak_;
};

}  // namespace ldfs
