#include "simulation/swarm/swarm_options.h"

namespace ldfs {
namespace {

WorkloadOptions draw_workload_options(SeededRandom& random) {
  const auto stripe_size = random.draw_choice<uint32_t>(
      {4 * kKiB, 4 * kKiB, 8 * kKiB, 8 * kKiB, 16 * kKiB, 16 * kKiB, 128 * kKiB});
  return {
      .client_count = random.draw_choice({1U, 2U, 3U, 4U}),
      .workers_per_client = random.draw_choice({1U, 2U, 3U}),
      .file_count = random.draw_choice({1U, 1U, 2U, 3U}),
      .stripe_size = stripe_size,
      .max_file_size = stripe_size * random.draw_between(2, 10),
      .record_size = stripe_size > 47'008 ? 47'008 : random.draw_choice({47U, 470U, 4'700U}),
      .burst_interval = random.draw_choice<Duration>({50ms, 200ms, 400ms}),
      .max_burst_length = random.draw_choice({3U, 8U, 20U}),
      .read_probability = random.draw_choice({0.1, 0.3, 0.5}),
      .truncate_probability = random.draw_choice({0.0, 0.0, 0.01, 0.1}),
      .hot_range_probability = random.draw_choice({0.0, 0.2, 0.8}),
      .short_timeout_probability = random.draw_choice({0.0, 0.3, 0.95}),
      .replace_probability = random.draw_choice({0.0, 0.0, 0.02, 0.1}),
      .append_probability = random.draw_choice({0.0, 0.0, 0.2, 0.9}),
      .lock_probability = random.draw_choice({0.0, 0.0, 0.1, 0.5}),
  };
}

StoreOptions draw_store_options(SeededRandom& random, const WorkloadOptions& workload) {
  const uint64_t segment_bytes = random.draw_choice({16 * kKiB, 32 * kKiB, 128 * kKiB});
  const uint64_t live_bytes = workload.file_count * workload.max_file_size;
  return {
      .capacity_bytes =
          std::max(32 * segment_bytes, 6 * live_bytes) * random.draw_choice({1, 2, 8}),
      .memory_budget_bytes = random.draw_choice({16 * kKiB, 256 * kKiB, 16 * kMiB}),
      .segment_bytes = segment_bytes,
      .max_batch_bytes = random.draw_choice({4 * kKiB, kMiB}),
      .max_page_extents = random.draw_choice({4U, 16U, 2048U}),
      .max_index_additions = 32,
      .snapshot_interval_bytes = random.draw_choice({64 * kKiB, 256 * kMiB}),
      .snapshot_interval = random.draw_choice<Duration>({100ms, 1s}),
      .max_applied_entries = random.draw_choice({4U, 100'000U, 100'000U}),
      .applied_entry_lifetime = random.draw_choice<Duration>({1s, 1h, 1h}),
      .low_space_applied_entry_lifetime = 500ms,
  };
}

ClusterOptions draw_cluster_options(SeededRandom& random, const WorkloadOptions& workload) {
  const uint32_t replicas = random.draw_choice({1U, 2U, 2U, 2U, 3U, 3U});
  ClusterOptions options{
      .seed = random.generate_uint64(),
      .server_count = replicas + random.draw_choice({0U, 1U, 1U, 2U}),
      .manager_count = random.draw_choice({1U, 1U, 3U}),
      .server = {.store = draw_store_options(random, workload),
                 .request_memory_bytes = random.draw_choice({32 * kKiB, 128 * kMiB}),
                 .replication_window_bytes = random.draw_choice({16 * kKiB, 128 * kMiB}),
                 .copy_page_bytes = random.draw_choice({kKiB, 16 * kKiB, 4 * kMiB}),
                 .scrub_interval = random.draw_choice<Duration>({10s, 24h})},
      .manager = {.replicas = replicas,
                  .groups_per_server = random.draw_choice({1U, 1U, 2U}),
                  .failure_timeout = random.draw_choice<Duration>({300ms, 1s}),
                  .backfill_grace_period = random.draw_choice<Duration>({0s, 1s, 30s}),
                  .rebalance_delay = random.draw_choice<Duration>({100ms, 2s})},
  };
  options.manager.lease_duration = random.draw_choice<Duration>({1s, 2s, kDefaultLeaseDuration});
  if (random.draw_bool(0.3)) {  // The few calls of a run then suffice to move roles.
    options.manager.control = {
        .delay_margin = 10us, .min_queue_length = 0, .busy_bytes_per_second = kKiB};
  }
  return options;
}

void add_size_changes(SeededRandom& random, SwarmOptions& options) {
  WorkloadOptions& workload = options.workload;
  workload.race_probability = random.draw_choice({0.0, 0.3, 1.0});
  workload.extend_probability = random.draw_choice({0.0, 0.0, 0.02});
  workload.size_query_probability = random.draw_choice({0.0, 0.1});
  if (random.draw_bool(0.1)) workload.truncate_probability = 0.4;
  if (options.mode != SwarmMode::kPlannedChanges)
    workload.client_fault_probability = random.draw_choice({0.0, 0.03, 0.2});
  // With 64 groups or fewer, a file of 64 stripes already uses all of them.
  if (options.mode == SwarmMode::kStandard && workload.race_probability > 0 &&
      random.draw_bool(0.05)) {
    options.cluster.manager.groups_per_server = 64 / options.cluster.server_count + 2;
  }
}

void add_encodings(SeededRandom& random, SwarmOptions& options) {
  options.encodes_files = true;
  ClusterOptions& cluster = options.cluster;
  const uint32_t server_count = random.draw_choice({7U, 7U, 8U, 11U});
  ManagerOptions& manager = cluster.manager;
  manager.replicas = std::max(manager.replicas, 2U);
  manager.groups_per_server = std::min(manager.groups_per_server, 2U);
  manager.cell_grace_period = random.draw_choice<Duration>({1s, 10min});
  if (random.draw_bool(0.2)) manager.idle_encoding = {.idle_time = 300ms, .min_file_bytes = kKiB};
  if (options.mode == SwarmMode::kFullCluster) {
    options.workload.max_file_size *= server_count;
    options.workload.max_file_size /= cluster.server_count;
  }
  cluster.server_count = server_count;
  // An encoding needs a pause between the writes.
  options.workload.burst_interval = random.draw_choice<Duration>({200ms, 400ms, 1s});
  options.round_duration = options.workload.burst_interval * random.draw_between(10, 20);
}

}  // namespace

SwarmOptions draw_swarm_options(uint64_t seed, bool encodes_files) {
  SeededRandom random(seed);
  const WorkloadOptions workload = draw_workload_options(random);
  SwarmOptions options{
      .cluster = draw_cluster_options(random, workload),
      .network = {.max_latency = random.draw_choice<Duration>({100us, 500us, 5ms}),
                  .buffer_size =
                      random.draw_choice({size_t{workload.stripe_size} / 2, 32 * kKiB, 256 * kKiB}),
                  .short_write_probability = random.draw_choice({0.0, 0.1}),
                  .discard_on_close_probability = 0.5},
      .disk = {.max_latency = random.draw_choice<Duration>({100us, 1ms, 10ms})},
      .workload = workload,
      .round_count = random.draw_choice({1U, 1U, 2U}),
      .round_duration = workload.burst_interval * random.draw_between(10, 30),
      .faults_per_round = random.draw_choice({3U, 10U, 30U}),
  };
  if (random.draw_bool(0.15)) {
    options.mode = random.draw_choice({SwarmMode::kFullCluster, SwarmMode::kDataLoss});
    options.round_count = 1;
  } else if (options.round_count == 1 && random.draw_bool(0.25)) {
    options.manager_loss =
        random.draw_bool(0.8) ? ManagerLoss::kAmidFaults : ManagerLoss::kWhenHealthy;
  }
  options.cluster.manager.journal = random.draw_choice<JournalOptions>(
      {{.min_bytes_per_snapshot = 2 * kKiB, .max_retained_bytes = 4 * kKiB},
       {.min_bytes_per_snapshot = 8 * kKiB}});
  options.workload.list_probability = random.draw_choice({0.0, 0.0, 0.1, 0.6});
  options.cluster.server.read_memory_bytes = random.draw_choice({64 * kKiB, 128 * kMiB});
  options.cluster.server.read_slice_cost = random.draw_choice({kKiB, 16 * kKiB, 2 * kMiB});
  if (options.mode == SwarmMode::kFullCluster) {
    ClusterOptions& cluster = options.cluster;
    StoreOptions& store = cluster.server.store;
    store.segment_bytes = 16 * kKiB;
    store.capacity_bytes = 48 * store.segment_bytes;
    options.workload.stripe_size = std::min<uint64_t>(workload.stripe_size, store.segment_bytes);
    options.workload.max_file_size =
        store.capacity_bytes * cluster.server_count / cluster.manager.replicas;
  }
  options.cluster.topology = {.loop_count = random.draw_choice({1U, 2U, 4U}),
                              .disk_count = random.draw_choice({1U, 1U, 1U, 2U}),
                              .shard_count = random.draw_choice({1U, 2U, 2U, 3U}),
                              .max_queue_delay = random.draw_choice<Duration>({100us, 2ms, 30ms})};
  // Each shard has its own reserve.
  options.cluster.server.store.capacity_bytes *= options.cluster.topology.shard_count;
  if (options.mode == SwarmMode::kFullCluster)
    options.workload.max_file_size *=
        uint64_t{options.cluster.topology.disk_count} * options.cluster.topology.shard_count;
  if (options.mode == SwarmMode::kStandard && options.manager_loss == ManagerLoss::kNever &&
      random.draw_bool(0.15)) {
    options.mode = SwarmMode::kPlannedChanges;
    options.workload.short_timeout_probability = 0;
    // A stop without a spare interrupts writes, whose ids must outlast it.
    options.cluster.server.store.max_applied_entries = StoreOptions{}.max_applied_entries;
    options.cluster.server.store.applied_entry_lifetime = StoreOptions{}.applied_entry_lifetime;
  }
  options.workload.deep_list_probability = random.draw_choice({0.0, 0.0, 0.03, 0.2});
  add_size_changes(random, options);
  options.workload.overwrite_probability = random.draw_choice({0.0, 0.0, 0.8});
  options.cluster.mixes_releases = random.draw_bool(0.2);
  if (random.draw_bool()) options.disk.zero_copy_rule = kSectorZeroCopyRule;
  options.cluster.client.accepts_unverified_reads = random.draw_bool();
  if (encodes_files) add_encodings(random, options);
  return options;
}

std::string describe_options(const SwarmOptions& options) {
  const ClusterOptions& cluster = options.cluster;
  const StoreOptions& store = cluster.server.store;
  constexpr std::array kModeNames{"standard", "full_cluster", "data_loss", "planned_changes"};
  return fmt::format(
      "mode={} replicas={} servers={} managers={} clients={} stripe_size={} "
      "capacity_bytes={} "
      "segment_bytes={} memory_budget_bytes={} loops={} disks={} shards={} mixes_releases={}",
      kModeNames.at(static_cast<size_t>(options.mode)), cluster.manager.replicas,
      cluster.server_count, cluster.manager_count, options.workload.client_count,
      options.workload.stripe_size, store.capacity_bytes, store.segment_bytes,
      store.memory_budget_bytes, cluster.topology.loop_count, cluster.topology.disk_count,
      cluster.topology.shard_count, cluster.mixes_releases);
}

}  // namespace ldfs
