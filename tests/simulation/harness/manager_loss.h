// The loss of all managers' data, and `ldfs manager recover`.
#pragma once

#include "manager/recovery/manager_recovery.h"
#include "simulation/harness/simulated_cluster.h"

namespace ldfs {

// Kills the managers and empties the key-value store.
void lose_manager_data(SimulatedCluster& cluster);

// Stores session records of about `byte_count` bytes, which the next new copy of the namespace has.
void enlarge_namespace_copy(SimulatedCluster& cluster, uint64_t byte_count);

// Restarts all managers on the contents of `backup`, as their launchers do.
Status restart_managers_from(SimulatedCluster& cluster, const KeyValueDatabase& backup);
// Runs the simulation. On success it also starts the managers.
StatusOr<RecoveredState> recover_managers(SimulatedCluster& cluster,
                                          std::set<std::string> omitted_servers = {});

}  // namespace ldfs
