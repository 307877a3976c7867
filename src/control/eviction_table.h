// Which servers are evicted, and when they return. Its rules:
// 1. The others must suffice: at least half of the servers, in `replicas` failure domains.
// 2. A server returns once it passes a probe. That waits for a backoff, unless the others stall.
// 3. A restart ends an eviction. Being down does not, since a lossy server is down now and then.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "control/cluster_view.h"
#include "control/exclusion.h"

namespace ldfs {

enum class EvictionCause : uint8_t {
  kSilence,
  // Its disk or links have stalled, or it completes little work. A probe may not show that.
  kSlowness,
};

class EvictionTable {
 public:
  EvictionTable(const ControlOptions& options, uint32_t replicas)
      : options_(options), replicas_(replicas) {}

  // For a new leader: evicts the processes that have lost all their groups under its predecessor.
  void adopt_evictions(ClusterView& view, std::span<const GroupEntry> groups, TimePoint now);
  // Call it once in each heartbeat round, before the methods below. Ends the evictions that are
  // due, and updates ServerView::is_stalled, ServerView::eviction_reason and
  // ServerView::probe_state.
  void readmit_servers(ClusterView& view, bool is_busy, TimePoint now);
  // Returns false if the others do not suffice. `id` must be healthy. `reason` is for the status.
  bool try_evict(ClusterView& view, ServerId id, EvictionCause cause, std::string reason,
                 TimePoint now);
  // Whether try_evict() would succeed.
  bool can_evict(const ClusterView& view, ServerId id, EvictionCause cause) const {
    return has_spare_server(view) && can_replace(view, id, cause);
  }
  // Whether the groups have a spare, and most servers stay in use without one more.
  bool has_spare_server(const ClusterView& view) const;

 private:
  struct Entry {
    BootId boot_id = 0;
    bool is_evicted = false;
    EvictionCause cause = EvictionCause::kSilence;
    Exclusion exclusion;
  };

  // Whether the healthy servers other than `id` can take all groups, and have the space.
  bool can_replace(const ClusterView& view, ServerId id, EvictionCause cause) const;
  TimePoint get_backoff_end(const Entry& entry, TimePoint now) const;

  const ControlOptions& options_;
  uint32_t replicas_;
  TimePoint busy_end_time_ = TimePoint::min();
  std::vector<Entry> entries_;  // Indexed by ServerId.
};

}  // namespace ldfs
