#include "control/backlog_meter.h"

#include <algorithm>
#include <cmath>

namespace ldfs {
namespace {

constexpr double kMeanRateDecay = 0.93;  // For each round.
// Half of what the replication windows queue at a server that works at its limit.
constexpr Duration kMinOwnDelay = 30ms;

}  // namespace

void BacklogMeter::add_sample(const LoadSample& sample) {
  ++round_count_;
  rates_[round_count_ % rates_.size()] = sample.rate;
  waiting_bytes_[round_count_ % waiting_bytes_.size()] = sample.waiting_bytes;
  mean_rate_ = std::lerp(sample.rate, mean_rate_, kMeanRateDecay);
  if (sample.delay > 0s) queue_length_ = sample.queue_length;
  own_delay_ = std::max({sample.delay, sample.disk_stall_time, own_delay_ * 4 / 5});
}

double BacklogMeter::get_peak_rate() const { return std::ranges::max(rates_); }

// The median ignores the burst of late acknowledgements with which a blocked group resumes.
double BacklogMeter::compute_backlog_seconds(double min_rate) const {
  auto sorted_bytes = waiting_bytes_;
  std::ranges::sort(sorted_bytes);
  return sorted_bytes[sorted_bytes.size() / 2] / (std::max(get_peak_rate(), min_rate) + 1);
}

bool BacklogMeter::has_own_queue(double min_queue_length) const {
  return own_delay_ >= kMinOwnDelay && queue_length_ >= min_queue_length;
}

}  // namespace ldfs
