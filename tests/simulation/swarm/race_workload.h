#pragma once

#include <deque>

#include "simulation/swarm/swarm_options.h"

namespace ldfs {

// Workers make a few concurrent calls on a new file, which is then read and unlinked. The calls
// change its size around the first stripe boundaries and the 64th. Their clients die or pause.
class RaceWorkload {
 public:
  RaceWorkload(SimulatedCluster& cluster, const WorkloadOptions& options, SeededRandom& random)
      : cluster_(cluster), options_(options), random_(random) {}
  RaceWorkload(const RaceWorkload&) = delete;
  RaceWorkload& operator=(const RaceWorkload&) = delete;
  ~RaceWorkload() { set_faults_enabled(false); }

  Task<> run_calls(ClientNode& client);
  // Reads and unlinks a file whose calls have all ended, if there is one.
  Task<> finish_race(ClientNode& client);
  void set_faults_enabled(bool is_enabled) { *are_faults_enabled_ = is_enabled; }

 private:
  struct Race {
    std::string path;
    // Appends need the exhaustive check, which allows no write across stripes.
    bool has_appends = false;
    size_t mutation_count = 0;  // Including those that workers have reserved.
    size_t worker_count = 0;
  };

  Task<> run_mutation(ClientFile file, const Race& race);
  Task<> run_query(ClientFile file);
  void schedule_client_fault(ClientNode& client);
  uint64_t draw_offset();

  SimulatedCluster& cluster_;
  const WorkloadOptions& options_;
  SeededRandom& random_;
  std::deque<std::shared_ptr<Race>> races_;  // Only the last admits further workers.
  uint64_t race_count_ = 0;
  // Scheduled faults share it, since they can outlive the workload.
  std::shared_ptr<bool> are_faults_enabled_ = std::make_shared<bool>();
};

}  // namespace ldfs
