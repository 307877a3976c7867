#pragma once

#include "simulation/swarm/swarm_options.h"

namespace ldfs {

// Overwrites one file in rounds, as a job does with its checkpoint. In each round, some workers
// open the file and write the same header and a record of their own. None of them may get ESTALE.
class OverwriteWorkload {
 public:
  OverwriteWorkload(SimulatedCluster& cluster, SeededRandom& random)
      : cluster_(cluster), random_(random) {}

  Task<> run_rank(ClientNode& client);

 private:
  SimulatedCluster& cluster_;
  SeededRandom& random_;
  // These three are of the current round, which ends when no rank is running.
  uint64_t header_tag_ = 0;
  uint64_t started_rank_count_ = 0;
  uint64_t running_rank_count_ = 0;
};

}  // namespace ldfs
