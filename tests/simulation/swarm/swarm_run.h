#pragma once

#include "common/status.h"
#include "common/types.h"

namespace ldfs {

struct SwarmResult {
  Status status;  // A broken promise, or a failed liveness check.
  uint64_t trace_hash = 0;
  uint64_t event_count = 0;
  uint64_t call_count = 0;
  uint64_t failed_call_count = 0;
  Duration virtual_time{};
};

// Runs the cluster, workload and faults that `seed` draws, and checks safety and liveness.
SwarmResult run_swarm_seed(uint64_t seed, bool encodes_files, bool is_verbose);

}  // namespace ldfs
