#pragma once

#include "simulation/harness/simulated_cluster.h"

namespace ldfs {

// Call it after the unlink of all files. Waits until no manager has a record of a file, no server
// has an extent of a deleted inode, and each server uses at most `max_used_bytes` beyond its own
// part of the namespace's snapshot and journal.
Status wait_until_empty(SimulatedCluster& cluster, uint64_t max_used_bytes);

}  // namespace ldfs
