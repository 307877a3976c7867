// The loss of all managers' data, and `ldfs manager recover`.
#pragma once

#include "manager/recovery/manager_recovery.h"
#include "simulation/harness/simulated_cluster.h"

namespace ldfs {

// Kills the managers and empties the key-value store.
void lose_manager_data(SimulatedCluster& cluster);

struct ManagerBackup {
  KeyValueDatabase database;
  std::vector<MemoryCacheContents> caches;
};

ManagerBackup back_up_managers(SimulatedCluster& cluster);
Status restart_managers_from(SimulatedCluster& cluster, const ManagerBackup& backup);
// Call it right after recover_managers(). The managers then find none of the journal's frames, as
// after the loss of its groups, and start from `backup`'s caches, if any.
void lose_namespace_journal(SimulatedCluster& cluster, const ManagerBackup* backup);

// Restarts all managers, with their present caches, on the contents of `backup`, as their launchers
// do.
Status restart_managers_from(SimulatedCluster& cluster, const KeyValueDatabase& backup);
// Runs the simulation. On success it also starts the managers.
StatusOr<RecoveredState> recover_managers(SimulatedCluster& cluster,
                                          std::set<std::string> omitted_servers = {});

}  // namespace ldfs
