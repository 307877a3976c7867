#include "simulation/swarm/balancing_run.h"

#include <regex>

namespace ldfs {
namespace {

constexpr double kMinRateFraction = 0.85;
constexpr double kMaxCopiedFraction = 0.02;
// Of each server in a second, once the rate has converged.
constexpr double kMaxEpochChangeRate = 1;
// The seconds in which the rate may be lower: in the first checkpoint, and in the second.
constexpr uint32_t kConvergenceSeconds = 5;
constexpr uint32_t kRepeatedConvergenceSeconds = 1;

Status write_checkpoint(CheckpointCluster& cluster, const CheckpointOptions& options,
                        const std::string& path, uint32_t convergence_seconds) {
  const CheckpointTotals start = cluster.sum_totals();
  LDFS_RETURN_IF_ERROR(cluster.start_checkpoint(path));
  for (uint32_t second = 0; second < convergence_seconds; ++second) cluster.measure_second(path);
  const CheckpointTotals converged = cluster.sum_totals();
  const uint32_t second_count = options.checkpoint_seconds - kConvergenceSeconds;
  double mean_fraction = 0;
  for (uint32_t second = 0; second < second_count; ++second) {
    mean_fraction += cluster.measure_second(path) / second_count;
  }
  const CheckpointTotals end = cluster.sum_totals();
  cluster.check_limit(path + ": ideal rate / rate", 1 / mean_fraction, 1 / kMinRateFraction);
  if (convergence_seconds == kConvergenceSeconds) {
    cluster.check_limit(path + ": epoch changes a second and server",
                        static_cast<double>((end - converged).epoch_change_count) /
                            (second_count * options.server_count),
                        kMaxEpochChangeRate);
  }
  cluster.check_limit(path + ": copied bytes / clients' bytes", (end - start).get_copied_fraction(),
                      kMaxCopiedFraction);
  return OkStatus();
}

Status restore_checkpoint(CheckpointCluster& cluster) {
  cluster.start_restore();
  cluster.get_cluster().get_simulator().run_for(500ms);
  const CheckpointTotals start = cluster.sum_totals();
  while (cluster.has_remaining_calls()) cluster.measure_second("restore");
  LDFS_RETURN_IF_ERROR(cluster.finish_calls());
  cluster.check_limit("restore: copied bytes / clients' bytes",
                      (cluster.sum_totals() - start).get_copied_fraction(), kMaxCopiedFraction);
  return OkStatus();
}

// Only a server with at most a tenth of the speed may be evicted, once in each of the two
// checkpoints, and only its links may be excluded.
void check_suspicions(CheckpointCluster& cluster, const CheckpointOptions& options) {
  std::set<std::string_view> slow_names;
  for (uint32_t index = 0; index < options.server_count; ++index) {
    if (options.is_slow_server(index) && options.slow_server_speed <= 0.1)
      slow_names.insert(cluster.get_cluster().get_servers()[index].get_name());
  }
  const auto is_slow = [&](const std::string& name) { return slow_names.contains(name); };
  const std::regex name_pattern("server-[0-9]+");
  for (const std::string& description : cluster.get_suspicions()) {
    // The first is the evicted or excluded server, and the others are its partners.
    const std::vector<std::string> names(
        std::sregex_token_iterator(description.begin(), description.end(), name_pattern), {});
    const bool has_cause =
        is_slow(names.at(0)) ||
        (names.size() > 1 && std::all_of(names.begin() + 1, names.end(), is_slow));
    cluster.check_limit(fmt::format("the count of {:?}", description), has_cause ? 0 : 1, 0);
  }
  const CheckpointTotals totals = cluster.sum_totals();
  cluster.check_limit("the eviction count", static_cast<double>(totals.eviction_count),
                      static_cast<double>(2 * slow_names.size()));
  if (slow_names.empty()) {
    cluster.check_limit("the link exclusion count",
                        static_cast<double>(totals.link_exclusion_count), 0);
  }
}

}  // namespace

Status run_balancing_test(const CheckpointOptions& options) {
  CheckpointCluster cluster(options);
  LDFS_RETURN_IF_ERROR(cluster.start_clients());
  LDFS_RETURN_IF_ERROR(write_checkpoint(cluster, options, "/first", kConvergenceSeconds));
  LDFS_RETURN_IF_ERROR(cluster.finish_calls());
  const Duration idle_start = cluster.now();
  LDFS_RETURN_IF_ERROR(cluster.get_cluster().wait_until_healthy());
  fmt::print("copying ended after {} ms\n", (cluster.now() - idle_start) / 1ms);

  LDFS_RETURN_IF_ERROR(write_checkpoint(cluster, options, "/second", kRepeatedConvergenceSeconds));
  cluster.kill_random_server();
  for (int second = 0; second < 3; ++second) cluster.measure_second("killed");
  LDFS_RETURN_IF_ERROR(cluster.finish_calls());

  LDFS_RETURN_IF_ERROR(cluster.restart_cluster());
  LDFS_RETURN_IF_ERROR(restore_checkpoint(cluster));
  check_suspicions(cluster, options);
  return cluster.check_results();
}

}  // namespace ldfs
