#pragma once

#include "simulation/harness/simulated_cluster.h"

namespace ldfs {

// Runs the simulation until the managers' usage agrees with the files in the root directory, which
// has no subdirectories. The servers' count must cover a file's nonzero bytes, and its usage must
// equal that count, or half the size of its shadows if that is more. Without files, every usage
// must reach 0. Paths with `unchecked_prefix` count only in the totals.
Status wait_for_exact_usage(SimulatedCluster& cluster, ClientNode& client,
                            const std::string& unchecked_prefix = {});

}  // namespace ldfs
