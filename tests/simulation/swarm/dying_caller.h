#pragma once

#include "simulation/swarm/swarm_options.h"

namespace ldfs {

// For one round, `client` acts as a mount whose callers die during their writes and truncates. The
// history shows the death, while the call continues in the client.
Task<> run_dying_callers(SimulatedCluster& cluster, ClientNode& client,
                         const SwarmOptions& options);

}  // namespace ldfs
