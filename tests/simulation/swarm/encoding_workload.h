#pragma once

#include "simulation/swarm/swarm_options.h"

namespace ldfs {

// Encodes random files of the other workloads, from a client of its own, and reads them.
class EncodingWorkload {
 public:
  EncodingWorkload(SimulatedCluster& cluster, const WorkloadOptions& options);
  EncodingWorkload(const EncodingWorkload&) = delete;
  EncodingWorkload& operator=(const EncodingWorkload&) = delete;
  // Kills the client.
  ~EncodingWorkload();

  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }

 private:
  Task<> run_encoder();
  InodeId draw_file();

  SimulatedCluster& cluster_;
  WorkloadOptions options_;
  SeededRandom random_;
  ClientNode& client_;
  bool is_enabled_ = false;
};

// Runs the simulation until each file of the history is clean or deleted.
Status encode_all_files(SimulatedCluster& cluster, ClientNode& client);

}  // namespace ldfs
