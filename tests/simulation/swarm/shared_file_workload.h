#pragma once

#include <set>

#include "simulation/swarm/swarm_options.h"

namespace ldfs {

// Appends to a shared log and reads of it, and critical sections on a shared file.
class SharedFileWorkload {
 public:
  SharedFileWorkload(SimulatedCluster& cluster, const WorkloadOptions& options,
                     SeededRandom& random)
      : cluster_(cluster), options_(options), random_(random) {}

  Task<> run_log_burst(ClientNode& client);
  Task<> run_critical_section(ClientNode& client);
  // A pause is a fault, so a critical section that outlasts the faults must start none.
  void set_pauses_enabled(bool is_enabled) { are_pauses_enabled_ = is_enabled; }
  // Nobody else may unlink such a path: an opener could create it again, and the worker's unlink
  // would be recorded for the wrong inode.
  bool uses_path(const std::string& path) const { return log_paths_.contains(path); }

 private:
  void pause_beyond_lease(ClientNode& client);

  SimulatedCluster& cluster_;
  const WorkloadOptions& options_;
  SeededRandom& random_;
  bool are_pauses_enabled_ = false;
  std::set<std::string> log_paths_;
  uint64_t log_number_ = 0;
  uint64_t log_size_ = 0;  // If all appends to the current log succeed.
};

Duration draw_timeout(SeededRandom& random, const WorkloadOptions& options);

}  // namespace ldfs
