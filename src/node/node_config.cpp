#include "node/node_config.h"

#include <absl/strings/ascii.h>

#include "common/address.h"
#include "common/units.h"
#include "config/client_config.h"
#include "config/cluster_key_file.h"
#include "config/config_table.h"

namespace ldfs {
namespace {

namespace fs = std::filesystem;

etcd::ManagerEndpoints make_endpoints(std::string name, const std::string& service_address) {
  const HostAndPort address = parse_address(service_address).value();
  const auto format_port = [&](ManagerPort offset) {
    return format_address(address.host, address.port + static_cast<int>(offset));
  };
  return {.name = std::move(name),
          .launcher_address = format_port(ManagerPort::kLauncher),
          .client_address = format_port(ManagerPort::kEtcdClient),
          .peer_address = format_port(ManagerPort::kEtcdPeer)};
}

void read_node_keys(ConfigTable table, NodeConfig& config) {
  config.data_directory = table.get_path("data_directory");
  if (table.has_key("metrics_address")) {
    config.metrics_address = table.get_address("metrics_address");
  }
}

std::string format_node_keys(const NodeConfig& config, const std::string& name,
                             const std::string& listen_address) {
  return fmt::format("name = {}\ndata_directory = {}\nlisten_address = {}\nmetrics_address = {}\n",
                     format_toml_string(name), format_toml_string(config.data_directory),
                     format_toml_string(listen_address),
                     format_toml_string(config.metrics_address));
}

}  // namespace

std::string get_manager_name(size_t index) { return fmt::format("manager-{}", index); }

std::string get_server_name(size_t index) { return fmt::format("server-{}", index); }

uint32_t choose_thread_count(size_t core_count, size_t disk_count) {
  constexpr size_t kMaxDefaultThreadCount = 16;
  constexpr size_t kThreadsWithoutShard = 2;
  return std::clamp<size_t>(
      std::min(core_count, (kDefaultThreadsPerDisk * disk_count) + kThreadsWithoutShard), 1,
      kMaxDefaultThreadCount);
}

std::string normalize_failure_domain(const std::string& name) {
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace(name));
}

std::vector<etcd::ManagerEndpoints> get_manager_endpoints(const ClusterConfig& cluster) {
  std::vector<etcd::ManagerEndpoints> managers;
  managers.reserve(cluster.manager_addresses.size());
  for (const std::string& address : cluster.manager_addresses) {
    managers.push_back(make_endpoints(get_manager_name(managers.size()), address));
  }
  return managers;
}

StatusOr<ClusterConfig> load_cluster_config(const fs::path& directory) {
  ClusterConfig config;
  LDFS_RETURN_IF_ERROR(
      ConfigTable::read_file(directory / kClusterConfigName, [&](ConfigTable table) {
        config.manager_addresses = table.get_addresses("managers");
        config.replicas = table.get_integer("replicas", 1, kMaxReplicas);
        config.initial_server_count = table.get_integer("initial_server_count", 1, kMaxServerCount);
      }));
  const StatusOr<ClusterKey> key = load_cluster_key(directory / kClusterKeyName);
  if (!key.ok()) return key.status();
  config.key = *key;
  return config;
}

StatusOr<ClusterConfig> load_cluster_config_beside(const std::string& config_path) {
  const fs::path path = resolve_client_config_path(config_path);
  if (!fs::exists(path.parent_path() / kClusterKeyName)) {
    return make_error(ENOENT,
                      "there is no {} beside {:?}; set --config to a file in the cluster's "
                      "directory or in a node's",
                      kClusterKeyName, path.string());
  }
  return load_cluster_config(path.parent_path());
}

StatusOr<ServerConfig> load_server_config(const fs::path& path) {
  ServerConfig config;
  ServerOptions& server = config.server;
  LDFS_RETURN_IF_ERROR(ConfigTable::read_file(path, [&](ConfigTable table) {
    read_node_keys(table, config);
    if (table.has_key("additional_data_directories")) {
      config.additional_data_directories = table.get_paths("additional_data_directories");
    }
    config.thread_count = table.get_integer("threads", 0, kMaxThreadCount, 0);
    config.shard_count = table.get_integer("shards", 0, kMaxShardCount, 0);
    constexpr std::array<std::string_view, 3> kBackends{"io_uring", "threads", "zero_copy"};
    config.disk_backend = static_cast<DiskBackend>(table.get_choice("disk_io", kBackends, 0));
    server.name = table.get_string("name");
    server.failure_domain = normalize_failure_domain(table.get_string("failure_domain"));
    server.listen_address = table.get_address("listen_address");
    server.advertised_address = table.get_address("advertised_address");
    server.scrub_interval = table.get_duration("scrub_interval", server.scrub_interval);
    StoreOptions& store = server.store;
    store.capacity_bytes = table.get_size("capacity", store.capacity_bytes);
    store.memory_budget_bytes = table.get_size("index_memory", store.memory_budget_bytes);
    if (server.scrub_interval < 1s) table.reject_value("scrub_interval", "expected at least 1s");
    if (store.memory_budget_bytes < kMiB) {
      table.reject_value("index_memory", "expected at least 1MiB");
    }
    if (store.capacity_bytes != 0 && store.capacity_bytes < kMinCapacityBytes) {
      table.reject_value("capacity", "expected 0, or at least " + format_size(kMinCapacityBytes));
    }
  }));
  const StatusOr<ClusterConfig> cluster = load_cluster_config(path.parent_path());
  if (!cluster.ok()) return cluster.status();
  server.cluster_key = cluster->key;
  server.manager_addresses = cluster->manager_addresses;
  return config;
}

