#include "node/local_cluster.h"

#include <set>

#include "common/local_file.h"
#include "common/units.h"
#include "node/deployment.h"
#include "node/local_node.h"
#include "node/port_allocator.h"
#include "protocol/admin_messages.h"
#include "runtime/threaded_loop_group.h"
#include "transport/channel.h"

namespace ldfs {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLockTimeout = 120s;
// Long enough for a node that got SIGTERM to finish its handover.
constexpr Duration kTerminationTimeout = 5s;
constexpr Duration kStatusTimeout = 5s;
constexpr Duration kPollInterval = 20ms;
// How long a cluster that serves may take to restore its redundancy before it is reported as up.
constexpr Duration kRedundancyTimeout = 3s;

// Holds the lock that serializes the commands on one cluster.
struct LocalCluster {
  FileDescriptor lock;
  ClusterConfig config;
  std::vector<LocalNode> nodes;  // The managers first.
};

StatusOr<ClusterConfig> load_local_config(const fs::path& directory) {
  StatusOr<ClusterConfig> config = load_cluster_config(directory);
  if (!config.ok() || config->manager_addresses.front().starts_with(kLoopbackHost)) return config;
  return make_error(EINVAL,
                    "{:?} is a cluster on other hosts, whose nodes start with `ldfs server run` "
                    "and `ldfs manager run`",
                    directory.string());
}

StatusOr<LocalCluster> open_cluster(const fs::path& directory) {
  StatusOr<FileDescriptor> lock = lock_path(directory, kLockTimeout);
  if (!lock.ok()) return lock.status();
  StatusOr<ClusterConfig> config = load_local_config(directory);
  if (!config.ok()) return config.status();
  LocalCluster cluster{std::move(*lock), std::move(*config)};
  for (size_t index = 0; index < cluster.config.manager_addresses.size(); ++index) {
    cluster.nodes.emplace_back("manager", directory / get_manager_name(index));
  }
  for (const std::string& name : list_servers(directory)) {
    cluster.nodes.emplace_back("server", directory / name);
  }
  return cluster;
}

StatusOr<LocalClusterOptions> load_existing_options(const fs::path& directory) {
  const StatusOr<ClusterConfig> cluster = load_local_config(directory);
  if (!cluster.ok()) return cluster.status();
  const std::vector<std::string> names = list_servers(directory);
  if (names.empty()) return make_error(ENOENT, "{:?} has no servers", directory.string());
  const auto server = load_server_config(directory / names.front() / kServerConfigName);
  if (!server.ok()) return server.status();
  return LocalClusterOptions{static_cast<uint32_t>(names.size()),
                             static_cast<uint32_t>(cluster->manager_addresses.size()),
                             cluster->replicas, server->server.store.capacity_bytes};
}

Status check_compatible(const LocalClusterOptions& options, const LocalClusterOptions& existing) {
  const std::initializer_list<std::tuple<const char*, uint64_t, uint64_t>> values = {
      {"--servers", std::min(options.server_count, existing.server_count), existing.server_count},
      {"--managers", options.manager_count, existing.manager_count},
      {"--replicas", options.replicas, existing.replicas},
      {"--capacity", options.capacity_bytes, existing.capacity_bytes}};
  for (const auto& [name, value, existing_value] : values) {
    if (value != 0 && value != existing_value) {
      return make_error(EINVAL, "{0} {1} conflicts with the existing cluster, which has {0} {2}",
                        name, value, existing_value);
    }
  }
  return OkStatus();
}

Status plan_nodes(size_t count, uint16_t port_count, Random& random, std::vector<NodePlan>& nodes) {
  while (nodes.size() < count) {
    const StatusOr<uint16_t> port = allocate_loopback_ports(port_count, random);
    if (!port.ok()) return port.status();
    nodes.push_back({.address = {kLoopbackHost, *port}});
  }
  return OkStatus();
}

// The servers divide half of the cores, which leaves the rest to the clients, and their one disk.
uint32_t choose_local_thread_count(const fs::path& directory, uint32_t server_count) {
  // Of a few cores they get all, since one thread each would be their limit.
  const size_t core_count = get_core_count();
  size_t total_count = std::max(core_count / 2, std::min<size_t>(core_count, 4));
  if (!is_on_tmpfs(directory)) total_count = std::min<size_t>(total_count, kDefaultThreadsPerDisk);
  const size_t share = total_count / server_count;
  // A server with the full number of shards also gets the default threads without a shard.
  return choose_thread_count(share < kDefaultThreadsPerDisk ? share : 2 * share, 1);
}

Status add_missing_nodes(const fs::path& directory, LocalClusterOptions options, Random& random) {
  LDFS_RETURN_IF_ERROR(create_private_directory(directory));
  const StatusOr<FileDescriptor> lock = lock_path(directory, kLockTimeout);
  if (!lock.ok()) return lock.status();
  const uint32_t total_server_count =
      options.server_count != 0 ? options.server_count : kDefaultLocalServerCount;
  if (is_deployment(directory)) {
    const StatusOr<LocalClusterOptions> existing = load_existing_options(directory);
    if (!existing.ok()) return existing.status();
    LDFS_RETURN_IF_ERROR(check_compatible(options, *existing));
    if (options.server_count <= existing->server_count) return OkStatus();
    options = {.server_count = options.server_count - existing->server_count,
               .capacity_bytes = existing->capacity_bytes};
  } else {
    if (options.server_count == 0) options.server_count = kDefaultLocalServerCount;
    if (options.manager_count == 0) options.manager_count = 1;
  }
  DeploymentPlan plan{.replicas = options.replicas, .capacity_bytes = options.capacity_bytes};
  plan.thread_count = choose_local_thread_count(directory, total_server_count);
  LDFS_RETURN_IF_ERROR(plan_nodes(options.manager_count, kManagerPortCount, random, plan.managers));
  LDFS_RETURN_IF_ERROR(plan_nodes(options.server_count, kServerPortCount, random, plan.servers));
  return write_deployment(directory, plan, random).status();
}

Status check_serving(const LocalCluster& cluster, const ClusterStatus& status) {
  for (const LocalNode& node : cluster.nodes) {
    if (node.is_manager()) continue;
    const auto server = std::ranges::find(status.servers, node.get_name(), &ServerStatus::name);
    if (server == status.servers.end() || server->state == ServerState::kUnknown ||
        server->state == ServerState::kDown) {
      return make_error(EAGAIN, "{} does not answer", node.get_name());
    }
  }
  if (status.health != Health::kUnavailable) return OkStatus();
  return make_status(EAGAIN,
                     status.problems.empty() ? "unavailable" : status.problems.front().description);
}

// Returns the worst health that a manager reports, or an error if some node does not serve.
Task<StatusOr<Health>> query_health(const LocalCluster& cluster, std::list<Channel>& managers) {
  Health health = Health::kOk;
  auto node = cluster.nodes.begin();
  for (Channel& manager : managers) {
    const auto status = co_await manager.call(GetStatusRequest{}, kStatusTimeout);
    if (!status.ok()) {
      co_return make_error(EAGAIN, "{} does not answer; {}", node->get_name(),
                           node->format_log_tail());
    }
    LDFS_CO_RETURN_IF_ERROR(check_serving(cluster, *status));
    health = std::max(health, status->health);
    ++node;
  }
  co_return health;
}

// Each node gets one restart, because it may have been shutting down when the command began.
Status restart_exited_nodes(const LocalCluster& cluster, std::set<std::string>& restarted_names) {
  for (const LocalNode& node : cluster.nodes) {
    if (node.is_running()) continue;
    if (!restarted_names.insert(node.get_name()).second) {
      return make_error(EIO, "{} exited; {}", node.get_name(), node.format_log_tail());
    }
    LDFS_RETURN_IF_ERROR(node.start(0s));
  }
  return OkStatus();
}

Task<Status> wait_until_serving(Runtime runtime, const LocalCluster& cluster, Duration timeout) {
  std::list<Channel> managers;
  for (const std::string& address : cluster.config.manager_addresses) {
    managers.emplace_back(runtime, address,
                          issue_credential(cluster.config.key, {.role = Role::kAdmin}));
  }
  std::set<std::string> restarted_names;
  Clock& clock = runtime.clock;
  const TimePoint deadline = clock.now() + timeout;
  for (TimePoint redundancy_deadline = deadline;; co_await sleep_for(clock, kPollInterval)) {
    LDFS_CO_RETURN_IF_ERROR(restart_exited_nodes(cluster, restarted_names));
    const StatusOr<Health> health = co_await query_health(cluster, managers);
    if (health.ok()) {
      redundancy_deadline = std::min(redundancy_deadline, clock.now() + kRedundancyTimeout);
      if (*health == Health::kOk || clock.now() >= redundancy_deadline) co_return OkStatus();
    } else if (clock.now() >= deadline) {
      co_return make_error(ETIMEDOUT, "the cluster does not serve after {}: {}",
                           format_duration(timeout), get_message(health.status()));
    }
  }
}

}  // namespace

