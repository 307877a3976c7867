#include "simulation/swarm/balancing_run.h"

#include "simulation/harness/list_calls.h"
#include "simulation/harness/simulated_cluster.h"

namespace ldfs {
namespace {

constexpr Duration kTimeout = 60s;
constexpr uint32_t kStripeSize = 64 * kKiB;
constexpr uint32_t kMinRealRecordSize = 32 * kKiB;
constexpr double kSendCost = 0.5;  // Of a byte, if receiving it costs 1.
constexpr double kMinRateFraction = 0.85;
constexpr double kMaxCopiedFraction = 0.02;
// Of each server in a second, once the rate has converged.
constexpr double kMaxEpochChangeRate = 1;
// The seconds in which the rate may be lower: in the first checkpoint, and in the second.
constexpr uint32_t kConvergenceSeconds = 5;
constexpr uint32_t kRepeatedConvergenceSeconds = 1;

ClusterOptions make_cluster_options(const BalancingOptions& options) {
  ClusterOptions cluster{.seed = options.seed,
                         .server_count = options.server_count,
                         .manager = {},
                         .topology = {.loop_count = 1, .shard_count = 1}};
  cluster.server.store = {.capacity_bytes = 16 * kGiB, .segment_bytes = 4 * kMiB};
  cluster.manager.control.busy_bytes_per_second =
      options.records_per_second * options.record_size / 100.0;
  return cluster;
}

// Since the start of the processes.
struct Totals {
  uint64_t client_bytes = 0;
  uint64_t copied_bytes = 0;
  uint64_t epoch_change_count = 0;
};

class BalancingRun {
 public:
  explicit BalancingRun(const BalancingOptions& options)
      : options_(options),
        cluster_(make_cluster_options(options)),
        simulator_(cluster_.get_simulator()) {
    if (options.is_verbose) simulator_.enable_logging();
    simulator_.get_network().get_options() = {.min_latency = 600us, .max_latency = 1ms};
    // With shrunk records, the manager's messages would take a slow server's whole network.
    if (options.record_size < kMinRealRecordSize) {
      cluster_.get_managers().front().get_host().exempt_from_limits();
    }
    const double mean_speed = 1.0 * options.records_per_second * options.record_size;
    for (uint32_t index = 0; index < options.server_count; ++index) {
      speeds_.push_back(mean_speed * (index % 80 == 7 ? 0.1 : draw_between(0.4, 1.6)));
    }
    drifts_.assign(speeds_.size(), 1);
  }

  Status run_phases() {
    LDFS_RETURN_IF_ERROR(cluster_.wait_until_healthy());
    while (cluster_.get_clients().size() < options_.client_count) cluster_.add_client();
    LDFS_RETURN_IF_ERROR(write_checkpoint("/first", kConvergenceSeconds, nullptr));
    const Duration idle_start = simulator_.now();
    LDFS_RETURN_IF_ERROR(cluster_.wait_until_healthy());
    fmt::print("copying ended after {} ms\n", (simulator_.now() - idle_start) / 1ms);
    ServerNode& killed_server = simulator_.get_random().draw_element(cluster_.get_servers());
    LDFS_RETURN_IF_ERROR(write_checkpoint("/second", kRepeatedConvergenceSeconds, &killed_server));
    check_evictions();
    for (ServerNode& server : cluster_.get_servers()) server.kill();
    cluster_.get_managers().front().restart();
    for (ServerNode& server : cluster_.get_servers()) server.start();
    LDFS_RETURN_IF_ERROR(cluster_.wait_for_status(
        [](const ClusterStatus& status) { return status.health == Health::kOk; }));
    LDFS_RETURN_IF_ERROR(restore_checkpoint());
    check_evictions();
    LDFS_RETURN_IF_ERROR(cluster_.check_history());
    return misses_;
  }

 private:
  double draw_between(double minimum, double maximum) {
    const auto step = static_cast<double>(simulator_.get_random().draw_below(1001));
    return minimum + ((maximum - minimum) * step / 1000);
  }

