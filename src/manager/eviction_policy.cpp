#include "manager/eviction_policy.h"

#include "common/log.h"
#include "common/probe.h"

namespace ldfs {
namespace {

// With fewer records in a window, a server's latency is not judged.
constexpr uint64_t kMinRecordCount = 8;
// In a cluster that is slow as a whole, a stall must also be this many times the median latency.
constexpr int kStallLatencyRatio = 8;
// Of the peak throughput, less the share of one server.
constexpr uint64_t kLowThroughputPercentage = 80;
// Of the throughput before an eviction. Above the first the eviction pays; below the second the
// load has changed, and shows nothing.
constexpr uint64_t kImprovedPercentage = 110;
constexpr uint64_t kComparablePercentage = 50;
constexpr uint32_t kEvaluationWindowCount = 4;

// Returns the lower median, which one slow reporter out of two does not raise.
template <typename T>
T compute_median(std::vector<T> values) {
  const auto middle = values.begin() + ((std::ssize(values) - 1) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

template <typename T>
T compute_median(const std::vector<WindowSummary>& summaries, T WindowSummary::* field) {
  std::vector<T> values(summaries.size());
  std::ranges::transform(summaries, values.begin(), field);
  return compute_median(std::move(values));
}

// Returns 1/`divisor` of the servers that answer, and at least 1.
size_t get_server_quota(const ClusterView& view, size_t divisor) {
  return std::max<size_t>(1, std::ranges::count_if(view, &ServerView::is_answering) / divisor);
}

size_t count_evicted(const ClusterView& view) {
  return std::ranges::count_if(
      view, [](const ServerView& server) { return server.is_answering() && server.eviction; });
}

struct StalledLink {
  ServerId primary = 0;
  ServerId backup = 0;
  bool has_timed_out = false;
};

// Returns the server that is not evicted and has the most of `links`, at least one of them timed
// out. A tie goes to the backup, since a hung disk looks like a broken link from the primary.
std::optional<ServerId> find_most_stalled(const std::vector<StalledLink>& links,
                                          const ClusterView& view) {
  std::map<ServerId, std::pair<int, int>> counts;
  std::vector<ServerId> candidates;
  for (const StalledLink& link : links) {
    ++counts[link.backup].second;
    for (const ServerId server : {link.primary, link.backup}) {
      ++counts[server].first;
      if (link.has_timed_out && !view[server].eviction) candidates.push_back(server);
    }
  }
  if (candidates.empty()) return std::nullopt;
  return std::ranges::max(candidates, {}, [&](ServerId server) { return counts[server]; });
}

}  // namespace

size_t EvictionPolicy::update_evictions(ClusterView& view, TimePoint now) {
  histories_.resize(view.size(), {.stall_base_time = now});
  for (ServerId id = 0; id < view.size(); ++id) refresh_history(view[id], histories_[id], now);
  const size_t previous_count = count_evicted(view);

  for (const ServerId server : find_stalled_servers(view, now)) {
    if (count_evicted(view) >= get_server_quota(view, 2)) break;
    hit_probe<"manager.stalled_server_evicted">();
    evict_server(view[server], ServerState::kStalled, now);
  }
  if (now >= window_end_) {
    window_end_ = now + options_.latency_window;
    std::vector<WindowSummary> summaries = end_window(view);
    update_throughput_history(view, now);
    evaluate_eviction(view, now);
    const std::optional<ServerId> slow_server = find_slow_server(std::move(summaries), now);
    if (slow_server && !evaluation_ && count_evicted(view) < get_server_quota(view, 8) &&
        std::ranges::count_if(view, &ServerView::is_healthy) > replicas_) {
      hit_probe<"manager.slow_server_evicted">();
      evict_server(view[*slow_server], ServerState::kSlow, now);
      evaluation_ = Evaluation{*slow_server, throughput_history_.get_recent_mean()};
    }
  }
  return count_evicted(view) - previous_count;
}

void EvictionPolicy::refresh_history(ServerView& server, History& history, TimePoint now) const {
  if (history.boot_id != server.heartbeat.sender.boot_id) {
    history = {.boot_id = server.heartbeat.sender.boot_id, .stall_base_time = now};
    server.eviction.reset();
  }
  if (!server.is_answering()) history.stall_base_time = now;
  if (server.eviction && now >= history.eviction_end) {
    log_info("the eviction of server {:?} has ended", server.name);
    server.eviction.reset();
    history.stall_base_time = now;
  }
  if (now >= history.eviction_end + 2 * options_.max_duration) history.eviction_duration = {};
}

// Covers the stalled links greedily with servers. If that takes many servers, the cause is common
// to all of them, and no eviction would help.
std::vector<ServerId> EvictionPolicy::find_stalled_servers(const ClusterView& view,
                                                           TimePoint now) const {
  const Duration timeout = std::clamp(kStallLatencyRatio * median_latency_, options_.stall_timeout,
                                      4 * options_.stall_timeout);
  std::vector<StalledLink> links;
  for (ServerId primary = 0; primary < view.size(); ++primary) {
    for (const PeerReport& peer : view[primary].heartbeat.peers) {
      if (peer.server >= view.size()) continue;
      const Duration stall_time =
          std::min({peer.stall_time, now - histories_[primary].stall_base_time,
                    now - histories_[peer.server].stall_base_time});
      if (stall_time >= timeout / 2) links.push_back({primary, peer.server, stall_time >= timeout});
    }
  }
  std::vector<ServerId> cover;
  while (const std::optional<ServerId> server = find_most_stalled(links, view)) {
    if (cover.size() == get_server_quota(view, 4)) return {};
    cover.push_back(*server);
    std::erase_if(links, [&](const StalledLink& link) {
      return link.primary == server || link.backup == server;
    });
  }
  return cover;
}

std::vector<WindowSummary> EvictionPolicy::end_window(const ClusterView& view) {
  struct Links {
    uint64_t record_count = 0;
    std::vector<Duration> latencies_as_backup;
    std::vector<Duration> latencies_as_primary;
  };
  std::map<ServerId, Links> servers;
  throughput_ = {};
  for (ServerId primary = 0; primary < view.size(); ++primary) {
    for (const PeerReport& peer : view[primary].heartbeat.peers) {
      const PeerReport start =
          std::exchange(histories_[primary].reports_at_window_start[peer.server], peer);
      if (peer.server >= view.size() || peer.record_count <= start.record_count) continue;
      const uint64_t count = peer.record_count - start.record_count;
      const Duration latency = (peer.total_latency - start.total_latency) / count;
      throughput_.record_count += count;
      throughput_.byte_count += peer.byte_count - start.byte_count;
      servers[peer.server].record_count += count;
      servers[peer.server].latencies_as_backup.push_back(latency);
      servers[primary].record_count += count;
      servers[primary].latencies_as_primary.push_back(latency);
    }
  }
  std::vector<WindowSummary> summaries;
  for (const auto& [server, links] : servers) {
    if (links.record_count < kMinRecordCount || !view[server].is_healthy() ||
        links.latencies_as_backup.empty())
      continue;
    Duration latency = compute_median(links.latencies_as_backup);
    // A server that sends slowly sees all of its backups as slow.
    if (links.latencies_as_primary.size() > 1) {
      latency = std::max(latency, compute_median(links.latencies_as_primary));
    }
    summaries.push_back({server, links.record_count, latency});
  }
  return summaries;
}

void EvictionPolicy::update_throughput_history(const ClusterView& view, TimePoint now) {
  throughput_history_.add_window(throughput_, now);
  const size_t server_count =
      std::max<size_t>(1, std::ranges::count_if(view, &ServerView::is_healthy));
  const uint64_t percentage = kLowThroughputPercentage * (server_count - 1) / server_count;
  const bool is_low = throughput_.record_count > 0 &&
                      throughput_.is_at_most(percentage, throughput_history_.get_peak());
  low_throughput_window_count_ = is_low ? low_throughput_window_count_ + 1 : 0;
}

// The mean leaves out the first window, in which the groups move.
void EvictionPolicy::evaluate_eviction(const ClusterView& view, TimePoint now) {
  if (!evaluation_ || ++evaluation_->window_count == 1) return;
  const auto [server, previous_throughput, window_count] = *evaluation_;
  const bool has_load_fallen = throughput_.is_at_most(kComparablePercentage, previous_throughput);
  if (!has_load_fallen && window_count < kEvaluationWindowCount) return;
  evaluation_.reset();
  if (has_load_fallen ||
      !throughput_history_.get_recent_mean().is_at_most(kImprovedPercentage, previous_throughput)) {
    return;
  }
  log_info("the eviction of server {:?} did not raise the throughput", view[server].name);
  histories_[server].eviction_end = now;
  histories_[server].next_trial_time = now + options_.trial_backoff;
  throughput_history_ = {};  // Its peak is out of reach for the present load.
  low_throughput_window_count_ = 0;
}

// Synchronous writers queue at a server that is only slightly slower, so latency alone does not
// show that the cluster would be faster without it.
bool EvictionPolicy::should_evict(const History& history, TimePoint now) const {
  const SlowPeriod& period = history.slow_period;
  // A server that takes far more records than the others is busy, not slow.
  if (period.record_count > 2 * period.median_record_count) return false;
  if (std::min(period.window_count, low_throughput_window_count_) >= options_.slow_window_count) {
    return true;
  }
  return now >= history.next_trial_time && period.window_count >= options_.trial_window_count &&
         period.latency >= period.median_latency * options_.trial_latency_ratio;
}

std::optional<ServerId> EvictionPolicy::find_slow_server(std::vector<WindowSummary> summaries,
                                                         TimePoint now) {
  if (summaries.empty()) return std::nullopt;

  median_latency_ = compute_median(summaries, &WindowSummary::latency);
  const Duration latency_limit = std::max(median_latency_ * options_.slow_latency_ratio,
                                          median_latency_ + options_.slow_latency_margin);
  const uint64_t median_record_count = compute_median(summaries, &WindowSummary::record_count);
  std::ranges::sort(summaries, {}, &WindowSummary::latency);
  std::optional<ServerId> slowest;
  for (const auto& [server, record_count, latency] : summaries) {
    SlowPeriod& period = histories_[server].slow_period;
    period = {period.window_count + 1, period.record_count + record_count,
              period.median_record_count + median_record_count, period.latency + latency,
              period.median_latency + median_latency_};
    if (latency <= latency_limit) period = {};
    if (should_evict(histories_[server], now)) slowest = server;
  }
  return slowest;
}

void EvictionPolicy::evict_server(ServerView& server, ServerState reason, TimePoint now) {
  const bool is_slow = reason == ServerState::kSlow;
  History& history = histories_[server.heartbeat.sender.server];
  history.eviction_duration =
      std::max(is_slow ? options_.slow_duration : options_.stall_duration,
               std::min(2 * history.eviction_duration, options_.max_duration));
  history.eviction_end = now + history.eviction_duration;
  history.stall_base_time = now;
  history.slow_period = {};
  server.eviction = reason;
  log_warning("evicting server {:?} for {} s: its replication is {}", server.name,
              history.eviction_duration / 1s, is_slow ? "slow" : "stalled");
}

}  // namespace ldfs
