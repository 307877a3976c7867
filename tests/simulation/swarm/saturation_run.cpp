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

double divide_durations(Duration dividend, Duration divisor) {
  return convert_to_seconds(dividend) / convert_to_seconds(divisor);
}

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
  const auto [checkpoint, restore] = *phases;
  cluster.check_limit("the checkpoint's duration / that without control",
                      divide_durations(checkpoint.duration, baseline->checkpoint.duration),
                      kMaxSlowdown);
  // A restore takes only seconds, so its own duration varies by 15%.
  cluster.check_limit("the duration with the restore / that without control",
                      divide_durations(checkpoint.duration + restore.duration,
                                       baseline->checkpoint.duration + baseline->restore.duration),
                      kMaxSlowdown);
  // The killed server's share of the data lacks a copy, and does not wait.
  const double max_copied_fraction = kMaxCopiedFraction + (2.0 / options.server_count);
  cluster.check_limit("write: copied bytes / clients' bytes",
                      checkpoint.totals.get_copied_fraction(), max_copied_fraction);
  cluster.check_limit("restore: copied bytes / clients' bytes",
                      restore.totals.get_copied_fraction(), max_copied_fraction);
  return cluster.check_results();
}

}  // namespace ldfs
