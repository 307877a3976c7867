#include "control/stall_detector.h"

#include <absl/algorithm/container.h>

#include <set>

#include "common/log.h"
#include "common/probe.h"

namespace ldfs {
namespace {

// A link has stalled after this part of the failure timeout without an answer, and this many times
// the recent delay of its two servers. The balancer handles a server that is merely slow.
constexpr double kLinkTimeoutFraction = 0.4;
constexpr int kStallDelayRatio = 4;
// The timeout is inverse to the capacity of a server that is known to be slow, up to this limit.
constexpr double kMaxLinkTimeoutFraction = 5;
// With more at once, the manager is probably overloaded, and failovers would add to its load.
constexpr size_t kMaxSilentCount = 4;

}  // namespace

Suspicions StallDetector::update_suspicions(ClusterView& view, const LoadMeter& meter,
                                            TimePoint now) {
  const std::span<const LoadSample> samples = meter.get_samples();
  now_ = now;
  histories_.resize(view.size(), {.stall_base_time = now});
  for (ServerId id = 0; id < view.size(); ++id) {
    refresh_history(view[id], histories_[id], samples[id], meter.get_client_delay());
  }
  mark_blocked_servers(view, samples);
  are_hosts_noisy_ = std::cmp_greater(std::ranges::count_if(samples, &LoadSample::was_late),
                                      std::max(kMaxSilentCount, view.size() / 8));
  Suspicions suspicions;
  const size_t silent_count = std::ranges::count_if(view, [](const ServerView& server) {
    return server.is_answering() && server.silent_round_count != 0;
  });
  if (silent_count > std::min(get_minority_size(view), kMaxSilentCount))
    overload_end_ = now + failure_timeout_;
  if (now < overload_end_) return suspicions;
  for (ServerId id = 0; id < view.size(); ++id) {
    if (!is_silent(view, id, samples[id]) || !can_suspect_another(view)) continue;
    hit_probe<"manager.silent_server_suspected">();
    log_warning("server {:?} has been silent for {} heartbeat intervals", view[id].name,
                view[id].silent_round_count);
    view[id].is_stalled = histories_[id].is_suspected_for_silence = true;
    ++suspicions.server_count;
  }
  StalledPartners stalled = find_stalled_links(view, 0s);
  if (is_overload(view, stalled)) {
    stalled = find_stalled_links(view, kMaxStallFailureTimeouts * failure_timeout_);
  }
  for (const auto& [id, partners] : stalled) {
    if (!can_suspect_another(view)) break;
    if (absl::c_linear_search(partners, id)) {
      exclude_disk(view[id], histories_[id]);
      ++suspicions.server_count;
      continue;
    }
    for (const ServerId partner : partners) exclude_link(view, id, partner);
    suspicions.link_count += partners.size();
  }
  return suspicions;
}

void StallDetector::refresh_history(ServerView& server, History& history, const LoadSample& sample,
                                    Duration client_delay) {
  if (history.boot_id != server.heartbeat.sender.boot_id || !server.is_answering()) {
    history = {.boot_id = server.heartbeat.sender.boot_id, .stall_base_time = now_};
  }
  if (now_ >= history.usual_silence_expiry) history.usual_silence = 0;
  const uint32_t last_count = std::exchange(history.silent_round_count,
                                            server.is_answering() ? server.silent_round_count : 0);
  if (server.silent_round_count < last_count) {
    if (std::exchange(history.is_suspected_for_silence, false)) {
      hit_probe<"manager.wrong_suspicion">();
    }
    history.usual_silence = std::max(history.usual_silence, last_count);
    history.usual_silence_expiry = now_ + options_.history_time;
  }
  if (!sample.is_late) history.earliest_suspicion_time = now_ + kStallDelayRatio * client_delay;
  // The first report after a pause counts the pause as a stall of the partners.
  if (server.is_stalled || last_count + server.silent_round_count != 0) {
    history.stall_base_time = now_;
  }
  // While it is awaited without any answer, its queue has not become shorter.
  if (sample.delay > 0s || !sample.is_awaited) {
    history.recent_delay = std::max(sample.delay, history.recent_delay * 9 / 10);
  }
  const bool is_stalled =
      server.is_isolated || history.is_suspected_for_silence || now_ < history.exclusion.end_time;
  if (std::exchange(server.is_stalled, is_stalled) && server.is_healthy()) {
    log_info("server {:?} is no longer suspected", server.name);
  }
  std::erase_if(server.unreachable_partners, [&](ServerId partner) {
    return now_ >= history.link_exclusions[partner].end_time;
  });
}

// A burst of writes can fill a slow server's network before any record has shown its delay.
void StallDetector::mark_blocked_servers(const ClusterView& view,
                                         std::span<const LoadSample> samples) {
  std::vector<int> waiting_link_counts(view.size());
  for (ServerId primary = 0; primary < view.size(); ++primary) {
    for (const PeerReport& peer : view[primary].heartbeat.peers) {
      if (peer.server >= view.size() ||
          2 * peer.stall_time < kLinkTimeoutFraction * failure_timeout_)
        continue;
      ++waiting_link_counts[primary];
      ++waiting_link_counts[peer.server];
    }
  }
  for (ServerId id = 0; id < view.size(); ++id) {
    histories_[id].has_delay = samples[id].delay > 0s;
    // One broken link counts twice if each end is a primary of the other.
    histories_[id].is_blocked = waiting_link_counts[id] > 2 && !histories_[id].has_delay;
  }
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

Duration StallDetector::get_link_timeout(const ServerView& server, const History& history,
                                         bool is_disk) const {
  // If its other links answer, its network drops packets, and this link waits for a retransmission.
  const double capacity = history.has_delay ? 1 : server.relative_capacity;
  const bool needs_long_timeout = (history.is_blocked && !is_disk) || server.has_recent_conflict();
  const double fraction =
      std::min((needs_long_timeout ? 2 : kLinkTimeoutFraction) / capacity, kMaxLinkTimeoutFraction);
  // While none of its links answers, nothing shows how far a long queue has grown since.
  if (!history.has_delay && history.recent_delay >= kLinkTimeoutFraction * failure_timeout_)
    return kMaxStallFailureTimeouts * failure_timeout_;
  return std::max(std::chrono::duration_cast<Duration>(fraction * failure_timeout_),
                  std::min(kStallDelayRatio * history.recent_delay,
                           kMaxStallFailureTimeouts * failure_timeout_));
}

bool StallDetector::is_link_stalled(const ClusterView& view, ServerId primary,
                                    const PeerReport& peer) const {
  if (peer.stall_time < kLinkTimeoutFraction * failure_timeout_ || peer.server >= view.size() ||
      is_link_broken(view, primary, peer.server)) {
    return false;
  }
  return std::ranges::all_of(std::array{primary, peer.server}, [&](ServerId id) {
    const History& history = histories_[id];
    return std::min(peer.stall_time, now_ - history.stall_base_time) >=
           get_link_timeout(view[id], history, peer.server == primary);
  });
}

// Stalls at many servers mean an overload, unless the fault of one host explains them all.
bool StallDetector::is_overload(const ClusterView& view, const StalledPartners& stalled) {
  if (stalled.size() <= get_minority_size(view)) return false;
  std::map<std::string_view, size_t> link_counts;  // By host.
  size_t total_count = 0;
  for (const auto& [id, partners] : stalled) {
    for (const ServerId partner : partners) {
      ++total_count;
      ++link_counts[view[id].address];
      if (view[partner].address != view[id].address) ++link_counts[view[partner].address];
    }
  }
  return std::ranges::none_of(link_counts,
                              [&](const auto& entry) { return entry.second == total_count; });
}

TimePoint StallDetector::get_exclusion_start(ServerId id, ServerId partner) const {
  const auto found = histories_[id].link_exclusions.find(partner);
  return found == histories_[id].link_exclusions.end()
             ? TimePoint::min()
             : found->second.end_time - found->second.duration;
}

// Each link counts against the end that has more stalled or excluded links. A tie goes to the
// backup, since a hung disk looks like a broken link from the primary. If a stall has outlasted an
// exclusion, no spare could replace that end, so the other one is tried.
StallDetector::StalledPartners StallDetector::find_stalled_links(const ClusterView& view,
                                                                 Duration min_stall_time) const {
  std::set<std::pair<ServerId, ServerId>> ineffective_exclusions;
  std::vector<std::pair<ServerId, ServerId>> links;
  std::vector<size_t> counts(view.size());
  for (ServerId primary = 0; primary < view.size(); ++primary) {
    for (const ServerId partner : view[primary].unreachable_partners) {
      ++counts[primary];
      ++counts[partner];
    }
    for (const PeerReport& peer : view[primary].heartbeat.peers) {
      if (peer.stall_time < min_stall_time || !is_link_stalled(view, primary, peer)) continue;
      for (const auto [id, partner] :
           {std::pair(primary, peer.server), std::pair(peer.server, primary)}) {
        if (get_exclusion_start(id, partner) >
            std::max(get_exclusion_start(partner, id), now_ - peer.stall_time)) {
          ineffective_exclusions.emplace(id, partner);
        }
      }
      links.emplace_back(primary, peer.server);
      ++counts[primary];
      ++counts[peer.server];
    }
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

void StallDetector::exclude_disk(ServerView& server, History& history) const {
  hit_probe<"manager.stalled_server_suspected">();
  start_exclusion(history.exclusion);
  server.is_stalled = true;
  log_warning("avoiding server {:?} for {} s: its disk has stalled", server.name,
              history.exclusion.duration / 1s);
}

// However many links of a server stall, it is not evicted: a long queue looks the same.
void StallDetector::exclude_link(ClusterView& view, ServerId id, ServerId partner) {
  hit_probe<"manager.link_suspected">();
  Exclusion& exclusion = histories_[id].link_exclusions[partner];
  start_exclusion(exclusion);
  view[id].unreachable_partners.push_back(partner);
  log_warning("avoiding the link between servers {:?} and {:?} for {} s: it has stalled",
              view[id].name, view[partner].name, exclusion.duration / 1s);
}

void StallDetector::start_exclusion(Exclusion& exclusion) const {
  if (now_ >= exclusion.end_time + options_.history_time) exclusion.duration = {};
  exclusion.duration =
      std::clamp(2 * exclusion.duration, options_.min_exclusion_time, options_.history_time);
  exclusion.end_time = now_ + exclusion.duration;
}

// The groups need a spare, and most servers stay in use.
bool StallDetector::can_suspect_another(const ClusterView& view) const {
  return std::ranges::count_if(view, &ServerView::is_healthy) > replicas_ &&
         std::cmp_less(std::ranges::count_if(view, &ServerView::is_stalled),
                       2 * get_minority_size(view));
}

}  // namespace ldfs
