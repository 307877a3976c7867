#pragma once

#include "simulation/harness/simulated_cluster.h"

namespace ldfs {

// Destroys durable data on at most `max_server_count` servers between two repairs. If that is below
// `replicas`, no group can exceed the budget of P7, wherever it moves, so any loss of data is a
// bug.
class DiskFaults {
 public:
  DiskFaults(SimulatedCluster& cluster, SeededRandom& random, size_t max_server_count)
      : cluster_(cluster), random_(random), max_server_count_(max_server_count) {}

  // Returns `preferred` if the budget allows it, else a server that is already damaged, or null.
  ServerNode* select_server(ServerNode& preferred);
  bool has_damage() const { return !damaged_servers_.empty(); }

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
  size_t max_server_count_;
  std::vector<ServerNode*> damaged_servers_;
  std::map<std::string, std::vector<DiskSnapshot>> snapshots_;  // By server name.
};

}  // namespace ldfs
