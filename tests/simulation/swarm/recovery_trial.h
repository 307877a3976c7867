#pragma once

#include "simulation/harness/message_proxy.h"
#include "simulation/harness/simulated_cluster.h"

namespace ldfs {

// Loses all managers' data at this instant, recovers it, and restarts the clients. Fails if an
// acknowledged change of names is undone, unless the servers were full. Afterwards all files are in
// the root directory, and the history allows the loss of only the unwritten ones.
Status run_recovery_trial(SimulatedCluster& cluster);
// As run_recovery_trial(), for a healthy cluster. Before the recovery, the managers start without
// their data, and must not serve.
Status run_rollback_trial(SimulatedCluster& cluster, MessageProxy& proxy);

}  // namespace ldfs
