#include "node/metric_families.h"

namespace ldfs {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricType;
using Labels = std::vector<ClientMetric::Label>;

constexpr const char* kIterationHelp = "Longest iteration of an event loop since the start.";

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

struct FamilyBuilder {
  MetricFamilies families;

  ClientMetric& add_metric(MetricType type, const char* name, const char* help, Labels labels) {
    auto family = std::ranges::find(families, name, &prometheus::MetricFamily::name);
    if (family == families.end()) family = families.insert(family, {name, help, type});
    ClientMetric& metric = family->metric.emplace_back();
    metric.label = std::move(labels);
    return metric;
  }

  void add_counter(const char* name, const char* help, uint64_t value) {
    add_metric(MetricType::Counter, name, help, {}).counter.value = static_cast<double>(value);
  }

  void add_gauge(const char* name, const char* help, auto value, Labels labels = {}) {
    add_metric(MetricType::Gauge, name, help, std::move(labels)).gauge.value =
        static_cast<double>(value);
  }

  void add_histogram(const char* name, const char* help, const LatencyHistogram& latencies) {
    ClientMetric::Histogram& histogram =
        add_metric(MetricType::Histogram, name, help, {}).histogram;
    histogram.sample_sum = convert_to_seconds(latencies.total);
    const auto& bounds = LatencyHistogram::kUpperBounds;
    for (size_t index = 0; index < latencies.counts.size(); ++index) {
      histogram.sample_count += latencies.counts[index];
      const double upper_bound = index < bounds.size() ? convert_to_seconds(bounds[index])
                                                       : std::numeric_limits<double>::infinity();
      histogram.bucket.push_back({histogram.sample_count, upper_bound});
    }
  }
};

void add_cluster_status(FamilyBuilder& builder, const ClusterStatus& status) {
  builder.add_gauge("ldfs_cluster_health", "0 ok, 1 degraded, 2 unavailable.", status.health);
  builder.add_gauge("ldfs_cluster_capacity_bytes", "Capacity of the servers that answer.",
                    status.capacity_bytes);
  builder.add_gauge("ldfs_cluster_used_bytes", "Space that all copies use, garbage included.",
                    status.used_bytes);
  builder.add_gauge("ldfs_cluster_available_bytes", "Space available for all copies of new data.",
                    status.available_bytes);
  builder.add_gauge("ldfs_cluster_backfill_remaining_bytes", "Data that backfill has yet to copy.",
                    status.backfill_remaining_bytes);
  builder.add_gauge("ldfs_cluster_inodes", "Files and directories.", status.inode_count);

  const GroupCounts& groups = status.groups;
  const uint32_t ok_count = groups.total - groups.moving - groups.degraded - groups.read_only -
                            groups.unavailable - groups.lost;
  const std::initializer_list<std::pair<const char*, uint32_t>> group_counts = {
      {"ok", ok_count},
      {"moving", groups.moving},
      {"degraded", groups.degraded},
      {"read_only", groups.read_only},
      {"unavailable", groups.unavailable},
      {"lost", groups.lost}};
  for (const auto& [state, count] : group_counts) {
    builder.add_gauge("ldfs_cluster_groups", "Placement groups in each state.", count,
                      {{"state", state}});
  }
  for (const ServerStatus& server : status.servers) {
    if (server.mode == ServerMode::kRemoved) continue;
    builder.add_gauge("ldfs_cluster_server_up", "1 if the server answers and is not evicted.",
                      server.state == ServerState::kUp || server.state == ServerState::kSlow,
                      {{"server", server.name}, {"failure_domain", server.failure_domain}});
  }
}

void add_quota(FamilyBuilder& builder, const QuotaEntry& quota) {
  // The endpoint has no authentication, so it shows no path.
  const Labels labels{{"kind", quota.uid ? "user" : "directory"},
                      {"id", std::to_string(quota.uid ? *quota.uid : quota.inode)}};
  builder.add_gauge("ldfs_quota_used_bytes", "Bytes of one copy, without holes.",
                    quota.usage.byte_count, labels);
  builder.add_gauge("ldfs_quota_used_files", "Files and directories.", quota.usage.count_inodes(),
                    labels);
  if (const uint64_t limit = quota.limits.byte_limit; limit != 0)
    builder.add_gauge("ldfs_quota_limit_bytes", "The limit on the bytes.", limit, labels);
  if (const uint64_t limit = quota.limits.file_limit; limit != 0)
    builder.add_gauge("ldfs_quota_limit_files", "The limit on the files.", limit, labels);
}

}  // namespace

