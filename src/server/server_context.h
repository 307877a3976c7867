#pragma once

#include "protocol/cluster_map.h"
#include "replication/credit.h"
#include "runtime/runtime.h"
#include "server/recovery/recovery_service.h"
#include "server/server_metrics.h"
#include "server/server_options.h"
#include "storage/store.h"

namespace ldfs {

// The state that the parts of a registered shard share. It outlives all of them.
struct ServerContext {
  Runtime runtime;
  const ServerOptions& options;
  const Credential& credential;
  Member self;
  Store& store;
  RecoveryService& recovery;
  ServerMetrics& metrics;
  CreditPool credit_pool;
  uint32_t shard_index = 0;
  // The store forgets its deleted inodes at a restart. Until a manager has sent them again, it
  // cannot tell a peer whether a missing extent is a hole.
  bool has_earlier_deletions = false;

  TimePoint now() const { return runtime.clock.now(); }
  // Whether the store's reclamation or a recall of credit will free space.
  bool expects_space(const StoreSpace& space) const {
    return space.is_reclaiming || credit_pool.has_excess(space.available_bytes);
  }
  // Whether a record that is already ordered fits, if necessary into the store's reserve.
  bool has_space(uint64_t cost) const {
    return cost <= store.get_space().available_bytes || store.has_reserve(cost);
  }
};

}  // namespace ldfs