Status start_local_cluster(EventLoop& loop, const fs::path& directory,
                           const LocalClusterOptions& options, Duration timeout) {
  LDFS_RETURN_IF_ERROR(add_missing_nodes(directory, options, loop.get_runtime().random));
  const StatusOr<LocalCluster> cluster = open_cluster(directory);
  if (!cluster.ok()) return cluster.status();
  for (const LocalNode& node : cluster->nodes) LDFS_RETURN_IF_ERROR(node.start(0s));
  return loop.run_task(wait_until_serving(loop.get_runtime(), *cluster, timeout));
}

Status start_local_node(const fs::path& directory, const std::string& name) {
  const StatusOr<LocalCluster> cluster = open_cluster(directory);
  if (!cluster.ok()) return cluster.status();
  const auto node = std::ranges::find(cluster->nodes, name, &LocalNode::get_name);
  if (node == cluster->nodes.end()) {
    return make_error(ENOENT, "{:?} has no node {:?}; names look like server-0 and manager-0",
                      directory.string(), name);
  }
  return node->start(kTerminationTimeout);
}

// Everything acknowledged is durable and no node remains to take a handover, so SIGKILL suffices.
Status stop_local_cluster(const fs::path& directory) {
  const StatusOr<LocalCluster> cluster = open_cluster(directory);
  if (!cluster.ok()) return cluster.status();
  Status status;
  for (const LocalNode& node : cluster->nodes) status.Update(node.kill());
  LDFS_RETURN_IF_ERROR(status);
  for (const LocalNode& node : cluster->nodes) LDFS_RETURN_IF_ERROR(node.wait_for_exit());
  return OkStatus();
}

}  // namespace ldfs
