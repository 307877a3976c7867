// Finds the servers that answer heartbeats but delay their peers, from the primaries' reports.
#pragma once

#include <map>

#include "manager/cluster_view.h"
#include "manager/manager_options.h"
#include "manager/throughput_history.h"

namespace ldfs {

// The replication to and from one server in one latency window.
struct WindowSummary {
  ServerId server = 0;
  uint64_t record_count = 0;
  Duration latency{};
};

class EvictionPolicy {
 public:
  EvictionPolicy(const EvictionOptions& options, uint32_t replicas)
      : options_(options), replicas_(replicas) {}

  // Sets and clears ServerView::eviction, and returns the number of new evictions. Call it once in
  // each heartbeat interval.
  size_t update_evictions(ClusterView& view, TimePoint now);

 private:
  // Consecutive windows with a high latency.
  struct SlowPeriod {
    uint32_t window_count = 0;
    // Sums, because a slow disk acknowledges in bursts that make single windows look busy.
    uint64_t record_count = 0;
    uint64_t median_record_count = 0;
    Duration latency{};
    Duration median_latency{};
  };

  // The check of whether the last eviction of a slow server has raised the throughput.
  struct Evaluation {
    ServerId server = 0;
    Throughput previous_throughput;
    uint32_t window_count = 0;
  };

  struct History {
    BootId boot_id = 0;
    // A stall counts only from here: before, the server was down, or its groups were moving.
    TimePoint stall_base_time;
    SlowPeriod slow_period;
    Duration eviction_duration{};
    TimePoint eviction_end;
    TimePoint next_trial_time;
    std::map<ServerId, PeerReport> reports_at_window_start;
  };

  void refresh_history(ServerView& server, History& history, TimePoint now) const;
  std::vector<ServerId> find_stalled_servers(const ClusterView& view, TimePoint now) const;
  std::vector<WindowSummary> end_window(const ClusterView& view);
  void update_throughput_history(const ClusterView& view, TimePoint now);
  void evaluate_eviction(const ClusterView& view, TimePoint now);
  std::optional<ServerId> find_slow_server(std::vector<WindowSummary> summaries, TimePoint now);
  bool should_evict(const History& history, TimePoint now) const;
  void evict_server(ServerView& server, ServerState reason, TimePoint now);

  EvictionOptions options_;
  uint32_t replicas_;
  std::vector<History> histories_;  // Indexed by ServerId.
  TimePoint window_end_;
  Duration median_latency_{};  // Over all servers, in the last window that had writes.
  Throughput throughput_;      // In the last window.
  ThroughputHistory throughput_history_;
  // Consecutive windows with far less throughput than the cluster should reach with a server fewer.
  uint32_t low_throughput_window_count_ = 0;
  std::optional<Evaluation> evaluation_;
};

}  // namespace ldfs
