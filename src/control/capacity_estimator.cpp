#include "control/capacity_estimator.h"

#include <algorithm>
#include <utility>

namespace ldfs {
namespace {

// A queue is long at this many times the median delay. A server is saturated after this many
// consecutive rounds with one, if its links have twice that delay.
constexpr int kSaturationDelayRatio = 2;
constexpr int kSaturationSampleCount = 3;
// For each sample.
constexpr double kMeanRateDecay = 0.7;
// The peak rate during a queue decays over this many times the duration of a transient queue.
constexpr double kPeakMemoryFactor = 20;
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
// A server is also saturated if its backlog exceeds the median by this much: for this many rounds,
// or at once if its rate has fallen below this fraction of its capacity. The stall of a host causes
// a shorter one. journal/long-checkpoints.md has the other values that were tried.
constexpr Duration kMinExcessBacklog = 400ms;
constexpr int kExcessBacklogRoundCount = 5;
constexpr double kSlowdownFraction = 0.7;
// That backlog is to be gone after about this time.
constexpr Duration kBacklogHorizon = 5s;
// A throttled disk has its full speed between its stalls. So after this many rounds, the mean rate
// counts if it is below this fraction of the peak.
constexpr int kBurstRoundCount = 10;
constexpr double kBurstFraction = 0.5;
// Of its capacity. Otherwise one late request under a light load would count as a long backlog.
constexpr double kMinDrainRateFraction = 0.1;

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
    measure_link_queue(server, samples[server],
                       history.link_delay / kSaturationDelayRatio >= max_link_delay,
                       (history.link_delay >= max_link_delay || history.delay >= max_delay) &&
                           samples[server].queue_length >= options_.min_queue_length);
  }
  measure_backlogs(samples);
  update_optimistic_rates(samples, elapsed);
}

// A server that is behind the others has worked at its limit, so its recent rate is its capacity,
// whatever it reached before. The others run out of work within seconds.
void CapacityEstimator::measure_backlogs(std::span<const LoadSample> samples) {
  std::vector<double> backlog_seconds;  // Indexed by ServerId.
  std::vector<double> working_seconds;
  for (ServerId server = 0; server < samples.size(); ++server) {
    BacklogMeter& backlog = histories_[server].backlog;
    backlog.add_sample(samples[server]);
    backlog_seconds.push_back(
        backlog.compute_backlog_seconds(kMinDrainRateFraction * estimates_[server].proven_rate));
    if (samples[server].rate > 0) working_seconds.push_back(backlog_seconds.back());
  }
  std::ranges::sort(working_seconds);
  const double median_seconds =
      working_seconds.empty() ? 0 : working_seconds[working_seconds.size() / 2];
  const double horizon_seconds = convert_to_seconds(kBacklogHorizon);
  for (ServerId server = 0; server < samples.size(); ++server) {
    History& history = histories_[server];
    CapacityEstimate& estimate = estimates_[server];
    const bool is_behind =
        backlog_seconds[server] > median_seconds + convert_to_seconds(kMinExcessBacklog) &&
        history.backlog.has_own_queue(options_.min_queue_length) && !samples[server].is_silent &&
        now_ >= history.resume_time;
    history.excess_round_count = is_behind ? history.excess_round_count + 1 : 0;
    const double rate = history.backlog.get_peak_rate();
    const bool has_slowed = rate < kSlowdownFraction * estimate.proven_rate;
    estimate.backlog_factor = 1;
    if (history.excess_round_count < (has_slowed ? 1 : kExcessBacklogRoundCount)) continue;
    const double mean_rate = history.backlog.get_mean_rate();
    const bool works_in_bursts =
        history.excess_round_count >= kBurstRoundCount && mean_rate < kBurstFraction * rate;
    record_saturation(server, works_in_bursts ? mean_rate : rate);
    estimate.backlog_factor =
        (horizon_seconds + median_seconds) / (horizon_seconds + backlog_seconds[server]);
  }
}

void CapacityEstimator::record_saturation(ServerId server, double rate) {
  CapacityEstimate& estimate = estimates_[server];
  estimate.is_saturated = estimate.was_saturated = true;
  estimate.proven_rate = histories_[server].peak_rate = rate;
  histories_[server].unsaturated_time = {};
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

void CapacityEstimator::measure_link_queue(ServerId server, const LoadSample& sample,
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
  estimate.is_saturated = false;
  if (sample_count >= kSaturationSampleCount && has_slow_links &&
      (!history.is_equal || history.queued_round_count >= kEqualServerRoundCount) &&
      history.queued_round_count >= kTransientFactor * transient_round_count_) {
    record_saturation(server, history.peak_rate);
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
