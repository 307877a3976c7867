#include "simulation/swarm/balancing_run.h"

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

// Since the totals `start`, only a server with at most a tenth of the speed may have been evicted,
// and only once.
void check_evictions(CheckpointCluster& cluster, const CheckpointOptions& options,
                     const CheckpointTotals& start) {
  std::set<std::string> slow_names;
  for (uint32_t index = 0; index < options.server_count; ++index) {
    if (options.is_slow_server(index) && options.slow_server_speed <= 0.1)
      slow_names.insert(cluster.get_cluster().get_servers()[index].get_name());
  }
  const size_t count = std::ranges::count_if(
      cluster.take_stalled_servers(), [&](const auto& name) { return slow_names.contains(name); });
  cluster.check_limit("the eviction count",
                      static_cast<double>((cluster.sum_totals() - start).eviction_count),
                      static_cast<double>(count));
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
  check_evictions(cluster, options, {});

  const CheckpointTotals second_start = cluster.sum_totals();
  LDFS_RETURN_IF_ERROR(write_checkpoint(cluster, options, "/second", kRepeatedConvergenceSeconds));
  cluster.kill_random_server();
  for (int second = 0; second < 3; ++second) cluster.measure_second("killed");
  LDFS_RETURN_IF_ERROR(cluster.finish_calls());

  LDFS_RETURN_IF_ERROR(cluster.restart_cluster());
  LDFS_RETURN_IF_ERROR(restore_checkpoint(cluster));
  check_evictions(cluster, options, second_start);
  cluster.check_limit("the link exclusion count",
                      static_cast<double>(cluster.sum_totals().link_exclusion_count), 0);
  return cluster.check_results();
}

}  // namespace ldfs