MetricFamilies export_server_metrics(const ServerMetrics& metrics, Duration longest_iteration) {
  FamilyBuilder builder;
  builder.add_counter("ldfs_server_written_bytes_total", "Bytes that clients wrote.",
                      metrics.written_bytes);
  builder.add_counter("ldfs_server_replicated_bytes_total", "Bytes stored as a backup.",
                      metrics.replicated_bytes);
  builder.add_counter("ldfs_server_read_bytes_total", "Bytes that clients read.",
                      metrics.read_bytes);
  builder.add_counter("ldfs_server_backfilled_bytes_total", "Bytes that backfill copied here.",
                      metrics.backfilled_bytes);
  builder.add_counter("ldfs_server_scrubbed_bytes_total", "Bytes that the scrub verified.",
                      metrics.scrubbed_bytes);
  builder.add_counter("ldfs_server_repaired_bytes_total", "Damaged bytes restored from a peer.",
                      metrics.repaired_bytes);
  builder.add_counter("ldfs_server_conflicts_total", "Writes that overlapped unseen newer data.",
                      metrics.conflict_count);
  builder.add_counter("ldfs_server_duplicate_writes_total", "Resends of applied writes.",
                      metrics.duplicate_write_count);
  builder.add_counter("ldfs_server_refused_stale_writes_total", "Stale writes that were refused.",
                      metrics.refused_stale_write_count);
  builder.add_counter("ldfs_server_no_space_errors_total", "Writes that failed with ENOSPC.",
                      metrics.no_space_count);
  builder.add_counter("ldfs_server_quota_errors_total", "Writes that failed with EDQUOT.",
                      metrics.over_quota_count);
  builder.add_counter("ldfs_server_epoch_changes_total", "Epoch changes of this server's groups.",
                      metrics.epoch_change_count);
  builder.add_histogram("ldfs_server_write_latency_seconds", "Time to serve a write.",
                        metrics.write_latency);
  builder.add_histogram("ldfs_server_read_latency_seconds", "Time to serve a read.",
                        metrics.read_latency);
  builder.add_gauge("ldfs_server_connections", "Open connections.", metrics.connection_count);
  builder.add_gauge("ldfs_server_backlog_bytes", "Reads and writes that wait in clients.",
                    metrics.backlog_bytes);
  builder.add_gauge("ldfs_server_capacity_bytes", "Capacity of the data directory.",
                    metrics.capacity_bytes);
  builder.add_gauge("ldfs_server_used_bytes", "Space in use, garbage included.",
                    metrics.used_bytes);
  builder.add_gauge("ldfs_server_available_bytes", "Space available for new data.",
                    metrics.available_bytes);
  builder.add_gauge("ldfs_server_failed_disks", "Disks that are out of service.",
                    metrics.failed_disk_count);
  builder.add_gauge("ldfs_server_longest_loop_iteration_seconds", kIterationHelp,
                    convert_to_seconds(longest_iteration));
  return std::move(builder.families);
}

MetricFamilies export_manager_metrics(const std::optional<ManagerMetrics>& metrics,
                                      const StoreHealth& store, Duration longest_iteration) {
  FamilyBuilder builder;
  const bool is_leader = metrics && metrics->status.is_leader;
  builder.add_gauge("ldfs_manager_ready",
                    "0 while the manager waits for its etcd member or a quorum.",
                    metrics && store.has_quorum);
  builder.add_gauge("ldfs_manager_leader", "1 if this manager leads placement.", is_leader);
  builder.add_gauge("ldfs_manager_longest_loop_iteration_seconds", kIterationHelp,
                    convert_to_seconds(longest_iteration));
  builder.add_gauge("ldfs_manager_metadata_bytes", "Size of the namespace and of the keys in etcd.",
                    metrics ? metrics->status.metadata_bytes : store.used_bytes);
  builder.add_gauge("ldfs_manager_metadata_limit_bytes", "The size at which creating files fails.",
                    store.limit_bytes);
  builder.add_gauge("ldfs_manager_database_bytes", "Size of the etcd member's database file.",
                    store.database_bytes);
  builder.add_counter("ldfs_manager_damage_total",
                      "Times that the etcd member's data was found damaged.", store.damage_count);
  if (!metrics) return std::move(builder.families);
  builder.add_counter("ldfs_manager_requests_total", "Requests received.", metrics->request_count);
  builder.add_counter("ldfs_manager_epoch_changes_total", "Epoch changes of groups.",
                      metrics->counters.epoch_change_count);
  builder.add_counter("ldfs_manager_failovers_total",
                      "Epoch changes that replaced a failed member.",
                      metrics->counters.failover_count);
  builder.add_counter("ldfs_manager_evictions_total",
                      "Evictions of silent servers and stalled disks.",
                      metrics->counters.eviction_count);
  builder.add_counter("ldfs_manager_link_exclusions_total",
                      "Stalled links between servers that were avoided.",
                      metrics->counters.link_exclusion_count);
  builder.add_counter("ldfs_manager_moved_roles_total", "Roles taken from overloaded servers.",
                      metrics->counters.moved_role_count);
  builder.add_gauge("ldfs_manager_connections", "Open connections.", metrics->connection_count);
  if (is_leader) add_cluster_status(builder, metrics->status);
  for (const QuotaEntry& quota : metrics->quotas) add_quota(builder, quota);
  return std::move(builder.families);
}

}  // namespace ldfs
