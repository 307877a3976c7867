#include "manager/throughput_history.h"

#include <algorithm>
#include <utility>

namespace ldfs {
namespace {

// Spans several checkpoints, so that a server that slows down between two is noticed.
constexpr Duration kPeriod = 1h;
// One window alone may include a backlog of reports.
constexpr size_t kSustainedWindowCount = 3;

Throughput compute_maximum(const Throughput& left, const Throughput& right) {
  return {std::max(left.record_count, right.record_count),
          std::max(left.byte_count, right.byte_count)};
}

}  // namespace

void ThroughputHistory::add_window(const Throughput& throughput, TimePoint now) {
  if (now >= period_end_) {
    period_end_ = now + kPeriod;
    previous_period_peak_ = std::exchange(period_peak_, {});
  }
  recent_windows_.push_front(throughput);
  recent_windows_.resize(kSustainedWindowCount);
  Throughput sustained = throughput;
  for (const auto& [record_count, byte_count] : recent_windows_) {
    sustained = {std::min(sustained.record_count, record_count),
                 std::min(sustained.byte_count, byte_count)};
  }
  period_peak_ = compute_maximum(period_peak_, sustained);
}

Throughput ThroughputHistory::get_peak() const {
  return compute_maximum(period_peak_, previous_period_peak_);
}

Throughput ThroughputHistory::get_recent_mean() const {
  Throughput total;
  for (const auto& [record_count, byte_count] : recent_windows_) {
    total = {total.record_count + record_count, total.byte_count + byte_count};
  }
  return {total.record_count / kSustainedWindowCount, total.byte_count / kSustainedWindowCount};
}

}  // namespace ldfs
