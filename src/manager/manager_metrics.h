#pragma once

#include "protocol/admin_messages.h"
#include "protocol/usage_messages.h"

namespace ldfs {

// Counters of what this process did as the leader.
struct PlacementCounters {
  uint64_t epoch_change_count = 0;
  // Epoch changes that replaced a member that was down, restarted or evicted.
  uint64_t failover_count = 0;
  uint64_t eviction_count = 0;  // Of silent servers and stalled disks.
  uint64_t link_exclusion_count = 0;
  uint64_t moved_role_count = 0;  // Taken from overloaded servers.
};

struct ManagerMetrics {
  PlacementCounters counters;
  uint64_t request_count = 0;
  uint64_t report_request_count = 0;  // The part that serves the servers' reports of writes.
  uint64_t connection_count = 0;
  ClusterStatus status;  // As of the latest heartbeats.
  std::vector<QuotaEntry> quotas;
};

}  // namespace ldfs
