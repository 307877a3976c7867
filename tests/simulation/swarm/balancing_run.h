#pragma once

#include "simulation/swarm/checkpoint_cluster.h"

namespace ldfs {

// Writes a checkpoint, and after an idle period a second one, during which a server is killed. Then
// restarts all servers and the manager, and restores the second checkpoint. Prints each second's
// figures. Fails on a failed call, a wrong byte, an eviction or link exclusion, a rate below 0.85
// of the ideal, a limit cycle, or copying that competes with the clients.
Status run_balancing_test(const CheckpointOptions& options);

}  // namespace ldfs
