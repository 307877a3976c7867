// A simulated cluster whose CPUs limit its rate, with writers and readers that saturate it.
#pragma once

#include <numeric>
#include <set>

#include "simulation/harness/simulated_cluster.h"
#include "simulation/swarm/noise_trace.h"

namespace ldfs {

struct CheckpointOptions {
  uint64_t seed = 1;
  uint32_t server_count = 336;
  uint32_t rack_count = 0;  // As in ClusterOptions.
  uint32_t client_count = 64;
  uint32_t writer_count = 16'000;
  uint32_t list_length = 1;  // The records of one call.
  uint32_t record_size = 4'700;
  uint32_t checkpoint_seconds = 10;
  // What the average server can receive in a second, if it sends nothing.
  uint32_t records_per_second = 1'000;
  // Each server's speed is within this fraction of the average.
  double speed_spread = 0.6;
  // In each second, each speed changes by up to this fraction, and by 25% in all.
  double speed_drift = 0.03;
  // One server in so many has `slow_server_speed` times the average speed instead.
  uint32_t slow_server_interval = 80;
  double slow_server_speed = 0.1;
  // How often in a second each server's host stalls for 20 to 200 ms, under load.
  double stalls_per_second = 0;
  // How often in a second some disk of the cluster hangs, under load: for 0.5 to 1.5 s, and each
  // tenth time for 8 to 15 s.
  double disk_stalls_per_second = 0;
  // Under load, the servers follow the result of read_noise_trace(), or else that of
  // generate_noise_trace(), if one of these is set.
  std::string noise_trace_path;
  double slowdowns_per_second = 0;
  // The fraction of its CPU that a manager needs for heartbeats alone. Above 0 there are three.
  double manager_cpu_load = 0;
  uint64_t capacity_bytes = 16 * kGiB;  // Of each server.
  // Without it, no role moves, no copy waits, and only a server that is down is replaced.
  bool has_control = true;
  bool is_verbose = false;

  bool is_slow_server(uint32_t index) const { return index % slow_server_interval == 7; }
};

// Since the start of the run.
struct CheckpointTotals {
  uint64_t client_bytes = 0;
  uint64_t copied_bytes = 0;
  uint64_t epoch_change_count = 0;
  uint64_t eviction_count = 0;
  uint64_t link_exclusion_count = 0;

  CheckpointTotals operator-(const CheckpointTotals& other) const;
  double get_copied_fraction() const;  // Of `client_bytes`.
};

class CheckpointCluster {
 public:
  // Of a byte, if receiving it costs 1: for its sender, and for all servers of a write.
  static constexpr double kSendCost = 0.5;
  static constexpr double kWriteCost = 2 + kSendCost;

  explicit CheckpointCluster(const CheckpointOptions& options);

  SimulatedCluster& get_cluster() { return cluster_; }
  Duration now() const { return simulator_.now(); }
  Duration get_last_return_time() const { return last_return_time_; }
  CheckpointTotals sum_totals();
  // In bytes a second, without the drift.
  double get_speed(size_t index) const { return speeds_[index]; }
  double sum_speeds() const { return std::reduce(speeds_.begin(), speeds_.end()); }
  // The mean NoiseSample::speed_fraction of the running servers since the current job began.
  double get_mean_noise_speed() const;
  // Returns the names of the servers that were stalled after a measured second or after
  // finish_calls(), since the last call.
  std::set<std::string> take_stalled_servers() { return std::exchange(stalled_servers_, {}); }

  Status start_clients();
  Status start_checkpoint(const std::string& path, uint64_t record_count = UINT64_MAX);
  // Reads the last checkpoint.
  void start_restore();
  // Whether some call of the checkpoint or restore has yet to start.
  bool has_remaining_calls() const { return started_record_count_ < record_count_; }
  // Runs for a second, prints its figures, and returns the clients' rate as a fraction of the
  // ideal.
  double measure_second(std::string_view phase);
  // Starts no further call, and waits for the others.
  Status finish_calls();

  void kill_random_server();
  // Multiplies the speed of the server with `index` by `factor`.
  void scale_speed(size_t index, double factor);
  // Kills and starts all servers and managers, and waits until all data has its copies.
  Status restart_cluster();

  // Prints a miss, which check_results() returns. The run continues, so that it prints all figures.
  void check_limit(const std::string& name, double value, double limit);
  // Also checks the history of the calls.
  Status check_results() const;

 private:
  struct ManagerLoad {
    uint64_t transferred_bytes = 0;
    Duration debt{};  // The CPU time that its messages have yet to take.
  };

  double draw_between(double minimum, double maximum);
  // Lets each speed drift, and returns the sum over the running servers.
  double update_speeds();
  Status load_noise_trace();
  const NoiseSample& get_noise_sample(size_t index, uint64_t second) const;
  // Starts the next second of the noise trace.
  void advance_noise_trace();
  void collect_stalled_servers();
  void stall_hosts();
  void stall_disks();
  void charge_managers();
  void start_tasks(Task<Status> (CheckpointCluster::*run_call)(ClientFile), double byte_cost);
  Task<Status> run_calls(ClientFile file, Task<Status> (CheckpointCluster::*run_call)(ClientFile));
  std::vector<ByteRange> take_records();
  Task<Status> write_records(ClientFile file);
  Task<Status> read_records(ClientFile file);

  CheckpointOptions options_;
  SimulatedCluster cluster_;
  Simulator& simulator_;
  // Apart from the simulator's, so that runs with and without control have the same hosts.
  SeededRandom random_;
  // These four are in the order of the cluster's servers.
  std::vector<Duration> disk_stall_ends_;
  std::vector<double> speeds_;
  std::vector<double> drifts_;
  std::vector<ServerMetrics> metrics_;
  NoiseTrace noise_trace_;
  uint64_t noise_second_ = 0;         // The current one.
  std::vector<double> noise_speeds_;  // Of each second and running server, in the current job.
  CheckpointTotals earlier_totals_;   // Of the processes before the restart.
  std::vector<ManagerLoad> manager_loads_;
  double manager_bytes_per_second_ = 0;
  std::vector<ClientFile> files_;
  std::vector<PendingResult<Status>> results_;
  // These three are of the current checkpoint or restore.
  uint64_t record_count_ = 0;
  uint64_t started_record_count_ = 0;
  double byte_cost_ = 0;
  Duration longest_call_{};  // Of those that returned in the current second.
  Duration last_return_time_{};
  std::set<std::string> stalled_servers_;
  Status last_miss_;
};

}  // namespace ldfs
