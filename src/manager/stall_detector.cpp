#include "manager/stall_detector.h"

#include <set>

#include "common/log.h"
#include "common/probe.h"

namespace ldfs {
namespace {

// How long a suspicion raises the timeouts.
constexpr Duration kSuspicionMemory = 30s;
// In a cluster that is slow as a whole, a stall must also be this many times the median latency,
// and half as many times that of its two servers. The balancer handles a server that is slow.
constexpr int kStallLatencyRatio = 8;
// With more stalled links at once, the cause is the server.
constexpr size_t kMaxBrokenLinkCount = 3;
constexpr ptrdiff_t kMaxLateServerCount = 8;
constexpr int kMaxLinkTimeoutFactor = 8;  // Of the failure timeout.

// Returns 1/`divisor` of the servers that answer, and at least 1.
ptrdiff_t get_server_quota(const ClusterView& view, int divisor) {
  return std::max<ptrdiff_t>(1, std::ranges::count_if(view, &ServerView::is_answering) / divisor);
}

// Returns the server that has the most of `links`, at least one of them stalled for `timeout`. A
// tie goes to the backup, since a hung disk looks like a broken link from the primary.
std::optional<ServerId> find_most_stalled(const std::vector<StalledLink>& links, Duration timeout) {
  std::map<ServerId, std::pair<int, int>> counts;
  std::vector<ServerId> candidates;
  for (const StalledLink& link : links) {
    ++counts[link.backup].second;
    for (const ServerId server : {link.primary, link.backup}) {
      ++counts[server].first;
      if (link.stall_time >= timeout) candidates.push_back(server);
    }
  }
  if (candidates.empty()) return std::nullopt;
  return std::ranges::max(candidates, {}, [&](ServerId server) { return counts[server]; });
}

}  // namespace

size_t StallDetector::update_suspicions(ClusterView& view, TimePoint now, Duration poll_interval) {
  now_ = now;
  if (now >= last_pause_time_ + kSuspicionMemory) wrongly_suspected_silence_ = {};
  histories_.resize(view.size(), {.stall_base_time = now});
  for (ServerId id = 0; id < view.size(); ++id) {
    refresh_history(view[id], histories_[id], poll_interval);
  }
  const size_t silent_count = suspect_silent_servers(view);
  return silent_count + suspect_stalled_links(view);
}

void StallDetector::refresh_history(ServerView& server, History& history, Duration poll_interval) {
  if (history.boot_id != server.heartbeat.sender.boot_id || !server.is_answering()) {
    history = {.boot_id = server.heartbeat.sender.boot_id, .stall_base_time = now_};
  }
  // The first report after a pause counts the pause as a stall of the partners.
  if (server.is_stalled || history.silence >= options_.get_min_silence_timeout()) {
    history.stall_base_time = now_;
  }
  history.silence += poll_interval;
  if (std::exchange(history.heartbeat_time, server.heartbeat_time) != server.heartbeat_time) {
    if (std::exchange(history.is_suspected_for_silence, false)) {
      hit_probe<"manager.wrong_suspicion">();
      wrongly_suspected_silence_ = std::max(wrongly_suspected_silence_, history.silence);
    }
    if (history.silence >= options_.get_min_silence_timeout()) last_pause_time_ = now_;
    history.silence = {};
  }
  const bool is_stalled = history.is_suspected_for_silence || now_ < history.exclusion.end_time;
  if (std::exchange(server.is_stalled, is_stalled) && server.is_healthy()) {
    log_info("server {:?} is no longer suspected", server.name);
  }
  std::erase_if(server.unreachable_partners, [&](ServerId partner) {
    return now_ >= history.link_exclusions[partner].end_time;
  });
}

// Leaves out the links that a suspicion covers already.
std::vector<StalledLink> StallDetector::list_stalled_links(const ClusterView& view,
                                                           Duration min_time) const {
  std::vector<StalledLink> links;
  for (ServerId primary = 0; primary < view.size(); ++primary) {
    for (const PeerReport& peer : view[primary].heartbeat.peers) {
      if (peer.server >= view.size()) continue;
      const Duration stall_time =
          std::min({peer.stall_time, now_ - histories_[primary].stall_base_time,
                    now_ - histories_[peer.server].stall_base_time});
      const Duration latency =
          std::max(meter_.get_latency(primary), meter_.get_latency(peer.server));
      if (stall_time >= std::max(min_time, kStallLatencyRatio / 2 * latency) &&
          !is_link_broken(view, primary, peer.server) &&
          (stall_time >= 2 * options_.failure_timeout ||
           (!view[primary].has_recent_conflict() && !view[peer.server].has_recent_conflict()))) {
        links.push_back({primary, peer.server, stall_time});
      }
    }
  }
  return links;
}

size_t StallDetector::suspect_silent_servers(ClusterView& view) {
  const Duration timeout = get_silence_timeout();
  const auto is_late = [&](const History& history) { return history.silence >= timeout / 2; };
  // Many late answers at once point to an overload, or to a manager that is cut off.
  const ptrdiff_t late_count = std::ranges::count_if(histories_, is_late);
  if (late_count == 0 || late_count > std::min(get_server_quota(view, 4), kMaxLateServerCount))
    return 0;
  const bool are_clients_waiting = std::ranges::any_of(view, [](const ServerView& server) {
    return server.is_healthy() && server.heartbeat.waiting_client_count != 0;
  });
  const auto is_awaited = [&](ServerId id) {
    return are_clients_waiting || std::ranges::any_of(view, [&](const ServerView& primary) {
             const auto peer = std::ranges::find(primary.heartbeat.peers, id, &PeerReport::server);
             return primary.is_healthy() && peer != primary.heartbeat.peers.end() &&
                    peer->stall_time >= timeout / 2;
           });
  };
  size_t suspicion_count = 0;
  for (ServerId id = 0; id < view.size(); ++id) {
    History& history = histories_[id];
    if (history.silence < timeout || !view[id].is_healthy() || !can_suspect_another(view) ||
        meter_.get_progress_time(id) > now_ - timeout / 2 || !is_awaited(id) ||
        view[id].has_recent_conflict()) {
      continue;
    }
    hit_probe<"manager.silent_server_suspected">();
    log_warning("server {:?} has been silent for {} ms", view[id].name, history.silence / 1ms);
    view[id].is_stalled = history.is_suspected_for_silence = true;
    ++suspicion_count;
  }
  return suspicion_count;
}

// Covers the stalled links greedily with servers. If that takes many servers, the cause is common
// to all of them, and moving groups would not help.
size_t StallDetector::suspect_stalled_links(ClusterView& view) {
  const Duration timeout = get_link_timeout();
  std::vector<StalledLink> links = list_stalled_links(view, timeout / 2);
  std::map<ServerId, std::vector<StalledLink>> cover;
  while (const std::optional<ServerId> server = find_most_stalled(links, timeout)) {
    if (std::ssize(cover) == std::min(get_server_quota(view, 4), kMaxLateServerCount)) return 0;
    const auto covered = std::ranges::partition(links, [&](const StalledLink& link) {
      return link.primary != server && link.backup != server;
    });
    cover[*server].assign(covered.begin(), covered.end());
    links.erase(covered.begin(), covered.end());
  }
  size_t suspicion_count = 0;
  for (const auto& [server, server_links] : cover) {
    if (!can_suspect_another(view)) break;
    suspect_server_or_links(view, server, server_links);
    ++suspicion_count;
  }
  return suspicion_count;
}

void StallDetector::suspect_server_or_links(ClusterView& view, ServerId id,
                                            std::span<const StalledLink> links) {
  ServerView& server = view[id];
  History& history = histories_[id];
  std::set<ServerId> partners;
  for (const StalledLink& link : links) {
    partners.insert(link.primary == id ? link.backup : link.primary);
  }
  const bool has_progress = meter_.get_progress_time(id) > now_ - get_link_timeout() / 2;
  history.suspicion_time = now_;
  if (partners.contains(id) || partners.size() > kMaxBrokenLinkCount ||
      (!has_progress && partners.size() + server.unreachable_partners.size() > 1)) {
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
  if (now_ >= exclusion.end_time + options_.max_exclusion_time) exclusion.duration = {};
  exclusion.duration =
      std::clamp(2 * exclusion.duration, options_.min_exclusion_time, options_.max_exclusion_time);
  exclusion.end_time = now_ + exclusion.duration;
}

// The groups need a spare, and at least half of the servers stay in use.
bool StallDetector::can_suspect_another(const ClusterView& view) const {
  return std::ranges::count_if(view, &ServerView::is_healthy) > options_.replicas &&
         std::ranges::count_if(view, &ServerView::is_stalled) < get_server_quota(view, 2);
}

Duration StallDetector::get_silence_timeout() const {
  return std::max(options_.get_min_silence_timeout(), 2 * wrongly_suspected_silence_);
}

// It grows with the number of recently suspected servers, since independent faults are rare.
Duration StallDetector::get_link_timeout() const {
  const ptrdiff_t suspected_count = std::ranges::count_if(histories_, [&](const History& history) {
    return now_ < history.suspicion_time + kSuspicionMemory;
  });
  const Duration min_timeout = options_.get_min_link_timeout();
  return std::clamp(
      std::max(kStallLatencyRatio * meter_.get_median_latency(), suspected_count * min_timeout),
      min_timeout, kMaxLinkTimeoutFactor * options_.failure_timeout);
}

}  // namespace ldfs