StatusOr<ManagerConfig> load_manager_config(const fs::path& path) {
  ManagerConfig config;
  ManagerOptions& manager = config.manager;
  etcd::LauncherOptions& launcher = config.launcher;
  LDFS_RETURN_IF_ERROR(ConfigTable::read_file(path, [&](ConfigTable table) {
    const auto read_timeout = [&](const char* key, Duration& timeout) {
      timeout = table.get_duration(key, timeout);
      if (timeout < 200ms || timeout > 50s) table.reject_value(key, "expected 200ms to 50s");
    };
    read_node_keys(table, config);
    manager.name = table.get_string("name");
    manager.listen_address = table.get_address("listen_address");
    manager.backfill_grace_period =
        table.get_duration("backfill_grace_period", manager.backfill_grace_period);
    manager.cell_grace_period = table.get_duration("cell_grace_period", manager.cell_grace_period);
    manager.lease_duration = table.get_duration("lease_duration", manager.lease_duration);
    if (manager.lease_duration < kMinLeaseDuration || manager.lease_duration > 1h) {
      table.reject_value("lease_duration", "expected 4s to 1h");
    }
    auto& [idle_time, min_file_bytes] = manager.idle_encoding;
    idle_time = table.get_duration("encode_idle_time", idle_time);
    min_file_bytes = table.get_size("encode_min_size", min_file_bytes);
    read_timeout("failure_timeout", manager.failure_timeout);
    read_timeout("election_timeout", launcher.election_timeout);
    uint64_t& limit = launcher.metadata_limit_bytes;
    limit = table.get_size("metadata_limit", limit);
    if (limit < kMiB || limit > 64 * kGiB)
      table.reject_value("metadata_limit", "expected 1MiB to 64GiB");
  }));
  const fs::path directory = fs::absolute(path).parent_path();
  const StatusOr<ClusterConfig> cluster = load_cluster_config(directory);
  if (!cluster.ok()) return cluster.status();
  manager.cluster_key = launcher.cluster_key = cluster->key;
  manager.replicas = cluster->replicas;
  manager.initial_server_count = cluster->initial_server_count;
  for (size_t index = 0; index < cluster->manager_addresses.size(); ++index) {
    manager.manager_addresses[get_manager_name(index)] = cluster->manager_addresses[index];
  }

  launcher.tls_files = {directory};
  launcher.bootstrap_path = directory / kBootstrapFileName;
  launcher.listen = make_endpoints(manager.name, manager.listen_address);
  launcher.peers = get_manager_endpoints(*cluster);
  const auto local = std::ranges::find(launcher.peers, manager.name, &etcd::ManagerEndpoints::name);
  if (local == launcher.peers.end()) {
    return make_error(EINVAL, "{}: name is {:?}; expected manager-0 to {}", path.string(),
                      manager.name, launcher.peers.back().name);
  }
  launcher.local = *local;
  launcher.peers.erase(local);
  return config;
}

std::string format_cluster_config(const ClusterConfig& config) {
  return fmt::format(
      "# The same on every node. `ldfs cluster init` rewrites this file.\n"
      "managers = {}\nreplicas = {}\ninitial_server_count = {}\n",
      format_toml_strings(config.manager_addresses), config.replicas, config.initial_server_count);
}

std::string format_server_config(const ServerConfig& config) {
  const ServerOptions& server = config.server;
  std::string text = format_node_keys(config, server.name, server.listen_address);
  if (!config.additional_data_directories.empty()) {
    text += fmt::format("additional_data_directories = {}\n",
                        format_toml_strings(config.additional_data_directories));
  }
  if (config.thread_count != 0) text += fmt::format("threads = {}\n", config.thread_count);
  return text +
         fmt::format(
             "advertised_address = {}\nfailure_domain = {}\n"
             "# In bytes, or with a unit as in \"4TiB\". 0 means what the file system can hold.\n"
             "capacity = {}\n",
             format_toml_string(server.advertised_address),
             format_toml_string(server.failure_domain), server.store.capacity_bytes);
}

std::string format_manager_config(const ManagerConfig& config) {
  return format_node_keys(config, config.manager.name, config.manager.listen_address);
}

}  // namespace ldfs
