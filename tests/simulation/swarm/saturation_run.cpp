#include "simulation/swarm/saturation_run.h"

#include "control/load_meter.h"

namespace ldfs {
namespace {

constexpr double kFinalDiskUsage = 0.6;
// The server is killed after this part of the checkpoint's ideal duration.
constexpr double kKillTimeFraction = 0.2;
// Two runs without control differ by a few percent, since their hosts stall at other moments.
constexpr double kMaxSlowdown = 1.05;
constexpr double kMaxCopiedFraction = 0.02;

struct Phase {
  Duration duration{};
  CheckpointTotals totals;
};

struct Phases {
  Phase checkpoint;
  Phase restore;
};

uint64_t count_records(const CheckpointOptions& options) {
  return static_cast<uint64_t>(1.0 * options.checkpoint_seconds * options.records_per_second *
                               options.server_count / CheckpointCluster::kWriteCost);
}

StatusOr<Phase> measure_phase(CheckpointCluster& cluster, std::string_view name,
                              absl::FunctionRef<Status()> start_calls) {
  const Duration start_time = cluster.now();
  const CheckpointTotals start = cluster.sum_totals();
  LDFS_RETURN_IF_ERROR(start_calls());
  while (cluster.has_remaining_calls()) cluster.measure_second(name);
  LDFS_RETURN_IF_ERROR(cluster.finish_calls());
  const Phase phase{cluster.get_last_return_time() - start_time, cluster.sum_totals() - start};
  fmt::print("{} total: seconds={:.1f} epoch_changes={} copied={:.3f} evictions={} links={}\n",
             name, convert_to_seconds(phase.duration), phase.totals.epoch_change_count,
             phase.totals.get_copied_fraction(), phase.totals.eviction_count,
             phase.totals.link_exclusion_count);
  return phase;
}

StatusOr<Phases> measure_phases(CheckpointCluster& cluster, const CheckpointOptions& options) {
  LDFS_RETURN_IF_ERROR(cluster.start_clients());
  const StatusOr<Phase> checkpoint = measure_phase(cluster, "write", [&] {
    LDFS_RETURN_IF_ERROR(cluster.start_checkpoint("/checkpoint", count_records(options)));
    for (int second = 0; second < kKillTimeFraction * options.checkpoint_seconds; ++second) {
      cluster.measure_second("write");
    }
    cluster.kill_random_server();
    return OkStatus();
  });
  LDFS_RETURN_IF_ERROR(checkpoint.status());
  const Duration restart_time = cluster.now();
  LDFS_RETURN_IF_ERROR(cluster.restart_cluster());
  fmt::print("restart total: seconds={:.1f}\n", convert_to_seconds(cluster.now() - restart_time));
  const StatusOr<Phase> restore = measure_phase(cluster, "restore", [&] {
    cluster.start_restore();
    return OkStatus();
  });
  LDFS_RETURN_IF_ERROR(restore.status());
  return Phases{*checkpoint, *restore};
}

StatusOr<Phases> measure_without_control(CheckpointOptions options) {
  options.has_control = false;
  CheckpointCluster cluster(options);
  StatusOr<Phases> phases = measure_phases(cluster, options);
  if (phases.ok()) LDFS_RETURN_IF_ERROR(cluster.check_results());
  return phases;
}

void compare_phase(CheckpointCluster& cluster, const std::string& name, const Phase& phase,
                   const Phase& baseline) {
  cluster.check_limit(name + ": duration / duration without control",
                      convert_to_seconds(phase.duration) / convert_to_seconds(baseline.duration),
                      kMaxSlowdown);
  // A server that stays down for its grace period is replaced in both runs.
  cluster.check_limit(name + ": copied bytes / clients' bytes", phase.totals.get_copied_fraction(),
                      baseline.totals.get_copied_fraction() + kMaxCopiedFraction);
}

}  // namespace

Status run_saturation_test(CheckpointOptions options) {
  options.capacity_bytes =
      static_cast<uint64_t>(2.0 * static_cast<double>(count_records(options)) *
                            options.record_size / options.server_count / kFinalDiskUsage);
  fmt::print("without control\n");
  const StatusOr<Phases> baseline = measure_without_control(options);
  LDFS_RETURN_IF_ERROR(add_context(baseline.status(), "without control"));
  fmt::print("with control\n");
  CheckpointCluster cluster(options);
  const StatusOr<Phases> phases = measure_phases(cluster, options);
  LDFS_RETURN_IF_ERROR(phases.status());
  compare_phase(cluster, "write", phases->checkpoint, baseline->checkpoint);
  compare_phase(cluster, "restore", phases->restore, baseline->restore);
  return cluster.check_results();
}

}  // namespace ldfs
