#include "control/stall_detector.h"

#include <absl/algorithm/container.h>

#include "common/log.h"
#include "common/probe.h"

namespace ldfs {
namespace {

// A link has stalled after this part of the failure timeout without an answer, and this many times
// the recent delay of its two servers. The balancer handles a server that is merely slow.
constexpr double kLinkTimeoutFraction = 0.4;
constexpr int kStallDelayRatio = 4;

}  // namespace

size_t StallDetector::update_suspicions(ClusterView& view, std::span<const LoadSample> samples,
                                        TimePoint now) {
  now_ = now;
  histories_.resize(view.size(), {.stall_base_time = now});
  for (ServerId id = 0; id < view.size(); ++id) {
    refresh_history(view[id], histories_[id], samples[id]);
  }
  size_t suspicion_count = 0;
  for (ServerId id = 0; id < view.size(); ++id) {
    if (!is_silent(view, id, samples[id]) || !can_suspect_another(view)) continue;
    hit_probe<"manager.silent_server_suspected">();
    log_warning("server {:?} has missed {} heartbeats", view[id].name,
                view[id].missed_heartbeat_count);
    view[id].is_stalled = histories_[id].is_suspected_for_silence = true;
    ++suspicion_count;
  }
  const StalledPartners stalled = find_stalled_links(view);
  // With more, the cause is common to all of them, and moving groups would not help.
  if (stalled.size() > get_minority_size(view)) return suspicion_count;
  for (const auto& [id, partners] : stalled) {
    if (!can_suspect_another(view)) break;
    exclude_server_or_links(view, id, partners);
    ++suspicion_count;
  }
  return suspicion_count;
}

void StallDetector::refresh_history(ServerView& server, History& history,
                                    const LoadSample& sample) {
  if (history.boot_id != server.heartbeat.sender.boot_id || !server.is_answering()) {
    history = {.boot_id = server.heartbeat.sender.boot_id, .stall_base_time = now_};
  }
  if (now_ >= history.usual_missed_expiry) history.usual_missed_count = 0;
  const uint32_t last_count = std::exchange(
      history.missed_heartbeat_count, server.is_answering() ? server.missed_heartbeat_count : 0);
  if (server.missed_heartbeat_count < last_count) {
    if (std::exchange(history.is_suspected_for_silence, false)) {
      hit_probe<"manager.wrong_suspicion">();
    }
    history.usual_missed_count = std::max(history.usual_missed_count, last_count);
    history.usual_missed_expiry = now_ + options_.history_time;
  }
  // The first report after a pause counts the pause as a stall of the partners.
  if (server.is_stalled || last_count + server.missed_heartbeat_count != 0) {
    history.stall_base_time = now_;
  }
  history.recent_delay = std::max(sample.delay, history.recent_delay * 9 / 10);
  const bool is_stalled = history.is_suspected_for_silence || now_ < history.exclusion.end_time;
  if (std::exchange(server.is_stalled, is_stalled) && server.is_healthy()) {
    log_info("server {:?} is no longer suspected", server.name);
  }
  std::erase_if(server.unreachable_partners, [&](ServerId partner) {
    return now_ >= history.link_exclusions[partner].end_time;
  });
}

// A failover could fail overlapping writes, so their server is replaced only once it is down.
bool StallDetector::is_silent(const ClusterView& view, ServerId id,
                              const LoadSample& sample) const {
  const auto has_waiting_client = [](const ServerView& other) {
    return other.is_healthy() && other.heartbeat.waiting_client_count != 0;
  };
  return view[id].missed_heartbeat_count > 2 * histories_[id].usual_missed_count &&
         view[id].is_healthy() && !sample.has_progress && !view[id].has_recent_conflict() &&
         (sample.is_awaited || std::ranges::any_of(view, has_waiting_client));
}

bool StallDetector::is_link_stalled(const ClusterView& view, ServerId primary,
                                    const PeerReport& peer) const {
  if (peer.stall_time < kLinkTimeoutFraction * failure_timeout_ || peer.server >= view.size() ||
      is_link_broken(view, primary, peer.server)) {
    return false;
  }
  return std::ranges::all_of(std::array{primary, peer.server}, [&](ServerId id) {
    const History& history = histories_[id];
    const Duration stall_time = std::min(peer.stall_time, now_ - history.stall_base_time);
    return stall_time >= kStallDelayRatio * history.recent_delay &&
           stall_time >=
               (view[id].has_recent_conflict() ? 2 : kLinkTimeoutFraction) * failure_timeout_;
  });
}

// Each link counts against the end that has more stalled or excluded links. A tie goes to the
// backup, since a hung disk looks like a broken link from the primary.
StallDetector::StalledPartners StallDetector::find_stalled_links(const ClusterView& view) const {
  std::vector<std::pair<ServerId, ServerId>> links;
  std::vector<size_t> counts(view.size());
  for (ServerId primary = 0; primary < view.size(); ++primary) {
    for (const ServerId partner : view[primary].unreachable_partners) {
      ++counts[primary];
      ++counts[partner];
    }
    for (const PeerReport& peer : view[primary].heartbeat.peers) {
      if (!is_link_stalled(view, primary, peer)) continue;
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
    if (!absl::c_linear_search(stalled[suspect], partner)) stalled[suspect].push_back(partner);
  }
  return stalled;
}

// If the links to over a quarter of its partners have stalled, the cause is the server.
void StallDetector::exclude_server_or_links(ClusterView& view, ServerId id,
                                            std::span<const ServerId> partners) {
  ServerView& server = view[id];
  History& history = histories_[id];
  const size_t partner_count = std::min(view.size(), server.heartbeat.groups.size());
  if (absl::c_linear_search(partners, id) || partners.size() + server.unreachable_partners.size() >
                                                 std::max<size_t>(1, partner_count / 4)) {
    hit_probe<"manager.stalled_server_suspected">();
    start_exclusion(history.exclusion);
    server.is_stalled = true;
    log_warning("avoiding server {:?} for {} s: its replication has stalled", server.name,
                history.exclusion.duration / 1s);
    return;
  }
  for (const ServerId partner : partners) {
    hit_probe<"manager.link_suspected">();
    start_exclusion(history.link_exclusions[partner]);
    server.unreachable_partners.push_back(partner);
    log_warning("avoiding the link between servers {:?} and {:?} for {} s: it has stalled",
                server.name, view[partner].name, history.link_exclusions[partner].duration / 1s);
  }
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
