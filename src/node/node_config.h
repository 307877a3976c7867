// The configuration directory of a server or manager: its own TOML file, and beside it the files
// that all nodes share.
#pragma once

#include <filesystem>

#include "etcd/launcher_options.h"
#include "manager/manager_options.h"
#include "protocol/cluster_map.h"
#include "runtime/posix_disk.h"
#include "server/server_options.h"

namespace ldfs {

inline constexpr const char* kClusterConfigName = "cluster.toml";
inline constexpr const char* kClusterKeyName = "cluster.key";
inline constexpr const char* kServerConfigName = "server.toml";
inline constexpr const char* kManagerConfigName = "manager.toml";
inline constexpr const char* kBootstrapFileName = "bootstrap";

inline constexpr uint32_t kMaxManagerCount = 5;
inline constexpr uint32_t kMaxServerCount = 1024;
// More loops or shards add wakeups and no throughput. See journal/sharded-server.md.
inline constexpr uint32_t kDefaultThreadsPerDisk = 8;
inline constexpr uint32_t kMaxThreadCount = 64;
inline constexpr uint64_t kMinCapacityBytes = 4 * kMiB;  // 32 segments of the smallest size.

// A manager listens on consecutive ports, starting with the one in its address.
enum class ManagerPort : uint8_t { kService, kLauncher, kEtcdClient, kEtcdPeer, kCount };

struct ClusterConfig {
  ClusterKey key;
  std::vector<std::string> manager_addresses;  // Of manager-0, manager-1, ...
  uint32_t replicas = 0;
  uint32_t initial_server_count = 0;
};

struct NodeConfig {
  std::string data_directory;
  std::string metrics_address;  // Empty if the node exports no metrics.
};

struct ServerConfig : NodeConfig {
  ServerOptions server;
  std::vector<std::string> additional_data_directories;
  // 0 means the default.
  uint32_t thread_count = 0;
  uint32_t shard_count = 0;  // Of each new data directory.
  DiskBackend disk_backend = DiskBackend::kIoUring;
};

struct ManagerConfig : NodeConfig {
  ManagerOptions manager;
  etcd::LauncherOptions launcher;
};

std::string get_manager_name(size_t index);
std::string get_server_name(size_t index);
// The default number of event loops of a server with `core_count` cores and `disk_count` disks.
uint32_t choose_thread_count(size_t core_count, size_t disk_count);
// Drops case and surrounding whitespace: "Rack1" and "rack1" must not hold both copies of a byte.
std::string normalize_failure_domain(const std::string& name);
std::vector<etcd::ManagerEndpoints> get_manager_endpoints(const ClusterConfig& cluster);

StatusOr<ClusterConfig> load_cluster_config(const std::filesystem::path& directory);
// Loads from the directory of the file resolve_client_config_path(`config_path`).
StatusOr<ClusterConfig> load_cluster_config_beside(const std::string& config_path);
StatusOr<ServerConfig> load_server_config(const std::filesystem::path& path);
StatusOr<ManagerConfig> load_manager_config(const std::filesystem::path& path);

// Each returns the contents of a TOML file, without the keys that have a default.
std::string format_cluster_config(const ClusterConfig& config);
std::string format_server_config(const ServerConfig& config);
std::string format_manager_config(const ManagerConfig& config);

}  // namespace ldfs
