#include "control/capacity_estimator.h"

#include <algorithm>
#include <utility>

namespace ldfs {
namespace {

// A server is saturated if its delay is this many times the median, in this many consecutive
// rounds.
constexpr int kSaturationDelayRatio = 2;
constexpr int kSaturationSampleCount = 3;
// For each sample.
constexpr double kMeanRateDecay = 0.7;
// The peak rate during a queue decays over this many times the duration of a transient queue.
constexpr double kPeakMemoryFactor = 20;
// The further rounds that are needed unless its links have twice that delay.
constexpr int kBacklogRoundCount = 5;
// A queue must also last this many times as long as those that have ended by themselves.
constexpr int kTransientFactor = 5;
// The queues of equal, saturated servers grow and shrink at random. So while the median server has
// this delay, one that reaches this fraction of the median rate needs a queue of this many rounds.
constexpr Duration kMinSaturatedClusterDelay = 25ms;
constexpr double kEqualRateFraction = 0.75;
constexpr int kEqualServerRoundCount = 25;
// With this many times that delay, it has the others' rate only because all clients wait for it.
constexpr int kBottleneckDelayRatio = 10;
// Of that delay and those rates, for each round.
constexpr double kSustainedDecay = 0.9;
// The headroom that a server is assumed to have, for each time that its delay fits into that of
// the saturated servers, beyond three times the ratio of saturation.
constexpr double kHeadroomPerDelayRatio = 0.05;
constexpr double kMaxHeadroom = 0.25;
// The headroom above a measured capacity grows with the square of its age, and is 1 at this age.
constexpr Duration kMeasurementLifetime = 30s;
// A backlog that exceeds the mean by this much, in this many consecutive rounds, is to be gone
// after about the horizon. The stall of a host causes a shorter one.
constexpr Duration kMinExcessBacklog = 700ms;
constexpr int kExcessBacklogRoundCount = 10;
constexpr Duration kBacklogHorizon = 3s;
// The backlog of a slow backup waits for the grants of its primaries. Only its delay shows it.
constexpr int kBackupBacklogFactor = 3;

}  // namespace

void CapacityEstimator::add_samples(std::span<const LoadSample> samples, TimePoint now) {
  const Duration elapsed = now - std::exchange(now_, now);
  histories_.resize(samples.size());
  estimates_.resize(samples.size());
  for (ServerId server = 0; server < samples.size(); ++server) {
    histories_[server].link_delay = samples[server].delay + options_.delay_margin;
    histories_[server].delay = histories_[server].link_delay + samples[server].backlog_delay;
  }
  // All servers have a backlog when a checkpoint starts, which would hide the slow ones.
  const Duration max_link_delay = compute_max_delay(samples, &History::link_delay);
  const Duration max_delay = compute_max_delay(samples, &History::delay);
  if (max_delay == Duration::max()) transient_round_count_ = 0;  // The load has ended.
  mark_equal_servers(samples);
  for (ServerId server = 0; server < samples.size(); ++server) {
    const History& history = histories_[server];
    update_estimate(server, samples[server],
                    history.link_delay / kSaturationDelayRatio >= max_link_delay,
                    (history.link_delay >= max_link_delay || history.delay >= max_delay) &&
                        samples[server].queue_length >= options_.min_queue_length);
  }
  update_optimistic_rates(samples, elapsed);
  update_backlog_factors(samples);
}

// Under deep lists, a server with a tenth too much load is never saturated by the other rules,
// because all have long queues. Its backlog still grows, and becomes the checkpoint's tail.
void CapacityEstimator::update_backlog_factors(std::span<const LoadSample> samples) {
  // At its capacity, since a primary that waits for a slow backup has a low rate.
  const auto compute_backlog_seconds = [&](ServerId server) {
    return convert_to_seconds(samples[server].backlog_delay) * samples[server].rate /
           (estimates_[server].proven_rate + 1);
  };
  double max_seconds = 0;
  for (ServerId server = 0; server < samples.size(); ++server)
    max_seconds = std::max(max_seconds, compute_backlog_seconds(server));
  double total_seconds = 0;
  int working_count = 0;
  for (ServerId server = 0; server < samples.size(); ++server) {
    const double seconds =
        compute_backlog_seconds(server) +
        std::min(kBackupBacklogFactor * convert_to_seconds(samples[server].delay), max_seconds);
    double& sustained_seconds = histories_[server].backlog_seconds;
    sustained_seconds = (kSustainedDecay * sustained_seconds) + ((1 - kSustainedDecay) * seconds);
    total_seconds += sustained_seconds;
    working_count += static_cast<int>(samples[server].rate > 0);
  }
  const double mean_seconds = total_seconds / std::max(working_count, 1);
  const double horizon_seconds = convert_to_seconds(kBacklogHorizon);
  for (ServerId server = 0; server < samples.size(); ++server) {
    History& history = histories_[server];
    CapacityEstimate& estimate = estimates_[server];
    const bool is_long =
        history.backlog_seconds > mean_seconds + convert_to_seconds(kMinExcessBacklog);
    history.excess_round_count = is_long ? history.excess_round_count + 1 : 0;
    estimate.has_excess_backlog =
        history.excess_round_count >=
        (history.is_equal ? kEqualServerRoundCount : kExcessBacklogRoundCount);
    const double factor =
        (horizon_seconds + mean_seconds) / (horizon_seconds + history.backlog_seconds);
    estimate.backlog_factor = estimate.has_excess_backlog ? factor : std::max(factor, 1.0);
  }
}

Duration CapacityEstimator::compute_max_delay(std::span<const LoadSample> samples,
                                              Duration History::* field) const {
  std::vector<Duration> delays;
  for (ServerId server = 0; server < samples.size(); ++server) {
    if (samples[server].delay > 0s) delays.push_back(histories_[server].*field);
  }
  if (delays.empty()) return Duration::max();
  // A relieved server drains its queue only slowly, and would hide the next saturated ones. So the
  // median omits one of the longest delays for each, up to half of all.
  const ptrdiff_t omitted_count = std::min(
      std::ranges::count_if(estimates_, &CapacityEstimate::was_saturated), std::ssize(delays) / 2);
  const auto median = delays.begin() + ((std::ssize(delays) - omitted_count - 1) / 2);
  std::ranges::nth_element(delays, median);
  return kSaturationDelayRatio * *median;
}

void CapacityEstimator::mark_equal_servers(std::span<const LoadSample> samples) {
  if (samples.empty()) return;
  std::vector<double> rates;
  std::vector<Duration> delays;
  for (ServerId server = 0; server < samples.size(); ++server) {
    double& rate = histories_[server].sustained_rate;
    rate = (kSustainedDecay * rate) + ((1 - kSustainedDecay) * samples[server].rate);
    rates.push_back(rate);
    delays.push_back(estimates_[server].was_saturated
                         ? Duration()
                         : samples[server].delay + samples[server].backlog_delay);
  }
  const ptrdiff_t median_index = (std::ssize(samples) - 1) / 2;
  std::ranges::nth_element(rates, rates.begin() + median_index);
  std::ranges::nth_element(delays, delays.begin() + median_index);
  cluster_delay_ = std::max(delays[median_index],
                            std::chrono::duration_cast<Duration>(kSustainedDecay * cluster_delay_));
  for (History& history : histories_) {
    history.is_equal = cluster_delay_ >= kMinSaturatedClusterDelay &&
                       history.delay < kBottleneckDelayRatio * cluster_delay_ &&
                       history.sustained_rate >= kEqualRateFraction * rates[median_index];
  }
}

void CapacityEstimator::suspend_measurement(ServerId server) {
  History& history = histories_[server];
  history.queued_sample_count = 0;
  history.resume_time = std::max(history.resume_time, now_ + history.link_delay);
}

void CapacityEstimator::update_estimate(ServerId server, const LoadSample& sample,
                                        bool has_slow_links, bool has_long_queue) {
  History& history = histories_[server];
  CapacityEstimate& estimate = estimates_[server];
  // A slow disk acknowledges in bursts, which can be several rounds apart.
  const int round_count = ++history.pending_round_count;
  if (sample.delay == 0s && sample.is_awaited && !sample.is_silent) return;
  history.pending_round_count = 0;
  const bool is_queued = has_long_queue && !sample.is_silent && now_ >= history.resume_time;
  const int sample_count = is_queued ? history.queued_sample_count + 1 : 0;
  if (sample_count == 0 && history.queued_sample_count > 1) {
    transient_round_count_ += (history.queued_round_count - transient_round_count_) /
                              static_cast<double>(estimates_.size());
  }
  history.queued_sample_count = sample_count;
  // The first sample with a queue is left out: the server was idle or paused for a part of it.
  if (sample_count == 2) history.mean_weight = history.peak_rate = 0;
  history.mean_weight = (history.mean_weight * kMeanRateDecay) + round_count;
  history.mean_rate += (sample.rate - (history.mean_rate * round_count)) / history.mean_weight;
  // A host's stalls both cause queues and lower the mean rate. The other servers are credited with
  // their best moments, so against its mean every noisy server would look slow in turn.
  // On quiet hosts a peak is only a burst of acknowledgements.
  const double peak_decay = 1 - (1 / (1 + (kPeakMemoryFactor * transient_round_count_)));
  history.peak_rate = std::max(history.peak_rate * peak_decay, history.mean_rate);
  history.queued_round_count = sample_count <= 1 ? 1 : history.queued_round_count + round_count;
  if (sample_count == 1) history.initial_delay = history.delay;
  const bool has_lasting_backlog =
      history.delay >= history.initial_delay &&
      history.queued_round_count >= kSaturationSampleCount + kBacklogRoundCount;
  estimate.is_saturated =
      sample_count >= kSaturationSampleCount && (has_slow_links || has_lasting_backlog) &&
      (!history.is_equal || history.queued_round_count >= kEqualServerRoundCount) &&
      history.queued_round_count >= kTransientFactor * transient_round_count_;
  if (estimate.is_saturated) {
    history.unsaturated_time = {};
    estimate.was_saturated = true;
    estimate.proven_rate = history.peak_rate;
  } else if (sample_count != 2) {
    estimate.proven_rate = std::max(estimate.proven_rate, history.mean_rate);
  }
}

void CapacityEstimator::update_optimistic_rates(std::span<const LoadSample> samples,
                                                Duration elapsed) {
  Duration total_delay{};
  int saturated_count = 0;
  for (ServerId server = 0; server < estimates_.size(); ++server) {
    if (!estimates_[server].is_saturated) continue;
    total_delay += std::max(histories_[server].delay, samples[server].mean_latency);
    ++saturated_count;
  }
  double total_rate = 0;
  double total_headroom = 0;
  for (ServerId server = 0; server < estimates_.size(); ++server) {
    History& history = histories_[server];
    CapacityEstimate& estimate = estimates_[server];
    estimate.optimistic_rate = estimate.proven_rate;
    total_rate += history.mean_rate;
    if (saturated_count == 0 || estimate.is_saturated) continue;
    history.unsaturated_time += elapsed;
    // With a backlog of its own, it has no headroom, however long the others' backlogs are.
    if (history.delay > kSaturationDelayRatio * history.link_delay) continue;
    const double ratio =
        convert_to_seconds(total_delay / saturated_count) / convert_to_seconds(history.delay);
    double rate = history.mean_rate *
                  (1 + std::clamp(kHeadroomPerDelayRatio * (ratio - (3 * kSaturationDelayRatio)),
                                  0.0, kMaxHeadroom));
    if (estimate.was_saturated) {
      const double age =
          convert_to_seconds(history.unsaturated_time) / convert_to_seconds(kMeasurementLifetime);
      rate = std::min(rate, estimate.proven_rate * (1 + (age * age)));
    }
    estimate.optimistic_rate = std::max(estimate.proven_rate, rate);
    total_headroom += std::max(rate - history.mean_rate, 0.0);
  }
  peak_cluster_rate_ = std::max(peak_cluster_rate_, total_rate);
  cluster_rate_ = std::max(peak_cluster_rate_, total_rate + total_headroom);
}

}  // namespace ldfs
