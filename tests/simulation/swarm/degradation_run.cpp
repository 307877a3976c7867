#include "simulation/swarm/degradation_run.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "control/load_meter.h"

namespace ldfs {
namespace {

using Link = std::pair<const Node*, const Node*>;

// Returns the indexes of the servers whose links are all degraded.
std::vector<size_t> list_degraded_servers(const DegradationOptions& options) {
  if (options.part == DegradedPart::kServer) return {0};
  std::vector<size_t> indexes;
  for (size_t index = 0;
       options.part == DegradedPart::kRack && index < options.checkpoint.server_count;
       index += options.checkpoint.rack_count) {
    indexes.push_back(index);
  }
  return indexes;
}

// Servers 0 and 1 are in different racks.
std::vector<Link> list_degraded_links(SimulatedCluster& cluster,
                                      const DegradationOptions& options) {
  const std::deque<ServerNode>& servers = cluster.get_servers();
  const size_t rack_count = options.checkpoint.rack_count;
  std::vector<Link> links;
  switch (options.part) {
    case DegradedPart::kServer:
    case DegradedPart::kRack:
      for (const size_t index : list_degraded_servers(options)) {
        for (const Node* node : cluster.get_nodes()) {
          if (node != &servers[index]) links.emplace_back(&servers[index], node);
        }
      }
      break;
    case DegradedPart::kServerLink:
      links.emplace_back(&servers[0], &servers[1]);
      break;
    case DegradedPart::kClientLink:
      links.emplace_back(&servers[0], &cluster.get_clients().front());
      break;
    case DegradedPart::kAllClientLinks:
      for (const ClientNode& client : cluster.get_clients())
        links.emplace_back(&servers[0], &client);
      break;
    case DegradedPart::kRackLinks:
      for (size_t first = 0; first < servers.size(); first += rack_count) {
        for (size_t second = 1; second < servers.size(); second += rack_count) {
          links.emplace_back(&servers[first], &servers[second]);
        }
      }
      break;
  }
  return links;
}

void start_fault(CheckpointCluster& cluster, const DegradationOptions& options) {
  const CheckpointOptions& checkpoint = options.checkpoint;
  if (options.kills_server) cluster.get_cluster().get_servers().front().kill();
  SimulatedNetwork& network = cluster.get_cluster().get_simulator().get_network();
  const auto link_rate = static_cast<uint64_t>(
      options.speed_fraction * checkpoint.record_size * checkpoint.records_per_second /
      (CheckpointCluster::kWriteCost * checkpoint.server_count));
  const std::vector<size_t> indexes = list_degraded_servers(options);
  for (const size_t index : indexes) cluster.scale_speed(index, options.speed_fraction);
  for (const auto& [first, second] : list_degraded_links(cluster.get_cluster(), options)) {
    network.set_packet_loss(first->get_host(), second->get_host(), options.loss_probability);
    if (!indexes.empty() || options.speed_fraction == 1) continue;
    network.set_link_rate(first->get_host(), second->get_host(), link_rate + 1);
    network.set_link_rate(second->get_host(), first->get_host(), link_rate + 1);
  }
}

// Returns the fraction of the cluster's speed that the fault leaves.
double compute_remaining_speed(const CheckpointCluster& cluster,
                               const DegradationOptions& options) {
  double degraded_speed = 0;
  for (const size_t index : list_degraded_servers(options))
    degraded_speed += cluster.get_speed(index);
  const double lost_fraction =
      options.loss_probability > 0 || options.kills_server ? 1 : 1 - options.speed_fraction;
  return 1 - (lost_fraction * degraded_speed / cluster.sum_speeds());
}

// Returns the seconds from `start_time` until the last call has returned, times the servers' mean
// speed in the noise trace.
StatusOr<double> finish_job(CheckpointCluster& cluster, std::string_view phase,
                            Duration start_time) {
  while (cluster.has_remaining_calls()) cluster.measure_second(phase);
  LDFS_RETURN_IF_ERROR(cluster.finish_calls());
  return convert_to_seconds(cluster.get_last_return_time() - start_time) *
         cluster.get_mean_noise_speed();
}

}  // namespace

Status run_degradation_test(const DegradationOptions& options) {
  const CheckpointOptions& checkpoint = options.checkpoint;
  const double seconds = checkpoint.checkpoint_seconds;
  CheckpointCluster cluster(checkpoint);
  const double remaining_speed = compute_remaining_speed(cluster, options);
  LDFS_RETURN_IF_ERROR(cluster.start_clients());
  const CheckpointTotals initial_totals = cluster.sum_totals();
  LDFS_RETURN_IF_ERROR(cluster.start_checkpoint(
      "/checkpoint", static_cast<uint64_t>(seconds * cluster.sum_speeds() / checkpoint.record_size /
                                           CheckpointCluster::kWriteCost)));
  cluster.get_cluster().get_simulator().get_events().schedule(
      convert_to_duration(options.start_fraction * seconds),
      [&] { start_fault(cluster, options); });
  const StatusOr<double> write_seconds = finish_job(cluster, "write", cluster.now());
  LDFS_RETURN_IF_ERROR(write_seconds.status());
  const CheckpointTotals totals = cluster.sum_totals() - initial_totals;
  const ClusterStatus status = cluster.get_cluster().get_managers().front().get_metrics().status;
  fmt::print("the disks are {}% full\n", 100 * status.used_bytes / (status.capacity_bytes + 1));
  cluster.get_cluster().get_simulator().run_for(convert_to_duration(options.idle_seconds));
  const CheckpointTotals idle_totals = cluster.sum_totals();
  if (!options.skips_restore) cluster.start_restore();
  const StatusOr<double> restore_seconds =
      options.skips_restore ? 0.0 : finish_job(cluster, "restore", cluster.now());
  LDFS_RETURN_IF_ERROR(restore_seconds.status());

  const double write_ratio =
      *write_seconds / seconds /
      (options.start_fraction + ((1 - options.start_fraction) / remaining_speed));
  const double restore_ratio = *restore_seconds * remaining_speed * CheckpointCluster::kWriteCost /
                               (seconds * CheckpointCluster::kSendCost);
  fmt::print("time / ideal: write={:.2f} restore={:.2f} epoch_changes={} evictions={} links={}\n",
             write_ratio, restore_ratio, totals.epoch_change_count, totals.eviction_count,
             totals.link_exclusion_count);
  fmt::print("copied / clients' bytes: write={:.3f} restore={:.3f}\n", totals.get_copied_fraction(),
             (cluster.sum_totals() - idle_totals).get_copied_fraction());
  const bool has_fault =
      options.loss_probability > 0 || options.speed_fraction < 1 || options.kills_server;
  const bool has_noise =
      !checkpoint.noise_trace_path.empty() || checkpoint.slowdowns_per_second > 0;
  cluster.check_limit("the copied fraction", totals.get_copied_fraction(),
                      options.max_copied_fraction);
  cluster.check_limit("checkpoint time / ideal time", write_ratio, options.max_time_ratio);
  cluster.check_limit("the eviction count", static_cast<double>(totals.eviction_count),
                      static_cast<double>((has_fault ? list_degraded_servers(options).size() : 0) +
                                          (has_noise ? 1 : 0)));
  if (!has_fault && !has_noise && checkpoint.speed_spread == 0) {
    cluster.check_limit("the epoch change count", static_cast<double>(totals.epoch_change_count),
                        0);
  }
  if (options.kills_server) {
    LDFS_RETURN_IF_ERROR(cluster.get_cluster().wait_for_status(
        [](const ClusterStatus& status) { return status.health == Health::kOk; }));
  }
  return cluster.check_results();
}

}  // namespace ldfs
