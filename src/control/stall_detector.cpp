#include "control/stall_detector.h"

#include <absl/algorithm/container.h>

#include <set>

#include "common/log.h"
#include "common/probe.h"

namespace ldfs {
namespace {

// A fault must last for this part of the failure timeout. A failover could fail overlapping writes,
// so their server gets the second.
constexpr double kMinTimeoutFraction = 0.4;
constexpr double kContendedTimeoutFraction = 2;
// A server lags if its lag is this many times the median, and half of the minimum timeout.
constexpr int kMinLagRatio = 2;
// From this ratio, the others have spare capacity. A link has stalled if its lag is this many times
// that of its two servers, and exceeds the minimum timeout by this many usual stall times.
constexpr int kLagRatio = 4;
// It must also be this many times the median, because congestion stalls single connections.
constexpr int kLinkLagRatio = 8;
// A lagging server that completes more than this is worth keeping, and the balancer relieves it.
constexpr double kMinWorkFraction = 0.1;
// The lag of a server that the balancer has relieved must reach this part of the failure timeout,
// and last as long. Its work on the queued records of its former groups is not acknowledged.
constexpr double kRelievedTimeoutFraction = 1.2;
constexpr int kReliefFailureTimeouts = 2;   // For which the loss of a few roles counts as a relief.
constexpr double kVerySlowCapacity = 0.25;  // Of the average server's.
// A link that completes more than this has a high latency only because its groups are in demand,
// or its share of a saturated network is small. The second applies once the median server has
// fallen to that fraction of its sustained rate, as when all clients wait for the link.
constexpr double kMinLinkWorkFraction = 0.3;
constexpr double kBottleneckWorkFraction = 0.7;
constexpr int kLossMemoryFailureTimeouts = 3;
// An evicted server with the only complete copy of a group keeps it through a stall of this length.
constexpr double kLastingStallTimeoutFraction = 3;
// The other servers of a bulk job have queued work, and an eviction leaves groups with a single
// complete member. So a fault may cost the job this part of its age, up to the second constant.
constexpr double kMaxLostAgeFraction = 0.1;
constexpr double kMaxLostTimeoutFraction = 5;
// Throttled disks recover from stalls of up to 5 s.
constexpr double kMaxHiddenStallTimeoutFraction = 6;
// A fault that has lasted for more of the job's age may have lowered its rate from the start.
constexpr double kMaxHiddenAgeFraction = 0.25;
constexpr int kIdleMemoryRoundCount = 50;
// Up to this many servers can be silent or late at once by their own faults.
constexpr size_t kMaxSilentCount = 4;
// From this delay of the clients' bytes, the other servers have work for some rounds.
constexpr Duration kMinLoadedDelay = 50ms;
constexpr uint32_t kLoadedSilentRoundCount = 3;

// Returns the number of silent rounds that may be due to the load on the hosts or on this manager.
uint32_t count_excused_rounds(const ClusterView& view, const LoadMeter& meter, bool is_busy) {
  const size_t silent_count = std::ranges::count_if(view, [](const ServerView& server) {
    return server.is_answering() && server.silent_round_count != 0;
  });
  if (silent_count > 2 * get_minority_size(view)) return UINT32_MAX;
  if (silent_count > std::min(get_minority_size(view), kMaxSilentCount) ||
      meter.get_client_delay() >= kMinLoadedDelay) {
    return kLoadedSilentRoundCount;
  }
  const size_t late_count = std::ranges::count_if(meter.get_samples(), &LoadSample::was_late);
  if (late_count <= std::max(kMaxSilentCount, view.size() / 8)) return 0;
  return is_busy ? kLoadedSilentRoundCount : 1;
}

// Of the links on which `server` is the primary, and of its disk.
Duration find_longest_stall(const ServerView& server) {
  Duration stall_time{};
  for (const PeerReport& peer : server.heartbeat.peers) {
    stall_time = std::max(stall_time, peer.stall_time);
  }
  return stall_time;
}

}  // namespace

Suspicions StallDetector::update_suspicions(ClusterView& view, const LoadMeter& meter,
                                            TimePoint now) {
  round_time_ = std::min(now - std::exchange(now_, now), failure_timeout_);
  histories_.resize(view.size(), {.last_timely_round = now, .stall_base_time = now});
  for (ServerId id = 0; id < view.size(); ++id) refresh_history(view[id], histories_[id]);
  evictions_.readmit_servers(view, meter.is_busy(options_), now);
  lag_meter_.add_samples(view, meter, now);
  Suspicions suspicions{.server_count = evict_silent_servers(view, meter)};
  suspicions.server_count += evict_stalled_disks(view, meter.get_link_samples());
  suspicions.server_count += evict_slow_servers(view);
  suspicions.server_count += evict_lossy_servers(view);
  measure_evicted_servers(view, meter);
  if (!evictions_.has_spare_server(view)) return suspicions;
  for (const auto& [id, partners] : find_stalled_links(view, meter.get_link_samples())) {
    for (const ServerId partner : partners) exclude_link(view, id, partner);
    suspicions.link_count += partners.size();
  }
  return suspicions;
}

void StallDetector::record_packet_loss(ServerId id) {
  histories_[id].packet_loss_expiry = now_ + (kLossMemoryFailureTimeouts * failure_timeout_);
}

void StallDetector::refresh_history(ServerView& server, History& history) {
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
  // The first report after a pause counts the pause as a stall of the partners.
  if (server.is_stalled || last_count + server.silent_round_count != 0) {
    history.stall_base_time = now_;
  }
  std::erase_if(server.unreachable_partners, [&](ServerId partner) {
    return now_ >= history.link_exclusions[partner].end_time;
  });
}

// A failover could fail overlapping writes, so their server is replaced only once it is down.
size_t StallDetector::evict_silent_servers(ClusterView& view, const LoadMeter& meter) {
  const uint32_t excused_round_count = count_excused_rounds(view, meter, meter.is_busy(options_));
  size_t count = 0;
  for (ServerId id = 0; id < view.size(); ++id) {
    const LoadSample& sample = meter.get_samples()[id];
    const uint32_t round_count = view[id].silent_round_count;
    const Duration silent_time = now_ - view[id].heartbeat_time;
    // The overflowing queue of a very slow link silences a server too, which then needs a backoff.
    const EvictionCause cause = view[id].is_slow && view[id].relative_capacity < kVerySlowCapacity
                                    ? EvictionCause::kSlowness
                                    : EvictionCause::kSilence;
    if (round_count > std::max(2 * histories_[id].usual_silence, excused_round_count) &&
        view[id].is_healthy() && sample.is_silent && !view[id].has_recent_conflict() &&
        (sample.is_awaited || has_waiting_clients(view)) &&
        !is_fault_hidden(silent_time, silent_time) &&
        evictions_.try_evict(view, id, cause,
                             fmt::format("it was silent for {} heartbeat intervals", round_count),
                             now_)) {
      hit_probe<"manager.silent_server_suspected">();
      ++count;
    }
  }
  return count;
}

size_t StallDetector::evict_stalled_disks(ClusterView& view, std::span<const LinkSample> links) {
  size_t count = 0;
  for (const LinkSample& link : links) {
    if (link.primary == link.backup && view[link.primary].is_healthy() &&
        is_link_stalled(view, link) && !is_fault_hidden(link.stall_time, link.stall_time) &&
        evictions_.try_evict(view, link.primary, EvictionCause::kSlowness,
                             fmt::format("its disk stalled for {} ms", link.stall_time / 1ms),
                             now_)) {
      hit_probe<"manager.stalled_server_suspected">();
      ++count;
    }
  }
  return count;
}

size_t StallDetector::evict_slow_servers(ClusterView& view) {
  const Duration usual_idle_time = find_usual_idle_time();
  size_t count = 0;
  for (ServerId id = 0; id < view.size(); ++id) {
    ServerView& server = view[id];
    History& history = histories_[id];
    const ServerLag& measured = lag_meter_.get_lag(id);
    const Duration lag = get_server_lag(view, id);
    const bool has_queue = server.is_healthy() && lag >= get_timeout(kMinTimeoutFraction / 2);
    const double work_fraction = compute_work_fraction(measured.recent_work_rate, lag);
    const bool lags = has_queue && lag >= kMinLagRatio * lag_meter_.get_median_lag();
    // While the peers are busy, their own queues would hide its lag for a second or more.
    const bool does_little =
        work_fraction < kMinWorkFraction &&
        (lags || (has_queue && lag >= lag_meter_.get_median_lag() &&
                  lag_meter_.get_median_rate() >= options_.busy_bytes_per_second));
    history.ended_idle_time -= history.ended_idle_time / kIdleMemoryRoundCount;
    if (!does_little && server.is_healthy() && !server.is_slow) {
      history.ended_idle_time = std::max(history.ended_idle_time, history.idle_time);
    }
    history.idle_time = does_little ? history.idle_time + round_time_ : Duration();
    if (!lags && !does_little) history.last_timely_round = now_;
    const Duration lagging_time = now_ - history.last_timely_round;
    const bool may_leave = has_queue && !server.is_needed_for_space &&
                           evictions_.can_evict(view, id, EvictionCause::kSlowness);
    // A drain hands over groups too, after which the server spends its link on writes that it
    // refuses.
    if (server.mode == ServerMode::kDraining) server.relief_time = now_;
    const bool is_relieved =
        server.is_slow || now_ < server.relief_time + (kReliefFailureTimeouts * failure_timeout_);
    // Its recent work rate covers the half window before `idle_time`.
    const Duration fault_time = history.idle_time + (kWorkWindow / 2);
    const bool is_hidden = does_little && is_fault_hidden(fault_time);
    server.is_failing =
        may_leave && does_little && !is_relieved && !server.has_recent_conflict() && !is_hidden;
    if (!may_leave || is_hidden || fault_time < get_min_timeout(server) ||
        lagging_time < std::max(get_min_timeout(server), kLagRatio * usual_idle_time) ||
        !does_little || compute_work_fraction(measured.work_rate, lag) >= kMinWorkFraction ||
        (is_relieved && std::min(lagging_time, lag) < get_timeout(kRelievedTimeoutFraction))) {
      continue;
    }
    hit_probe<"manager.slow_server_evicted">();
    count += static_cast<size_t>(evictions_.try_evict(
        view, id, EvictionCause::kSlowness,
        fmt::format("it completed {:.0f}% of the work of its peers, and its records waited {} ms "
                    "against their {} ms",
                    100 * work_fraction, lag / 1ms, lag_meter_.get_median_lag() / 1ms),
        now_));
  }
  return count;
}

size_t StallDetector::evict_lossy_servers(ClusterView& view) {
  size_t count = 0;
  for (ServerId id = 0; id < view.size(); ++id) {
    const Duration lag = lag_meter_.get_lag(id).active_lag;
    if (now_ < histories_[id].packet_loss_expiry && view[id].is_healthy() &&
        lag >= get_min_timeout(view[id]) &&
        !is_fault_hidden(extend_period(histories_[id].lossy_period, lag)) &&
        evictions_.try_evict(
            view, id, EvictionCause::kSlowness,
            fmt::format("its link loses packets, and requests waited {} ms for it", lag / 1ms),
            now_)) {
      hit_probe<"manager.lossy_server_evicted">();
      ++count;
    }
  }
  return count;
}

// A merge blocks a group for seconds, so a server that is merely slow, or has few requests, keeps
// it. In an idle cluster nothing shows that a server works, and a merge delays nobody.
void StallDetector::measure_evicted_servers(ClusterView& view, const LoadMeter& meter) {
  const Duration max_lag = get_timeout(
      lag_meter_.get_bulk_job_age() > 0s ? kLastingStallTimeoutFraction : kMinTimeoutFraction);
  for (ServerId id = 0; id < view.size(); ++id) {
    Duration& stall_time = histories_[id].evicted_stall_time;
    if (!view[id].is_stalled) {
      stall_time = {};
      view[id].has_lasting_stall = false;
      continue;
    }
    const LoadSample& sample = meter.get_samples()[id];
    const Duration lag =
        std::max(sample.delay + sample.backlog_delay, find_longest_stall(view[id]));
    const bool lags = lag >= max_lag || view[id].silent_round_count != 0;
    const bool is_serving =
        lags ? compute_work_fraction(lag_meter_.get_lag(id).work_rate, lag) >= kMinWorkFraction
             : sample.completed_bytes > 0 || meter.is_busy(options_);
    stall_time = std::max(stall_time + (is_serving ? -round_time_ / 2 : round_time_), Duration());
    view[id].has_lasting_stall |= stall_time >= get_timeout(kLastingStallTimeoutFraction);
  }
}

bool StallDetector::is_fault_hidden(Duration fault_time, Duration stall_time) const {
  const auto compute_limit = [&](double age_fraction, double timeout_fraction) {
    return std::min(std::chrono::round<Duration>(age_fraction * lag_meter_.get_bulk_job_age()),
                    get_timeout(timeout_fraction));
  };
  return stall_time < get_timeout(kMaxHiddenStallTimeoutFraction) &&
         fault_time < compute_limit(kMaxHiddenAgeFraction, kMaxStallFailureTimeouts) &&
         lag_meter_.compute_lost_time(now_ - fault_time) <
             compute_limit(kMaxLostAgeFraction, kMaxLostTimeoutFraction);
}

Duration StallDetector::extend_period(FaultPeriod& period, Duration lag) const {
  if (now_ > period.end_time + failure_timeout_) period.start_time = now_ - lag;
  period.end_time = now_;
  return now_ - period.start_time;
}

// On hosts that are short of CPU, the servers fall behind in turn. One server's record is no excuse
// for itself, so this is the second longest.
Duration StallDetector::find_usual_idle_time() const {
  std::array<Duration, 2> longest{};
  for (const History& history : histories_) {
    longest = {std::max(longest[0], history.ended_idle_time),
               std::clamp(history.ended_idle_time, longest[1], longest[0])};
  }
  return std::min(longest[1], failure_timeout_);
}

// Any link's lag counts against a very slow server, since it has too few left for a majority.
Duration StallDetector::get_server_lag(const ClusterView& view, ServerId id) const {
  const ServerLag& server = lag_meter_.get_lag(id);
  return view[id].is_slow && view[id].relative_capacity < kVerySlowCapacity
             ? server.active_lag
             : std::min(server.lag, server.active_lag);
}

// Once all clients wait for one server, its peers complete no more than it does. Their far shorter
// lag then shows that they could do as much as before.
double StallDetector::compute_work_fraction(double work_rate, Duration lag) const {
  const bool have_peers_capacity = lag >= kLagRatio * lag_meter_.get_median_lag();
  const double peer_rate =
      have_peers_capacity ? lag_meter_.get_peak_median_rate() : lag_meter_.get_median_rate();
  if (peer_rate == 0 && !have_peers_capacity) return 1;
  return work_rate / (peer_rate + 1);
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
  const bool has_cluster_slowed = lag_meter_.get_median_rate() <
                                  kBottleneckWorkFraction * lag_meter_.get_sustained_median_rate();
  // A lossy link answers only now and then, and each answer ends its stall before the timeout.
  const bool stalls_again = has_cluster_slowed && lag >= get_timeout(kMinTimeoutFraction / 2);
  const Duration latency =
      link.latency.value_or(stalls_again ? lag_meter_.get_active_latency(link) : Duration());
  if (latency > std::max(lag, get_timeout(kMinTimeoutFraction)) &&
      lag_meter_.get_work_fraction(link) <
          (has_cluster_slowed ? kBottleneckWorkFraction : kMinLinkWorkFraction)) {
    lag = latency;
  }
  if (lag < get_timeout(kMinTimeoutFraction) || is_link_broken(view, link.primary, link.backup)) {
    return false;
  }
  const Duration max_timeout = std::max(kMaxStallFailureTimeouts * failure_timeout_,
                                        kLagRatio * lag_meter_.get_median_delay());
  return std::ranges::all_of(std::array{link.primary, link.backup}, [&](ServerId id) {
    const ServerLag& server = lag_meter_.get_lag(id);
    const Duration own_lag = std::min(lag, now_ - histories_[id].stall_base_time);
    const auto has_lasted = [&](Duration timeout) {
      return own_lag >= std::min(timeout, max_timeout);
    };
    if (view[id].is_stalled || !has_lasted(kLinkLagRatio * lag_meter_.get_median_lag()) ||
        !has_lasted(get_min_timeout(view[id]) + (kLagRatio * lag_meter_.get_usual_stall_time()))) {
      return false;
    }
    if (link.primary == link.backup) return has_lasted(kLagRatio * server.recent_delay);
    // The links of a stalled disk may report their stall earlier than it does, or for longer.
    if (!has_lasted(kLagRatio * server.recent_disk_stall_time)) return false;
    // Once all clients wait for this link, it alone sets the recent delay of its servers.
    const ServerId partner = id == link.primary ? link.backup : link.primary;
    return has_lasted(kLagRatio * std::max(server.lag, get_server_lag(view, id))) &&
           (has_lasted(kLagRatio * server.recent_delay) ||
            has_lasted(kLagRatio * lag_meter_.find_other_lag(id, partner)));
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
    const ClusterView& view, std::span<const LinkSample> samples) {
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
    const Duration fault_time =
        extend_period(histories_[link.primary].link_stall_periods[link.backup],
                      std::max(link.stall_time, get_timeout(kMinTimeoutFraction)));
    if (is_fault_hidden(fault_time, link.stall_time)) continue;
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