  // Lets each speed drift, and returns the sum over the running servers.
  double update_speeds() {
    double total_speed = 0;
    for (size_t index = 0; index < speeds_.size(); ++index) {
      const ServerNode& server = cluster_.get_servers()[index];
      drifts_[index] = std::clamp(drifts_[index] + draw_between(-0.03, 0.03), 0.75, 1.25);
      const double speed = speeds_[index] * drifts_[index];
      server.get_host().set_total_rate(static_cast<uint64_t>(speed), kSendCost);
      if (server.is_running()) total_speed += speed;
    }
    return total_speed;
  }

  PlacementCounters get_counters() {
    return cluster_.get_managers().front().get_metrics().counters;
  }

  Totals sum_totals() {
    Totals totals{.epoch_change_count = get_counters().epoch_change_count};
    for (size_t index = 0; index < speeds_.size(); ++index) {
      const ServerNode& server = cluster_.get_servers()[index];
      if (server.is_running()) metrics_[index] = server.get_metrics();
      totals.client_bytes += metrics_[index].written_bytes + metrics_[index].read_bytes;
      totals.copied_bytes += metrics_[index].backfilled_bytes;
    }
    return totals;
  }

  // Runs for a second, and returns the clients' rate as a fraction of the ideal, at which a byte
  // costs the servers `cost`.
  double measure_second(std::string_view phase, double cost) {
    const double ideal_bytes = update_speeds() / cost;
    const Totals start = sum_totals();
    simulator_.run_for(1s);
    const Totals end = sum_totals();
    const double fraction =
        static_cast<double>(end.client_bytes - start.client_bytes) / ideal_bytes;
    fmt::print("{:<8} rate={:.2f} epoch_changes={} copied={:.3f} evictions={} links={}\n", phase,
               fraction, end.epoch_change_count - start.epoch_change_count,
               static_cast<double>(end.copied_bytes - start.copied_bytes) / ideal_bytes,
               get_counters().eviction_count, get_counters().link_exclusion_count);
    std::ignore = std::fflush(stdout);
    return fraction;
  }

  Status write_checkpoint(const std::string& path, uint32_t convergence_seconds,
                          ServerNode* killed_server) {
    files_.clear();
    for (ClientNode& client : cluster_.get_clients()) {
      const auto file = simulator_.run_task(client.create_file(path, kStripeSize, kTimeout));
      LDFS_RETURN_IF_ERROR(file.status());
      files_.push_back(*file);
    }
    is_stopping_ = false;
    call_count_ = 0;
    const Totals start = sum_totals();
    update_speeds();
    start_tasks(&BalancingRun::write_records);
    for (uint32_t second = 0; second < convergence_seconds; ++second) {
      measure_second(path, 2 + kSendCost);
    }
    const Totals converged = sum_totals();
    const uint32_t second_count = options_.checkpoint_seconds - kConvergenceSeconds;
    double mean_fraction = 0;
    for (uint32_t second = 0; second < second_count; ++second) {
      mean_fraction += measure_second(path, 2 + kSendCost) / second_count;
    }
    const Totals end = sum_totals();
    check_limit(path + ": ideal rate / rate", 1 / mean_fraction, 1 / kMinRateFraction);
    if (convergence_seconds == kConvergenceSeconds) {
      check_limit(path + ": epoch changes a second and server",
                  static_cast<double>(end.epoch_change_count - converged.epoch_change_count) /
                      (second_count * options_.server_count),
                  kMaxEpochChangeRate);
    }
    check_copying(path, start, end);
    if (killed_server != nullptr) {
      killed_server->kill();
      for (int second = 0; second < 3; ++second) measure_second("killed", 2 + kSendCost);
    }
    is_stopping_ = true;
    const Duration stop_time = simulator_.now();
    LDFS_RETURN_IF_ERROR(wait_for_tasks());
    fmt::print("the last call returned after {} ms\n", (simulator_.now() - stop_time) / 1ms);
    return OkStatus();
  }

