#include "simulation/swarm/checkpoint_cluster.h"

#include "control/load_meter.h"
#include "simulation/harness/list_calls.h"

namespace ldfs {
namespace {

constexpr Duration kTimeout = 60s;
constexpr uint32_t kStripeSize = 64 * kKiB;
constexpr uint32_t kMinRealRecordSize = 32 * kKiB;
// What the average real server could receive in a second. The defaults in bytes are meant for it.
constexpr double kRealSpeed = 120 * kMiB;
// Stalls of hosts begin, and the managers are charged for their messages, at this interval.
constexpr Duration kNoiseInterval = 10ms;

double get_mean_speed(const CheckpointOptions& options) {
  return 1.0 * options.records_per_second * options.record_size;
}

ClusterOptions make_cluster_options(const CheckpointOptions& options) {
  ClusterOptions cluster{.seed = options.seed,
                         .server_count = options.server_count,
                         .manager_count = options.manager_cpu_load > 0 ? 3U : 1U,
                         .rack_count = options.rack_count,
                         .manager = {},
                         .topology = {.loop_count = 1, .shard_count = 1}};
  cluster.server.store = {.capacity_bytes = options.capacity_bytes,
                          .segment_bytes = options.capacity_bytes < kGiB ? 256 * kKiB : 4 * kMiB};
  const auto scale_bytes = [&](uint64_t& bytes) {
    bytes = static_cast<uint64_t>(static_cast<double>(bytes) *
                                  std::min(get_mean_speed(options) / kRealSpeed, 1.0));
  };
  ControlOptions& control = cluster.manager.control;
  scale_bytes(cluster.server.min_grant_window_bytes);
  scale_bytes(cluster.server.min_replication_window_bytes);
  scale_bytes(cluster.server.copy_page_bytes);
  scale_bytes(cluster.server.min_backfill_page_bytes);
  scale_bytes(control.small_gap_bytes);
  control.busy_bytes_per_second = get_mean_speed(options) / 100;
  control.is_enabled = options.has_control;
  return cluster;
}

uint64_t count_transferred_bytes(const Node& node) {
  return node.get_host().get_sent_bytes() + node.get_host().get_received_bytes();
}

}  // namespace

CheckpointTotals CheckpointTotals::operator-(const CheckpointTotals& other) const {
  return {client_bytes - other.client_bytes, copied_bytes - other.copied_bytes,
          epoch_change_count - other.epoch_change_count, eviction_count - other.eviction_count,
          link_exclusion_count - other.link_exclusion_count};
}

double CheckpointTotals::get_copied_fraction() const {
  return static_cast<double>(copied_bytes) / static_cast<double>(client_bytes + 1);
}

CheckpointCluster::CheckpointCluster(const CheckpointOptions& options)
    : options_(options),
      cluster_(make_cluster_options(options)),
      simulator_(cluster_.get_simulator()),
      random_(options.seed),
      disk_stall_ends_(options.server_count),
      drifts_(options.server_count, 1),
      metrics_(options.server_count) {
  if (options.is_verbose) simulator_.enable_logging();
  simulator_.get_network().get_options() = {.min_latency = 600us, .max_latency = 1ms};
  // With shrunk records, the managers' messages would take a slow server's whole network.
  if (options.record_size < kMinRealRecordSize) {
    for (const ManagerNode& manager : cluster_.get_managers()) {
      manager.get_host().exempt_from_limits();
    }
  }
  for (uint32_t index = 0; index < options.server_count; ++index) {
    const bool is_slow = options.is_slow_server(index);
    const double speed = 1 + draw_between(-options.speed_spread, options.speed_spread);
    speeds_.push_back(get_mean_speed(options) * (is_slow ? options.slow_server_speed : speed));
  }
}

double CheckpointCluster::draw_between(double minimum, double maximum) {
  return minimum + ((maximum - minimum) * static_cast<double>(random_.draw_below(1001)) / 1000);
}

CheckpointTotals CheckpointCluster::sum_totals() {
  CheckpointTotals totals = earlier_totals_;
  for (const ManagerNode& manager : cluster_.get_managers()) {
    const PlacementCounters counters = manager.get_metrics().counters;
    totals.epoch_change_count += counters.epoch_change_count;
    totals.eviction_count += counters.eviction_count;
    totals.link_exclusion_count += counters.link_exclusion_count;
  }
  for (size_t index = 0; index < speeds_.size(); ++index) {
    const ServerNode& server = cluster_.get_servers()[index];
    if (server.is_running()) metrics_[index] = server.get_metrics();
    totals.client_bytes += metrics_[index].written_bytes + metrics_[index].read_bytes;
    totals.copied_bytes += metrics_[index].backfilled_bytes;
  }
  return totals;
}

void CheckpointCluster::collect_stalled_servers() {
  for (const ManagerNode& manager : cluster_.get_managers()) {
    const ManagerMetrics metrics = manager.get_metrics();
    for (const ServerStatus& server : metrics.status.servers) {
      if (server.state == ServerState::kStalled) stalled_servers_.insert(server.name);
    }
  }
}

Status CheckpointCluster::start_clients() {
  LDFS_RETURN_IF_ERROR(cluster_.wait_until_healthy());
  while (cluster_.get_clients().size() < options_.client_count) cluster_.add_client();
  if (options_.stalls_per_second > 0) stall_hosts();
  LDFS_RETURN_IF_ERROR(load_noise_trace());
  if (options_.disk_stalls_per_second > 0 || !noise_trace_.empty()) stall_disks();
  if (options_.manager_cpu_load == 0) return OkStatus();
  const ManagerNode& manager = cluster_.get_managers().back();
  simulator_.run_for(1s);
  const uint64_t initial_bytes = count_transferred_bytes(manager);
  simulator_.run_for(1s);
  manager_bytes_per_second_ =
      static_cast<double>(count_transferred_bytes(manager) - initial_bytes) /
      options_.manager_cpu_load;
  for (const ManagerNode& node : cluster_.get_managers()) {
    manager_loads_.push_back({count_transferred_bytes(node)});
  }
  charge_managers();
  return OkStatus();
}

double CheckpointCluster::update_speeds() {
  double total_speed = 0;
  for (size_t index = 0; index < speeds_.size(); ++index) {
    const ServerNode& server = cluster_.get_servers()[index];
    drifts_[index] = std::clamp(
        drifts_[index] + draw_between(-options_.speed_drift, options_.speed_drift), 0.75, 1.25);
    const double speed =
        speeds_[index] * drifts_[index] * get_noise_sample(index, noise_second_).speed_fraction;
    server.get_host().set_total_rate(static_cast<uint64_t>(speed), kSendCost);
    if (server.is_running()) total_speed += speed;
  }
  return total_speed;
}

Status CheckpointCluster::load_noise_trace() {
  if (!options_.noise_trace_path.empty()) {
    auto trace = read_noise_trace(options_.noise_trace_path, options_.server_count, random_);
    LDFS_RETURN_IF_ERROR(trace.status());
    noise_trace_ = *std::move(trace);
  } else if (options_.slowdowns_per_second > 0) {
    noise_trace_ =
        generate_noise_trace(options_.server_count, options_.slowdowns_per_second, random_);
  }
  return OkStatus();
}

const NoiseSample& CheckpointCluster::get_noise_sample(size_t index, uint64_t second) const {
  static constexpr NoiseSample kQuietSample;
  if (noise_trace_.empty()) return kQuietSample;
  return noise_trace_[index][second % noise_trace_[index].size()];
}

void CheckpointCluster::advance_noise_trace() {
  ++noise_second_;
  for (size_t index = 0; index < noise_trace_.size(); ++index) {
    if (!cluster_.get_servers()[index].is_running()) continue;
    noise_speeds_.push_back(get_noise_sample(index, noise_second_).speed_fraction);
    // A stall of the whole second continues in the next.
    double stall_seconds = 0;
    for (size_t offset = 0; offset < noise_trace_[index].size(); ++offset) {
      const double fraction = get_noise_sample(index, noise_second_ + offset).disk_stall_fraction;
      stall_seconds += fraction;
      if (fraction < 1) break;
    }
    disk_stall_ends_[index] =
        std::max(disk_stall_ends_[index], now() + convert_to_duration(stall_seconds));
  }
}

double CheckpointCluster::get_mean_noise_speed() const {
  if (noise_speeds_.empty()) return 1;
  return std::reduce(noise_speeds_.begin(), noise_speeds_.end()) /
         static_cast<double>(noise_speeds_.size());
}

void CheckpointCluster::stall_hosts() {
  simulator_.get_events().schedule(kNoiseInterval, [this] { stall_hosts(); });
  if (results_.empty()) return;
  for (ServerNode& server : cluster_.get_servers()) {
    const Duration duration = random_.draw_duration(20ms, 200ms);
    if (!random_.draw_bool(options_.stalls_per_second * kNoiseInterval / 1s) ||
        server.get_process().is_paused()) {
      continue;
    }
    server.pause();
    server.get_host().occupy_total_rate(now(), duration);
    simulator_.get_events().schedule(duration, [&server] { server.resume(); });
  }
}

void CheckpointCluster::stall_disks() {
  simulator_.get_events().schedule(kNoiseInterval, [this] { stall_disks(); });
  if (!results_.empty() &&
      random_.draw_bool(options_.disk_stalls_per_second * kNoiseInterval / 1s)) {
    const Duration duration = random_.draw_bool(0.1) ? random_.draw_duration(8s, 15s)
                                                     : random_.draw_duration(500ms, 1500ms);
    random_.draw_element(disk_stall_ends_) = now() + duration;
  }
  for (size_t index = 0; index < disk_stall_ends_.size(); ++index) {
    const Duration remaining_time = std::max(disk_stall_ends_[index] - now(), Duration());
    SimulatedDiskOptions& disk = cluster_.get_servers()[index].get_disk().get_options();
    disk.min_latency = SimulatedDiskOptions().min_latency + remaining_time;
    disk.max_latency = SimulatedDiskOptions().max_latency + remaining_time;
  }
}

// A manager is paused for as long as the messages that it has just handled would have taken.
void CheckpointCluster::charge_managers() {
  simulator_.get_events().schedule(kNoiseInterval, [this] { charge_managers(); });
  for (size_t index = 0; index < manager_loads_.size(); ++index) {
    ManagerNode& manager = cluster_.get_managers()[index];
    auto& [transferred_bytes, debt] = manager_loads_[index];
    const uint64_t total_bytes = count_transferred_bytes(manager);
    const auto new_bytes = total_bytes - std::exchange(transferred_bytes, total_bytes);
    debt += convert_to_duration(static_cast<double>(new_bytes) / manager_bytes_per_second_);
    debt = std::max<Duration>(debt - kNoiseInterval, 0s);
    debt > 0s ? manager.pause() : manager.resume();
  }
}

Status CheckpointCluster::start_checkpoint(const std::string& path, uint64_t record_count) {
  files_.clear();
  for (ClientNode& client : cluster_.get_clients()) {
    const auto file = simulator_.run_task(client.create_file(path, kStripeSize, kTimeout));
    LDFS_RETURN_IF_ERROR(file.status());
    files_.push_back(*file);
  }
  record_count_ = record_count;
  start_tasks(&CheckpointCluster::write_records, kWriteCost);
  return OkStatus();
}

void CheckpointCluster::start_restore() {
  start_tasks(&CheckpointCluster::read_records, kSendCost);
}

void CheckpointCluster::start_tasks(Task<Status> (CheckpointCluster::*run_call)(ClientFile),
                                    double byte_cost) {
  started_record_count_ = 0;
  byte_cost_ = byte_cost;
  noise_speeds_.clear();
  update_speeds();
  for (uint32_t index = 0; index < options_.writer_count; ++index) {
    const ClientFile& file = files_[index % files_.size()];
    results_.push_back(file.client->start_task(run_calls(file, run_call)));
  }
}

Task<Status> CheckpointCluster::run_calls(ClientFile file,
                                          Task<Status> (CheckpointCluster::*run_call)(ClientFile)) {
  while (has_remaining_calls()) {
    const Duration start_time = now();
    const Status status = co_await (this->*run_call)(file);
    last_return_time_ = now();
    longest_call_ = std::max(longest_call_, now() - start_time);
    if (status.ok()) continue;
    record_count_ = 0;
    co_return status;
  }
  co_return OkStatus();
}

// Each record has a stripe of its own, so that a list has pieces for many servers.
std::vector<ByteRange> CheckpointCluster::take_records() {
  std::vector<ByteRange> ranges;
  while (ranges.size() < options_.list_length) {
    const uint64_t offset = started_record_count_++ * kStripeSize;
    ranges.push_back({offset, offset + options_.record_size});
  }
  return ranges;
}

Task<Status> CheckpointCluster::write_records(ClientFile file) {
  return write_list(cluster_.get_recorder(), std::move(file), take_records(), kTimeout);
}

Task<Status> CheckpointCluster::read_records(ClientFile file) {
  return read_list(std::move(file), take_records(), kTimeout);
}

double CheckpointCluster::measure_second(std::string_view phase) {
  advance_noise_trace();
  const double ideal_bytes = update_speeds() / byte_cost_;
  const CheckpointTotals start = sum_totals();
  longest_call_ = {};
  simulator_.run_for(1s);
  collect_stalled_servers();
  const CheckpointTotals change = sum_totals() - start;
  const double fraction = static_cast<double>(change.client_bytes) / ideal_bytes;
  fmt::print(
      "{:<8} rate={:.2f} longest_call_ms={} epoch_changes={} copied={:.3f} evictions={} links={}\n",
      phase, fraction, longest_call_ / 1ms, change.epoch_change_count,
      static_cast<double>(change.copied_bytes) / ideal_bytes, change.eviction_count,
      change.link_exclusion_count);
  std::ignore = std::fflush(stdout);
  return fraction;
}

Status CheckpointCluster::finish_calls() {
  record_count_ = std::min(record_count_, started_record_count_);
  const Duration stop_time = now();
  for (const PendingResult<Status>& result : results_) {
    std::ignore = simulator_.run_until([&] { return result->has_value(); }, 2 * kTimeout);
    LDFS_RETURN_IF_ERROR(result->value_or(make_error(ETIMEDOUT, "a call did not return")));
  }
  results_.clear();
  collect_stalled_servers();
  fmt::print("the last call returned after {} ms\n", (now() - stop_time) / 1ms);
  return OkStatus();
}

void CheckpointCluster::kill_random_server() {
  random_.draw_element(cluster_.get_servers()).kill();
}

void CheckpointCluster::scale_speed(size_t index, double factor) {
  speeds_[index] *= factor;
  update_speeds();
}

Status CheckpointCluster::restart_cluster() {
  earlier_totals_ = sum_totals();
  for (ServerNode& server : cluster_.get_servers()) server.kill();
  for (ManagerNode& manager : cluster_.get_managers()) manager.restart();
  for (ServerNode& server : cluster_.get_servers()) server.start();
  return cluster_.wait_for_status(
      [](const ClusterStatus& status) { return status.health == Health::kOk; });
}

void CheckpointCluster::check_limit(const std::string& name, double value, double limit) {
  if (value <= limit) return;
  last_miss_ = make_error(EIO, "{} is {:.3f}, expected at most {:.3f}", name, value, limit);
  fmt::print("{}\n", get_message(last_miss_));
}

Status CheckpointCluster::check_results() const {
  LDFS_RETURN_IF_ERROR(cluster_.check_history());
  return last_miss_;
}

}  // namespace ldfs
