#pragma once

#include "simulation/harness/simulated_cluster.h"

namespace ldfs {

// Destroys durable data on at most `replicas - 1` servers between two repairs. No group can then
// exceed the budget of P7, wherever it moves, so any loss of data is a bug.
class DiskFaults {
 public:
  DiskFaults(SimulatedCluster& cluster, SeededRandom& random)
      : cluster_(cluster), random_(random) {}

  // Returns `preferred` if the budget allows it, else a server that is already damaged, or null.
  ServerNode* select_server(ServerNode& preferred);
  bool is_damaged(const ServerNode& server) const;

  // For a later rollback.
  void save_snapshot(const ServerNode& server);
  // These two take a result of select_server(). Only bit flips may hit a running server.
  void flip_bits(const ServerNode& server);
  void damage_stopped_disk(const ServerNode& server);

  // Runs the simulation until no damage is left, which restores the budget. Fails if data has no
  // valid copy or if the replicas differ.
  Status repair_disks();

 private:
  SimulatedCluster& cluster_;
  SeededRandom& random_;
  std::vector<ServerNode*> damaged_servers_;
  std::map<std::string, std::vector<DiskSnapshot>> snapshots_;  // By server name.
};

}  // namespace ldfs
