#include "control/stall_detector.h"

#include <absl/algorithm/container.h>

#include <set>

#include "common/log.h"
#include "common/probe.h"

namespace ldfs {
namespace {

// No lag below this part of the failure timeout is acted on. A failover could fail overlapping
// writes, so their server gets the second.
constexpr double kMinTimeoutFraction = 0.4;
constexpr double kContendedTimeoutFraction = 2;
// A server lags if its lag is this many times the median.
constexpr int kMinLagRatio = 2;
// From this ratio, the others have spare capacity. A link has stalled if its lag is this many times
// that of its two servers.
constexpr int kLagRatio = 4;
// It must also be this many times the median, because congestion stalls single connections.
constexpr int kLinkLagRatio = 8;
// A lagging server that completes more than this is worth keeping, and the balancer relieves it.
constexpr double kMinWorkFraction = 0.1;
// The lag of a server that the balancer has relieved must reach this part of the failure timeout,
// and last as long. Its work on the queued records of its former groups is not acknowledged.
constexpr double kRelievedTimeoutFraction = 1.2;
// A link that completes more than this has a high latency only because its groups are in demand,
// or its share of a saturated network is small. The second applies once the median server has
// fallen to that fraction of its peak rate, as when all clients wait for the link.
constexpr double kMinLinkWorkFraction = 0.3;
constexpr double kBottleneckWorkFraction = 0.7;
// A server loses packets if its links to this many hosts have stalled within this many failure
// timeouts.
constexpr size_t kLossyHostCount = 3;
constexpr int kLossMemoryFailureTimeouts = 5;
// With more at once, the manager is probably overloaded, and failovers would add to its load.
constexpr size_t kMaxSilentCount = 4;

}  // namespace

Suspicions StallDetector::update_suspicions(ClusterView& view, const LoadMeter& meter,
                                            TimePoint now) {
  const std::span<const LoadSample> samples = meter.get_samples();
  now_ = now;
  histories_.resize(view.size(), {.last_timely_round = now, .stall_base_time = now});
  for (ServerId id = 0; id < view.size(); ++id) {
    refresh_history(view[id], histories_[id], samples[id], meter.get_client_delay());
  }
  evictions_.readmit_servers(view, meter.is_busy(options_), now);
  lag_meter_.add_samples(view, meter, now);
  for (ServerId id = 0; id < view.size(); ++id) {
    if (get_server_lag(view, id) <
        std::max(get_timeout(kMinTimeoutFraction), kMinLagRatio * lag_meter_.get_median_lag()))
      histories_[id].last_timely_round = now;
  }
  are_hosts_noisy_ = std::cmp_greater(std::ranges::count_if(samples, &LoadSample::was_late),
                                      std::max(kMaxSilentCount, view.size() / 8));
  const size_t silent_count = std::ranges::count_if(view, [](const ServerView& server) {
    return server.is_answering() && server.silent_round_count != 0;
  });
  if (silent_count > std::min(get_minority_size(view), kMaxSilentCount))
    overload_end_ = now + failure_timeout_;
  if (now < overload_end_) return {};
  Suspicions suspicions{.server_count = evict_silent_servers(view, samples)};
  suspicions.server_count += evict_slow_servers(view, meter.get_link_samples());
  suspicions.server_count += evict_lossy_servers(view, meter.get_link_samples());
  if (!evictions_.has_spare_server(view)) return suspicions;
  for (const auto& [id, partners] : find_stalled_links(view, meter.get_link_samples())) {
    for (const ServerId partner : partners) exclude_link(view, id, partner);
    suspicions.link_count += partners.size();
  }
  return suspicions;
}

void StallDetector::refresh_history(ServerView& server, History& history, const LoadSample& sample,
                                    Duration client_delay) {
  if (history.boot_id != server.heartbeat.sender.boot_id || !server.is_answering()) {
    history = {.boot_id = server.heartbeat.sender.boot_id,
               .last_timely_round = now_,
               .stall_base_time = now_};
  }
  if (now_ >= history.usual_silence_expiry) history.usual_silence = 0;
  const uint32_t last_count = std::exchange(history.silent_round_count,
                                            server.is_answering() ? server.silent_round_count : 0);
  if (server.silent_round_count < last_count) {
    if (server.is_stalled) hit_probe<"manager.wrong_suspicion">();
    history.usual_silence = std::max(history.usual_silence, last_count);
    history.usual_silence_expiry = now_ + options_.history_time;
  }
  if (!sample.is_late) history.earliest_suspicion_time = now_ + kLagRatio * client_delay;
  // The first report after a pause counts the pause as a stall of the partners.
  if (server.is_stalled || last_count + server.silent_round_count != 0) {
    history.stall_base_time = now_;
  }
  std::erase_if(server.unreachable_partners, [&](ServerId partner) {
    return now_ >= history.link_exclusions[partner].end_time;
  });
}

size_t StallDetector::evict_silent_servers(ClusterView& view, std::span<const LoadSample> samples) {
  size_t count = 0;
  for (ServerId id = 0; id < view.size(); ++id) {
    if (is_silent(view, id, samples[id]) &&
        evictions_.try_evict(
            view, id, EvictionCause::kSilence,
            fmt::format("it was silent for {} heartbeat intervals", view[id].silent_round_count),
            now_)) {
      hit_probe<"manager.silent_server_suspected">();
      ++count;
    }
  }
  return count;
}

size_t StallDetector::evict_slow_servers(ClusterView& view, std::span<const LinkSample> links) {
  size_t count = 0;
  for (const LinkSample& link : links) {
    if (link.primary == link.backup && view[link.primary].is_healthy() &&
        is_link_stalled(view, link) &&
        evictions_.try_evict(view, link.primary, EvictionCause::kSlowness,
                             fmt::format("its disk stalled for {} ms", link.stall_time / 1ms),
                             now_)) {
      hit_probe<"manager.stalled_server_suspected">();
      ++count;
    }
  }
  for (ServerId id = 0; id < view.size(); ++id) {
    if (!view[id].is_healthy() || view[id].is_needed_for_space || !has_lasting_lag(view, id))
      continue;
    const double work_fraction = compute_work_fraction(view, id);
    if (work_fraction < kMinWorkFraction &&
        evictions_.try_evict(
            view, id, EvictionCause::kSlowness,
            fmt::format("it completed {:.0f}% of the work of its peers, and its records waited "
                        "{} ms against their {} ms",
                        100 * work_fraction, get_server_lag(view, id) / 1ms,
                        lag_meter_.get_median_lag() / 1ms),
            now_)) {
      hit_probe<"manager.slow_server_evicted">();
      ++count;
    }
  }
  return count;
}

// A queue delays all links of a server alike. Retransmission timeouts stall one after another.
size_t StallDetector::evict_lossy_servers(ClusterView& view, std::span<const LinkSample> links) {
  std::set<ServerId> suspects;
  for (const LinkSample& link : links) {
    const auto is_unexplained = [&](ServerId id) {
      return view[id].is_healthy() && !view[id].is_slow &&
             std::min(link.stall_time, now_ - histories_[id].stall_base_time) >=
                 std::max({get_min_timeout(view[id]), kLagRatio * lag_meter_.get_median_lag(),
                           kMinLagRatio * lag_meter_.get_lag(id).lag});
    };
    if (link.stall_time < get_timeout(kMinTimeoutFraction) || link.primary == link.backup ||
        !is_unexplained(link.primary) || !is_unexplained(link.backup)) {
      continue;
    }
    histories_[link.primary].last_stall_times[link.backup] = now_;
    histories_[link.backup].last_stall_times[link.primary] = now_;
    suspects.insert({link.primary, link.backup});
  }
  size_t count = 0;
  for (const ServerId id : suspects) {
    std::set<std::string_view> hosts;
    std::set<std::string_view> domains;
    for (const auto& [partner, time] : histories_[id].last_stall_times) {
      if (now_ >= time + get_timeout(kLossMemoryFailureTimeouts) || !view[partner].is_healthy())
        continue;
      hosts.insert(view[partner].address);
      domains.insert(view[partner].failure_domain);
    }
    if (hosts.size() >= kLossyHostCount && domains.size() > 1 &&
        evictions_.try_evict(
            view, id, EvictionCause::kSlowness,
            fmt::format("its links to {} hosts stalled, as they do with packet loss", hosts.size()),
            now_)) {
      hit_probe<"manager.lossy_server_evicted">();
      histories_[id].last_stall_times.clear();
      ++count;
    }
  }
  return count;
}

// A failover could fail overlapping writes, so their server is replaced only once it is down.
// Where many heartbeats are late, one round of silence is usually just a longer stall of the host.
bool StallDetector::is_silent(const ClusterView& view, ServerId id,
                              const LoadSample& sample) const {
  const History& history = histories_[id];
  return view[id].silent_round_count >
             std::max(2 * history.usual_silence, are_hosts_noisy_ ? 1U : 0U) &&
         now_ >= history.earliest_suspicion_time && view[id].is_healthy() && sample.is_silent &&
         !view[id].has_recent_conflict() && (sample.is_awaited || has_waiting_clients(view));
}

// A server that the balancer has measured to be that slow has too few links left for a majority.
Duration StallDetector::get_server_lag(const ClusterView& view, ServerId id) const {
  const ServerLag& server = lag_meter_.get_lag(id);
  return view[id].is_slow && view[id].relative_capacity < kMinWorkFraction
             ? server.active_lag
             : std::min(server.lag, server.active_lag);
}

bool StallDetector::has_lasting_lag(const ClusterView& view, ServerId id) const {
  const Duration lagging_time = now_ - histories_[id].last_timely_round;
  return lagging_time >= get_min_timeout(view[id]) &&
         (!view[id].is_slow || std::min(lagging_time, get_server_lag(view, id)) >=
                                   get_timeout(kRelievedTimeoutFraction));
}

// Once all clients wait for one server, its peers complete no more than it does. Their far shorter
// lag then shows that they could do as much as before.
double StallDetector::compute_work_fraction(const ClusterView& view, ServerId id) const {
  const bool have_peers_capacity =
      get_server_lag(view, id) >= kLagRatio * lag_meter_.get_median_lag();
  const double peer_rate =
      have_peers_capacity ? lag_meter_.get_peak_median_rate() : lag_meter_.get_median_rate();
  if (peer_rate == 0 && !have_peers_capacity) return 1;
  return lag_meter_.get_lag(id).work_rate / (peer_rate + 1);
}

Duration StallDetector::get_timeout(double fraction) const {
  return std::chrono::round<Duration>(fraction * failure_timeout_);
}

Duration StallDetector::get_min_timeout(const ServerView& server) const {
  return get_timeout(server.has_recent_conflict() ? kContendedTimeoutFraction
                                                  : kMinTimeoutFraction);
}

// A link whose server lags on most of its links is not at fault. A disk is, whatever they do.
bool StallDetector::is_link_stalled(const ClusterView& view, const LinkSample& link) const {
  Duration lag = link.stall_time;
  const bool has_cluster_slowed =
      lag_meter_.get_median_rate() < kBottleneckWorkFraction * lag_meter_.get_peak_median_rate();
  if (link.latency > std::max(lag, get_timeout(kMinTimeoutFraction)) &&
      lag_meter_.get_work_fraction(link) <
          (has_cluster_slowed ? kBottleneckWorkFraction : kMinLinkWorkFraction)) {
    lag = *link.latency;
  }
  if (lag < get_timeout(kMinTimeoutFraction) || is_link_broken(view, link.primary, link.backup)) {
    return false;
  }
  const Duration max_timeout = std::max(kMaxStallFailureTimeouts * failure_timeout_,
                                        kLagRatio * lag_meter_.get_median_delay());
  return std::ranges::all_of(std::array{link.primary, link.backup}, [&](ServerId id) {
    const ServerLag& server = lag_meter_.get_lag(id);
    const Duration timeout =
        std::max({get_min_timeout(view[id]), kLinkLagRatio * lag_meter_.get_median_lag(),
                  kLagRatio * server.recent_delay,
                  link.primary == link.backup ? Duration() : kLagRatio * server.lag});
    return !view[id].is_stalled &&
           std::min(lag, now_ - histories_[id].stall_base_time) >= std::min(timeout, max_timeout);
  });
}

TimePoint StallDetector::get_exclusion_start(ServerId id, ServerId partner) const {
  const auto found = histories_[id].link_exclusions.find(partner);
  return found == histories_[id].link_exclusions.end() ? TimePoint::min()
                                                       : found->second.get_start_time();
}

// Each link counts against the end that has more stalled or excluded links. A tie goes to the
// backup, since a hung disk looks like a broken link from the primary. If a stall has outlasted an
// exclusion, no spare could replace that end, so the other one is tried.
StallDetector::StalledPartners StallDetector::find_stalled_links(
    const ClusterView& view, std::span<const LinkSample> samples) const {
  std::set<std::pair<ServerId, ServerId>> ineffective_exclusions;
  std::vector<std::pair<ServerId, ServerId>> links;
  std::vector<size_t> counts(view.size());
  for (ServerId primary = 0; primary < view.size(); ++primary) {
    for (const ServerId partner : view[primary].unreachable_partners) {
      ++counts[primary];
      ++counts[partner];
    }
  }
  for (const LinkSample& link : samples) {
    if (link.primary == link.backup || !is_link_stalled(view, link)) continue;
    for (const auto [id, partner] :
         {std::pair(link.primary, link.backup), std::pair(link.backup, link.primary)}) {
      if (get_exclusion_start(id, partner) >
          std::max(get_exclusion_start(partner, id), now_ - link.stall_time)) {
        ineffective_exclusions.emplace(id, partner);
      }
    }
    links.emplace_back(link.primary, link.backup);
    ++counts[link.primary];
    ++counts[link.backup];
  }
  StalledPartners stalled;
  for (auto [partner, suspect] : links) {
    if (std::pair(counts[partner], partner) > std::pair(counts[suspect], suspect) &&
        (counts[partner] > counts[suspect] ||
         absl::c_linear_search(links, std::pair(suspect, partner)))) {
      std::swap(partner, suspect);
    }
    if (ineffective_exclusions.contains({suspect, partner})) std::swap(partner, suspect);
    if (!absl::c_linear_search(stalled[suspect], partner)) stalled[suspect].push_back(partner);
  }
  return stalled;
}

void StallDetector::exclude_link(ClusterView& view, ServerId id, ServerId partner) {
  hit_probe<"manager.link_suspected">();
  Exclusion& exclusion = histories_[id].link_exclusions[partner];
  exclusion.start(options_, now_);
  view[id].unreachable_partners.push_back(partner);
  log_warning("avoiding the link between servers {:?} and {:?} for {} s: it has stalled",
              view[id].name, view[partner].name, exclusion.duration / 1s);
}

}  // namespace ldfs