  Status restore_checkpoint() {
    record_count_ = std::exchange(call_count_, 0) * options_.list_length;
    start_tasks(&BalancingRun::read_records);
    simulator_.run_for(500ms);
    const Totals start = sum_totals();
    while (call_count_ * options_.list_length < record_count_) measure_second("restore", kSendCost);
    LDFS_RETURN_IF_ERROR(wait_for_tasks());
    check_copying("restore", start, sum_totals());
    return OkStatus();
  }

  void start_tasks(Task<Status> (BalancingRun::*make_task)(ClientFile file)) {
    for (uint32_t index = 0; index < options_.writer_count; ++index) {
      const ClientFile& file = files_[index % files_.size()];
      results_.push_back(file.client->start_task((this->*make_task)(file)));
    }
  }

  Status wait_for_tasks() {
    for (const PendingResult<Status>& result : std::exchange(results_, {})) {
      std::ignore = simulator_.run_until([&] { return result->has_value(); }, 2 * kTimeout);
      LDFS_RETURN_IF_ERROR(result->value_or(make_error(ETIMEDOUT, "a call did not return")));
    }
    return OkStatus();
  }

  // Each record has a stripe of its own, so that a list has pieces for many servers.
  std::vector<ByteRange> take_records() {
    std::vector<ByteRange> ranges;
    for (uint64_t index = call_count_++ * options_.list_length;
         ranges.size() < options_.list_length; ++index) {
      ranges.push_back({index * kStripeSize, (index * kStripeSize) + options_.record_size});
    }
    return ranges;
  }

  Task<Status> write_records(ClientFile file) {
    while (!is_stopping_) {
      LDFS_CO_RETURN_IF_ERROR(
          co_await write_list(cluster_.get_recorder(), file, take_records(), kTimeout));
    }
    co_return OkStatus();
  }

  Task<Status> read_records(ClientFile file) {
    while (call_count_ * options_.list_length < record_count_) {
      const Status status = co_await read_list(file, take_records(), kTimeout);
      if (status.ok()) continue;
      record_count_ = 0;
      co_return status;
    }
    co_return OkStatus();
  }

  // The run continues, so that it prints all figures.
  void check_limit(const std::string& name, double value, double limit) {
    if (value <= limit) return;
    fmt::print("{} is {:.3f}, expected at most {:.3f}\n", name, value, limit);
    misses_ = make_error(EIO, "{} is {:.3f}, expected at most {:.3f}", name, value, limit);
  }

  void check_copying(const std::string& phase, const Totals& start, const Totals& end) {
    check_limit(phase + ": copied bytes / clients' bytes",
                static_cast<double>(end.copied_bytes - start.copied_bytes) /
                    static_cast<double>(end.client_bytes - start.client_bytes + 1),
                kMaxCopiedFraction);
  }

  void check_evictions() {
    check_limit("the eviction count", static_cast<double>(get_counters().eviction_count), 0);
    check_limit("the link exclusion count",
                static_cast<double>(get_counters().link_exclusion_count), 0);
  }

  const BalancingOptions& options_;
  SimulatedCluster cluster_;
  Simulator& simulator_;
  // These three are in the order of the cluster's servers.
  std::vector<double> speeds_;
  std::vector<double> drifts_;
  std::vector<ServerMetrics> metrics_{options_.server_count};
  std::vector<ClientFile> files_;
  std::vector<PendingResult<Status>> results_;
  uint64_t call_count_ = 0;    // Of the current phase.
  uint64_t record_count_ = 0;  // Of the checkpoint that is restored.
  bool is_stopping_ = false;
  Status misses_;
};

}  // namespace

Status run_balancing_test(const BalancingOptions& options) {
  return BalancingRun(options).run_phases();
}

}  // namespace ldfs
