#pragma once

#include "simulation/swarm/checkpoint_cluster.h"

namespace ldfs {

enum class DegradedPart : uint8_t {
  kServer,          // All links of one server.
  kServerLink,      // The link between two servers.
  kClientLink,      // The link between one client and one server.
  kAllClientLinks,  // The links between all clients and one server.
  kRack,            // All links of one rack's servers.
  kRackLinks,       // All links between the servers of two racks.
};

struct DegradationOptions {
  CheckpointOptions checkpoint{.server_count = 16,
                               .rack_count = 4,
                               .client_count = 8,
                               .writer_count = 64,
                               .list_length = 64,
                               .checkpoint_seconds = 8,
                               .speed_spread = 0,
                               .speed_drift = 0,
                               .slow_server_speed = 1};
  DegradedPart part = DegradedPart::kServer;
  double loss_probability = 0;  // Of each packet, in both directions.
  // Of a server's speed. For a part that consists of links, of each link's share of that speed.
  double speed_fraction = 1;
  bool kills_server = false;    // Server 0, for good. `part` must be kServer.
  double start_fraction = 0.3;  // The time of the fault, as a fraction of `checkpoint_seconds`.
  double idle_seconds = 0;      // Between the checkpoint and the restore.
  double max_time_ratio = 1.25;
  double max_copied_fraction = 1;  // Of the checkpoint's bytes, while it runs.
  bool skips_restore = false;
};

// Writes a checkpoint, by default on equal servers, during which `options.part` becomes lossy or
// slow, and restores it while the fault lasts. Fails on a failed call, a wrong byte, a checkpoint
// that takes over `max_time_ratio` times its ideal, an eviction of a healthy server, or an epoch
// change on equal servers without a fault. The ideal leaves out a lossy or killed server. All data
// of a killed one must get its copies again afterwards.
Status run_degradation_test(const DegradationOptions& options);

}  // namespace ldfs
