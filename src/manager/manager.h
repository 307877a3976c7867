// A manager: serves the namespace and the cluster map, and places groups while it is the leader.
#pragma once

#include <functional>
#include <memory>

#include "manager/manager_metrics.h"
#include "manager/manager_options.h"
#include "namespace/cache/namespace_cache.h"
#include "protocol/manager_history.h"
#include "runtime/key_value_store.h"
#include "runtime/loop_group.h"

namespace ldfs {

class Manager {
 public:
  // Runs before the manager serves with a ballot that a server quorum has accepted.
  // The manager waits while it fails.
  using BallotHandler = std::function<Status(Ballot)>;

  // Loop 0 runs all but the connections and the reads of the namespace. `loops` must keep running
  // until the manager is destroyed.
  Manager(LoopGroup& loops, KeyValueStore& store, NamespaceCache& cache, ManagerOptions options,
          BallotHandler on_ballot = nullptr);
  // Equivalent to a crash of the process. Cancel the task of run() first.
  ~Manager();

  // Serves until it is cancelled. Returns an error if it cannot listen, or if the store belongs to
  // another cluster or has an unknown format.
  Task<Status> run();

  ManagerMetrics get_metrics() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ldfs
