#include "manager/link_prober.h"

#include "common/log.h"
#include "common/probe.h"

namespace ldfs {
namespace {

constexpr size_t kMaxPeerCount = 3;
// One peer cannot tell an isolated server from a broken link.
constexpr size_t kMinPeerCount = 2;
constexpr Duration kMinQueueLatency = kLargeProbeTimeout / 8;
// Together the bursts have enough packets that a lossy link needs a retransmission timeout.
constexpr size_t kBurstProbeCount = 16;
constexpr int kBurstCount = 6;
// An evicted server may take this many times as long for a burst as a healthy one, plus a margin
// below TCP's shortest retransmission timeout.
constexpr int kBurstTimeRatio = 3;
// In an idle cluster a slow server is worth its space, if all its bursts take about as long.
constexpr int kIdleBurstTimeRatio = 12;
constexpr Duration kBurstTimeMargin = 150ms;

}  // namespace

LinkProber::LinkProber(Clock& clock, ServerMonitor& monitor, Duration timeout, Handlers handlers)
    : clock_(clock),
      monitor_(monitor),
      view_(monitor.get_view()),
      timeout_(timeout),
      handlers_(std::move(handlers)) {}

void LinkProber::start_probes(bool is_busy) {
  is_busy_ = is_busy;
  progress_.resize(view_.size());
  for (ServerId id = 0; id < view_.size(); ++id) {
    const LoadSample& sample = monitor_.get_meter().get_samples()[id];
    if (sample.has_progress || sample.delay > 0s) progress_[id].last_answer_time = clock_.now();
    if (sample.mean_latency >= kMinQueueLatency) progress_[id].last_queue_time = clock_.now();
    if (view_[id].silent_round_count > 1 || !view_[id].is_answering()) {
      progress_[id].last_silence_time = clock_.now();
    }
    if (!view_[id].is_answering()) view_[id].is_isolated = false;
    if (view_[id].is_healthy()) start_backfill_probes(id);
    if (view_[id].probe_state == ProbeState::kDue &&
        !std::exchange(progress_[id].is_measuring, true)) {
      tasks_.spawn(measure_evicted_server(id));
    }
  }
  for (const ServerId id : find_suspects()) {
    if (id < view_.size() && view_[id].is_answering() &&
        !std::exchange(progress_[id].is_probing, true)) {
      tasks_.spawn(check_isolation(id));
    }
  }
}

void LinkProber::start_backfill_probes(ServerId server) {
  for (const GroupReport& report : view_[server].heartbeat.groups) {
    if (!report.is_backfill_blocked) continue;
    for (const ServerId source : report.failed_sources) {
      if (source < view_.size() && view_[source].is_healthy() &&
          probed_backfill_links_.emplace(server, source).second) {
        tasks_.spawn(check_backfill_link(server, source));
      }
    }
  }
}

std::set<ServerId> LinkProber::find_suspects() const {
  std::set<ServerId> suspects;
  for (ServerId id = 0; id < view_.size(); ++id) {
    const ServerView& server = view_[id];
    if (!server.is_answering()) continue;
    if (server.is_isolated) suspects.insert(id);
    for (const ServerId partner : server.unreachable_partners) suspects.insert({id, partner});
    for (const PeerReport& peer : server.heartbeat.peers) {
      if (peer.has_unanswered_tunnel) suspects.insert(peer.server);
      if (peer.stall_time >= timeout_) suspects.insert({id, peer.server});
    }
  }
  return suspects;
}

// Returns healthy servers of different hosts, outside the failure domain of `server`.
std::vector<ServerId> LinkProber::select_peers(ServerId server,
                                               std::string_view excluded_address) const {
  std::vector<ServerId> peers;
  std::set<std::string_view> addresses{excluded_address};
  for (size_t count = 0; count < view_.size() && peers.size() < kMaxPeerCount; ++count) {
    const ServerId id = (server + progress_[server].peer_offset + count) % progress_.size();
    if (view_[id].is_healthy() && view_[id].failure_domain != view_[server].failure_domain &&
        addresses.insert(view_[id].address).second) {
      peers.push_back(id);
    }
  }
  return peers;
}

Task<bool> LinkProber::probe_link(ServerId caller, ServerId target, bool is_large) {
  SealRequest request{.needs_sync = false, .probed_peers = {target}, .has_large_probes = is_large};
  const Duration timeout = is_large ? kLargeProbeTimeout + timeout_ : timeout_;
  const auto reply = co_await run_with_timeout(clock_, monitor_.call(caller, std::move(request)),
                                               timeout, make_error(ETIMEDOUT, "no answer"));
  co_return reply.ok();
}

// A server is unreachable if it answers none of several peers, each of which reaches another
// server.
Task<LinkProber::Verdict> LinkProber::probe_small_packets(ServerId server,
                                                          std::vector<ServerId>& answered_peers) {
  const TimePoint start_time = clock_.now();
  const std::vector<ServerId> peers = select_peers(server, view_[server].address);
  if (peers.empty()) co_return Verdict::kReachable;
  std::vector<Task<bool>> probes;
  for (const ServerId peer : peers) {
    const std::vector<ServerId> others = select_peers(peer, view_[server].address);
    probes.push_back(probe_link(peer, server));
    probes.push_back(probe_link(peer, others.empty() ? server : others.front()));
  }
  const std::vector<bool> answers = co_await wait_for_all(clock_, std::move(probes));
  size_t connected_peer_count = 0;
  for (size_t index = 0; index < peers.size(); ++index) {
    if (answers[2 * index]) answered_peers.push_back(peers[index]);
    if (answers[(2 * index) + 1]) ++connected_peer_count;
  }
  if (connected_peer_count < kMinPeerCount) progress_[server].peer_offset += kMaxPeerCount;
  if (!answered_peers.empty()) co_return Verdict::kReachable;
  // A refused connection fails a probe at once, before the heartbeats can show a restart.
  co_await sleep_until(start_time + timeout_);
  const bool is_proven =
      connected_peer_count >= kMinPeerCount && progress_[server].last_answer_time < start_time;
  co_return is_proven ? Verdict::kUnreachable : Verdict::kUnknown;
}

// A long queue also fails these probes, but shows in the latency of records.
Task<LinkProber::Verdict> LinkProber::probe_large_packets(ServerId server,
                                                          std::vector<ServerId> peers) {
  const TimePoint start_time = clock_.now();
  std::vector<Task<bool>> probes;
  probes.reserve(peers.size());
  for (const ServerId peer : peers) probes.push_back(probe_link(peer, server, /*is_large=*/true));
  const std::vector<bool> answers = co_await wait_for_all(clock_, std::move(probes));
  if (std::ranges::count(answers, true) != 0) co_return Verdict::kReachable;
  co_await sleep_until(start_time + kLargeProbeTimeout);
  const bool is_proven =
      peers.size() >= kMinPeerCount && progress_[server].last_queue_time < start_time;
  co_return is_proven ? Verdict::kUnreachable : Verdict::kUnknown;
}

Task<> LinkProber::sleep_until(TimePoint time) {
  co_await sleep_for(clock_, std::max<Duration>(time - clock_.now(), 0s));
}

Task<> LinkProber::check_isolation(ServerId server) {
  const TimePoint start_time = clock_.now();
  std::vector<ServerId> answered_peers;
  Verdict verdict = co_await probe_small_packets(server, answered_peers);
  const bool has_answered = !answered_peers.empty();
  if (has_answered) verdict = co_await probe_large_packets(server, answered_peers);
  if (verdict == Verdict::kReachable && std::exchange(view_[server].is_isolated, false)) {
    log_info("server {:?} is no longer isolated", view_[server].name);
  }
  co_await sleep_until(start_time + timeout_);
  progress_[server].is_probing = false;
  if (verdict != Verdict::kUnreachable || view_[server].is_isolated ||
      progress_[server].last_silence_time >= start_time ||
      2 * (std::ranges::count_if(view_, &ServerView::is_isolated) + 1) > std::ssize(view_)) {
    co_return;
  }
  hit_probe<"manager.isolated_server_evicted">();
  log_warning("avoiding server {:?}: {}", view_[server].name,
              has_answered ? "its links to other servers drop large packets; check the MTU"
                           : "no other server reaches it");
  view_[server].is_isolated = view_[server].is_stalled = true;
  handlers_.on_isolation(server);
}

Task<std::optional<Duration>> LinkProber::measure_link(ServerId caller, ServerId target) {
  const TimePoint start_time = clock_.now();
  std::vector<Task<bool>> probes;
  while (probes.size() < kBurstProbeCount) {
    probes.push_back(probe_link(caller, target, /*is_large=*/true));
  }
  const std::vector<bool> answers = co_await wait_for_all(clock_, std::move(probes));
  if (std::ranges::count(answers, false) != 0) co_return std::nullopt;
  co_return clock_.now() - start_time;
}

// After a long burst the peer measures a healthy server, so that the cluster's load does not count.
Task<bool> LinkProber::compare_links(ServerId peer, ServerId server) {
  const std::vector<ServerId> others = select_peers(peer, view_[server].address);
  Duration min_time = Duration::max();
  Duration max_time{};
  for (int burst = 0; burst < kBurstCount; ++burst) {
    const std::optional<Duration> time = co_await measure_link(peer, server);
    if (!time) co_return false;
    min_time = std::min(min_time, *time);
    max_time = std::max(max_time, *time);
  }
  if (max_time <= kBurstTimeMargin || others.empty()) co_return true;
  const Duration healthy_time = (co_await measure_link(peer, others.front())).value_or(0s);
  const Duration slowness_allowance =
      is_busy_ ? 0s : std::min(min_time, (kIdleBurstTimeRatio - kBurstTimeRatio) * healthy_time);
  co_return max_time <= kBurstTimeMargin + (kBurstTimeRatio * healthy_time) + slowness_allowance;
}

// One bad link does not count against the server, since it can be excluded by itself.
Task<> LinkProber::measure_evicted_server(ServerId server) {
  const std::vector<ServerId> peers = select_peers(server, view_[server].address);
  const size_t max_failure_count = peers.size() / 2;
  size_t failure_count = 0;
  for (const ServerId peer : peers) {
    if (!co_await compare_links(peer, server) && ++failure_count > max_failure_count) break;
  }
  if (failure_count > max_failure_count) {
    hit_probe<"manager.evicted_server_failed_probe">();
    progress_[server].peer_offset += kMaxPeerCount;
    co_await sleep_for(clock_, timeout_);
  } else if (view_[server].probe_state == ProbeState::kDue) {
    view_[server].probe_state = ProbeState::kPassed;
  }
  progress_[server].is_measuring = false;
}

Task<> LinkProber::check_backfill_link(ServerId server, ServerId source) {
  const TimePoint start_time = clock_.now();
  bool is_reachable = co_await probe_link(server, source);
  if (is_reachable) is_reachable = co_await probe_link(server, source, /*is_large=*/true);
  co_await sleep_for(clock_, timeout_);
  probed_backfill_links_.erase({server, source});
  if (!is_reachable && std::max(progress_[server].last_silence_time,
                                progress_[source].last_silence_time) < start_time) {
    hit_probe<"manager.backfill_link_broken">();
    handlers_.on_broken_link(server, source);
  }
}

}  // namespace ldfs
