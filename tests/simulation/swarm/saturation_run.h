#pragma once

#include "simulation/swarm/checkpoint_cluster.h"

namespace ldfs {

// The conditions of a large cluster of virtual machines, at a size that is quick to simulate.
inline CheckpointOptions make_saturation_defaults() {
  return {.server_count = 32,
          .client_count = 16,
          .writer_count = 384,
          .list_length = 64,
          .checkpoint_seconds = 20,
          .speed_spread = 0.2,
          .slow_server_speed = 0.5,
          .stalls_per_second = 1,
          .manager_cpu_load = 0.5};
}

// Writes a checkpoint that fills 60% of the disks and takes `options.checkpoint_seconds` at the
// ideal rate, during which a server is killed. Then restarts all servers and managers, and restores
// it. Does all that without the control of slow servers, and then with it. Fails on a failed call,
// a wrong byte, a job that the control prolongs, or copying that competes with the clients.
Status run_saturation_test(CheckpointOptions options);

}  // namespace ldfs
