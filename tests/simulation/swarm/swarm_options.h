// The configuration of one randomized run. Each seed enables only some features and faults, which
// reaches states that a uniform mix of all of them would not.
#pragma once

#include "simulation/harness/simulated_cluster.h"

namespace ldfs {

inline constexpr Duration kLongTimeout = 10s;

struct WorkloadOptions {
  uint32_t client_count = 0;
  uint32_t workers_per_client = 0;
  uint32_t file_count = 0;
  uint32_t stripe_size = 0;
  uint64_t max_file_size = 0;
  uint64_t record_size = 0;
  // Workers start their bursts at the multiples of this interval, so that calls overlap each other
  // and the faults, while the idle time in between is cheap to simulate.
  Duration burst_interval{};
  uint32_t max_burst_length = 0;
  // Of one call.
  double read_probability = 0;
  double truncate_probability = 0;
  double hot_range_probability = 0;
  double short_timeout_probability = 0;
  // That a burst starts by unlinking a file or renaming another over it.
  double replace_probability = 0;
  // That a read or write is a list call.
  double list_probability = 0;
  // That a call is a list of up to 64 records all over the file, which needs grants.
  double deep_list_probability = 0;
  // That a burst starts with appends to the shared log, or with a critical section.
  double append_probability = 0;
  double lock_probability = 0;
  // That a burst starts with the calls of a RaceWorkload, and that the client fails in one.
  double race_probability = 0;
  double client_fault_probability = 0;
  // That a burst starts with a rank of the OverwriteWorkload.
  double overwrite_probability = 0;
  // Of one call, in addition to those above.
  double extend_probability = 0;
  double size_query_probability = 0;
};

enum class SwarmMode : uint8_t {
  kStandard,
  kFullCluster,  // The files exceed the capacity, so health may return only after their deletion.
  kDataLoss,  // Any number of disks are wiped. Reads may fail with EIO, but are never wrong (P8).
  kPlannedChanges,  // Nothing fails until the last round has ended, so no call may get ESTALE.
};

// When all managers lose their data.
enum class ManagerLoss : uint8_t { kNever, kAmidFaults, kWhenHealthy };

struct SwarmOptions {
  ManagerLoss manager_loss = ManagerLoss::kNever;
  SwarmMode mode = SwarmMode::kStandard;
  ClusterOptions cluster;
  SimulatedNetworkOptions network;
  SimulatedDiskOptions disk;
  WorkloadOptions workload;
  uint32_t round_count = 0;
  Duration round_duration{};
  uint32_t faults_per_round = 0;
  bool encodes_files = false;  // See EncodingWorkload.
};

// With `encodes_files`, the cluster is large enough for parity, and all else is as without.
SwarmOptions draw_swarm_options(uint64_t seed, bool encodes_files = false);
std::string describe_options(const SwarmOptions& options);

}  // namespace ldfs
