// Finds the servers that answer heartbeats but delay their peers, from the primaries' reports.
#pragma once

#include <map>

#include "manager/cluster_view.h"
#include "manager/manager_options.h"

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
  };

  struct History {
    BootId boot_id = 0;
    // A stall counts only from here: before, the server was down, or its groups were moving.
    TimePoint stall_base_time;
    SlowPeriod slow_period;
    Duration eviction_duration{};
    TimePoint eviction_end;
    std::map<ServerId, PeerReport> reports_at_window_start;
  };

  void refresh_history(ServerView& server, History& history, TimePoint now) const;
  std::vector<ServerId> find_stalled_servers(const ClusterView& view, TimePoint now) const;
  std::vector<WindowSummary> end_window(const ClusterView& view);
  std::optional<ServerId> find_slow_server(std::vector<WindowSummary> summaries);
  void evict_server(ServerView& server, ServerState reason, TimePoint now);

  EvictionOptions options_;
  uint32_t replicas_;
  std::vector<History> histories_;  // Indexed by ServerId.
  TimePoint window_end_;
  Duration median_latency_{};  // Over all servers, in the last window that had writes.
};

}  // namespace ldfs
