#include "control/lag_meter.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <string_view>

namespace ldfs {
namespace {

// An idle link keeps its lag for this long. Once all writers wait for one server, only the idle
// links show that the others work.
constexpr Duration kLinkMemory = 10s;
// A link counts as active for this long after a sample, since a busy primary's report can be late.
constexpr Duration kActiveTime = 250ms;
// The servers' lags are computed only while some link has this lag, far below any timeout.
constexpr Duration kMinRelevantLag = 100ms;
// An ended stall counts up to this length, since a longer one was a fault, and decays over this
// time.
constexpr Duration kMaxUsualStallTime = 500ms;
constexpr Duration kStallMemory = 3s;
// A shorter backlog also occurs while a single request waits for its grant.
constexpr Duration kMinBacklogDelay = 50ms;
constexpr Duration kBacklogMemory = 10s;
constexpr Duration kRateMemory = 10s;
// For each round.
constexpr double kSmoothingWeight = 0.1;
constexpr double kSustainedRateDecay = 0.998;

double compute_decay(Duration age, Duration memory) {
  return std::exp(-convert_to_seconds(age) / convert_to_seconds(memory));
}

Duration decay_stall_time(Duration stall_time, Duration age) {
  return std::chrono::duration_cast<Duration>(stall_time * compute_decay(age, kStallMemory));
}

template <typename Value>
Value find_nth_smallest(std::vector<Value>& values, size_t index) {
  if (values.empty()) return {};
  std::ranges::nth_element(values, values.begin() + static_cast<ptrdiff_t>(index));
  return values[index];
}

// Returns the longest lag that over half of `lags` reach.
Duration compute_majority_lag(std::vector<Duration>& lags) {
  return find_nth_smallest(lags, (lags.size() - 1) / 2);
}

// Each element is the index of a partner's failure domain, and the lag of the link to it.
using PartnerLags = std::vector<std::pair<size_t, Duration>>;

Duration compute_server_lag(PartnerLags& partners, size_t cluster_domain_count) {
  std::ranges::sort(partners);
  std::vector<Duration> domain_lags;
  for (auto first = partners.begin(); first != partners.end();) {
    const auto last = std::ranges::upper_bound(partners, std::pair(first->first, Duration::max()));
    domain_lags.push_back(first[(last - first - 1) / 2].second);
    first = last;
  }
  const size_t witness_count = cluster_domain_count > 2 ? domain_lags.size() : partners.size();
  return witness_count < 2 ? Duration() : compute_majority_lag(domain_lags);
}

}  // namespace

void LagMeter::add_samples(const ClusterView& view, const LoadMeter& meter, TimePoint now) {
  lags_.resize(view.size());
  for (ServerId id = 0; id < view.size(); ++id) {
    const LoadSample& sample = meter.get_samples()[id];
    ServerLag& server = lags_[id];
    server.lag = {};
    // Its groups have no records while an epoch change waits for it, behind its heartbeat.
    server.active_lag = sample.is_late ? now - view[id].heartbeat_time : Duration();
    // While it is awaited without any answer, its queue has not become shorter.
    if (sample.delay > 0s || !sample.is_awaited) {
      server.recent_delay = std::max(sample.delay, server.recent_delay * 9 / 10);
    }
    server.recent_disk_stall_time =
        std::max(view[id].get_disk_stall_time(id), server.recent_disk_stall_time * 9 / 10);
    if (!view[id].is_answering()) server.recent_delay = server.recent_disk_stall_time = {};
  }
  update_links(view, meter.get_link_samples(), now);
  if (std::ranges::any_of(
          lags_, [](const ServerLag& server) { return server.active_lag >= kMinRelevantLag; })) {
    update_server_lags(view);
  }
  update_work(view, meter.get_samples(), now);
  update_medians(view, now);
  update_bulk_job_age(meter.get_samples(), now);
}

void LagMeter::Direction::add_sample(const LinkSample& sample, TimePoint now) {
  latency = sample.latency.value_or(latency);
  lag = std::max(latency, sample.stall_time);
  const Duration age = now - sample_time;
  active_latency = sample.latency.value_or(age <= kActiveTime ? active_latency : Duration());
  const Duration last_stall_time = std::exchange(stall_time, sample.stall_time);
  ended_stall_time =
      std::max(decay_stall_time(ended_stall_time, age),
               sample.latency ? std::min(last_stall_time, kMaxUsualStallTime) : Duration());
  work_rate = (work_rate * compute_decay(age, kWorkWindow)) +
              (static_cast<double>(sample.completed_bytes) / convert_to_seconds(kWorkWindow));
  sample_time = now;
}

void LagMeter::update_links(const ClusterView& view, std::span<const LinkSample> samples,
                            TimePoint now) {
  const auto is_in_use = [&](ServerId first, ServerId second) {
    return view[first].is_healthy() && view[second].is_healthy();
  };
  for (const LinkSample& sample : samples) {
    if (sample.primary == sample.backup || !is_in_use(sample.primary, sample.backup)) continue;
    Direction& direction =
        links_[std::minmax(sample.primary, sample.backup)][sample.primary > sample.backup ? 1 : 0];
    direction.add_sample(sample, now);
  }
  for (auto link = links_.begin(); link != links_.end();) {
    size_t expired_count = 0;
    for (Direction& direction : link->second) {
      for (const ServerId id : {link->first.first, link->first.second}) {
        if (now >= direction.sample_time + kActiveTime) break;
        lags_[id].active_lag = std::max(lags_[id].active_lag, direction.lag);
      }
      if (now < direction.sample_time + kLinkMemory) continue;
      direction = {};
      ++expired_count;
    }
    const bool is_kept = expired_count < 2 && is_in_use(link->first.first, link->first.second);
    link = is_kept ? std::next(link) : links_.erase(link);
  }
}

void LagMeter::update_server_lags(const ClusterView& view) {
  std::map<std::string_view, size_t> domain_indexes;
  std::vector<size_t> domains(view.size());
  for (ServerId id = 0; id < view.size(); ++id) {
    if (!view[id].is_healthy()) continue;
    domains[id] =
        domain_indexes.try_emplace(view[id].failure_domain, domain_indexes.size()).first->second;
  }
  std::vector<PartnerLags> partners(view.size());
  for (const auto& [servers, directions] : links_) {
    // A slow disk delays only the direction in which its server is the backup.
    const Duration lag = std::max(directions[0].lag, directions[1].lag);
    partners[servers.first].emplace_back(domains[servers.second], lag);
    partners[servers.second].emplace_back(domains[servers.first], lag);
  }
  for (ServerId id = 0; id < view.size(); ++id) {
    lags_[id].lag = compute_server_lag(partners[id], domain_indexes.size());
  }
}

void LagMeter::update_work(const ClusterView& view, std::span<const LoadSample> samples,
                           TimePoint now) {
  if (work_totals_.empty()) work_totals_.push_back({now - kWorkWindow});
  std::vector<uint64_t> totals = work_totals_.back().completed_bytes;
  totals.resize(view.size());
  for (ServerId id = 0; id < view.size(); ++id) totals[id] += samples[id].completed_bytes;
  work_totals_.push_back({now, totals});
  while (work_totals_[1].time + kWorkWindow <= now) work_totals_.pop_front();

  const auto compute_rate = [&](WorkTotals& start, ServerId id) {
    start.completed_bytes.resize(view.size());
    return static_cast<double>(totals[id] - start.completed_bytes[id]) /
           convert_to_seconds(now - start.time);
  };
  std::vector<double> rates;
  std::vector<double> recent_rates;
  for (ServerId id = 0; id < view.size(); ++id) {
    lags_[id].work_rate = compute_rate(work_totals_.front(), id);
    lags_[id].recent_work_rate = compute_rate(work_totals_[(work_totals_.size() - 1) / 2], id);
    if (!view[id].is_healthy()) continue;
    rates.push_back(lags_[id].work_rate);
    recent_rates.push_back(lags_[id].recent_work_rate);
  }
  median_rate_ = find_nth_smallest(rates, rates.size() / 2);
  peak_median_rate_ = std::max(peak_median_rate_, median_rate_);
  smoothed_median_rate_ += (median_rate_ - smoothed_median_rate_) * kSmoothingWeight;
  sustained_median_rate_ =
      std::max(sustained_median_rate_ * kSustainedRateDecay, smoothed_median_rate_);
  rate_samples_.push_back(
      {now, find_nth_smallest(recent_rates, recent_rates.size() / 2), smoothed_median_rate_});
  while (rate_samples_.front().time + kRateMemory < now) rate_samples_.pop_front();
}

void LagMeter::update_bulk_job_age(std::span<const LoadSample> samples, TimePoint now) {
  if (now >= backlog_expiry_) backlog_start_time_ = now;
  if (std::ranges::any_of(samples, [](const LoadSample& sample) {
        return sample.backlog_delay >= kMinBacklogDelay;
      })) {
    backlog_expiry_ = now + kBacklogMemory;
  }
  bulk_job_age_ = now - backlog_start_time_;
}

Duration LagMeter::compute_lost_time(TimePoint start_time) const {
  const auto first = std::ranges::lower_bound(rate_samples_, start_time, {}, &RateSample::time);
  double lost_seconds = 0;
  double usual_rate = 0;  // A job may have begun after `start_time`.
  for (auto sample = first; std::distance(sample, rate_samples_.end()) > 1; ++sample) {
    const RateSample& next = *std::next(sample);
    usual_rate = std::max(usual_rate, sample->smoothed_rate);
    lost_seconds += convert_to_seconds(next.time - sample->time) *
                    std::max(1 - (next.recent_rate / (usual_rate + 1)), 0.0);
  }
  return convert_to_duration(lost_seconds);
}

Duration LagMeter::find_other_lag(ServerId server, ServerId partner) const {
  std::vector<Duration> lags;
  for (ServerId other = 0; other < lags_.size(); ++other) {
    const auto found = links_.find(std::minmax(server, other));
    if (other == partner || found == links_.end()) continue;
    lags.push_back(std::max(found->second[0].lag, found->second[1].lag));
  }
  return find_nth_smallest(lags, lags.size() / 2);
}

Duration LagMeter::get_active_latency(const LinkSample& link) const {
  const auto found = links_.find(std::minmax(link.primary, link.backup));
  return found == links_.end() ? Duration()
                               : found->second[link.primary > link.backup ? 1 : 0].active_latency;
}

// A server's rate counts each direction of a link at both of its ends.
double LagMeter::get_work_fraction(const LinkSample& link) const {
  const auto found = links_.find(std::minmax(link.primary, link.backup));
  if (found == links_.end()) return 0;
  const double mean_rate = sustained_median_rate_ * static_cast<double>(lags_.size()) /
                           static_cast<double>(4 * links_.size());
  return found->second[link.primary > link.backup ? 1 : 0].work_rate / (mean_rate + 1);
}

void LagMeter::update_medians(const ClusterView& view, TimePoint now) {
  std::vector<Duration> lags;
  std::vector<Duration> delays;
  for (ServerId id = 0; id < view.size(); ++id) {
    if (!view[id].is_healthy()) continue;
    lags.push_back(
        std::max({lags_[id].lag, lags_[id].recent_delay, view[id].get_disk_stall_time(id)}));
    delays.push_back(lags_[id].recent_delay);
  }
  median_lag_ = find_nth_smallest(lags, lags.size() / 2);
  median_delay_ = find_nth_smallest(delays, delays.size() / 2);
  std::vector<Duration> stall_times;
  for (const auto& [servers, directions] : links_) {
    Duration& stall_time = stall_times.emplace_back();
    for (const Direction& direction : directions) {
      if (direction.ended_stall_time <= stall_time) continue;
      stall_time = std::max(
          stall_time, decay_stall_time(direction.ended_stall_time, now - direction.sample_time));
    }
  }
  usual_stall_time_ = find_nth_smallest(stall_times, (stall_times.size() - 1) / 2);
}

}  // namespace ldfs
