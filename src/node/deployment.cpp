#include "node/deployment.h"

#include <arpa/inet.h>

#include <map>
#include <set>

#include "common/local_file.h"
#include "common/units.h"
#include "config/cluster_key_file.h"
#include "config/config_table.h"

namespace ldfs {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAuthorityKeyName = "etcd-ca.key";

using Files = std::vector<std::pair<fs::path, std::string>>;

// On its own machine a host name often resolves to a loopback address, which peers cannot reach.
std::string get_listen_host(const std::string& host) {
  if (host == "localhost") return "127.0.0.1";
  in_addr ipv4_address{};
  const bool is_ip_address =
      host.find(':') != std::string::npos || inet_pton(AF_INET, host.c_str(), &ipv4_address) == 1;
  return is_ip_address ? host : "0.0.0.0";
}

bool has_server(const fs::path& directory, size_t index) {
  return fs::exists(directory / get_server_name(index) / kServerConfigName);
}

size_t find_next_server_index(const fs::path& directory) {
  size_t index = kMaxServerCount;
  while (index > 0 && !has_server(directory, index - 1)) --index;
  return index;
}

// Collects the files to write, so that an invalid plan changes nothing.
class DeploymentBuilder {
 public:
  DeploymentBuilder(fs::path directory, const DeploymentPlan& plan, Random& random)
      : directory_(std::move(directory)), plan_(plan), random_(random) {}

  StatusOr<std::vector<std::string>> write_files() {
    LDFS_RETURN_IF_ERROR(is_new_ ? create_cluster() : load_cluster());
    LDFS_RETURN_IF_ERROR(add_managers());
    LDFS_RETURN_IF_ERROR(add_servers());
    if (are_managers_changed_) add_top_level_files();
    LDFS_RETURN_IF_ERROR(flush_files());
    return changed_names_;
  }

  Status rotate_keys() {
    LDFS_RETURN_IF_ERROR(load_cluster());
    generate_keys();
    for (size_t index = 0; index < cluster_.manager_addresses.size(); ++index) {
      add_node(get_manager_name(index));
      LDFS_RETURN_IF_ERROR(add_certificate_files(
          get_manager_name(index), parse_address(cluster_.manager_addresses[index])->host));
    }
    for (const std::string& name : list_servers(directory_)) add_node(name);
    add_top_level_files();
    return flush_files();
  }

 private:
  Status flush_files() {
    LDFS_RETURN_IF_ERROR(create_private_directory(directory_));
    for (const auto& [path, contents] : files_) {
      LDFS_RETURN_IF_ERROR(create_private_directory(path.parent_path()));
      LDFS_RETURN_IF_ERROR(write_private_file(path, contents));
    }
    return OkStatus();
  }

  // Keeps the settings of an existing client.toml.
  void add_top_level_files() {
    add_cluster_files(directory_);
    const ClientConfig issued =
        issue_client_config(cluster_, {.role = Role::kAdmin, .uid = 0, .gids = {0}}, random_);
    ClientConfig config = load_client_config(directory_ / kClientConfigName).value_or(issued);
    config.manager_addresses = issued.manager_addresses;
    config.credential = issued.credential;
    files_.emplace_back(directory_ / kClientConfigName, format_client_config(config));
  }

  void generate_keys() {
    random_.fill_bytes({reinterpret_cast<char*>(cluster_.key.key.data()), cluster_.key.key.size()});
    authority_ = etcd::create_authority();
    files_.emplace_back(directory_ / kAuthorityKeyName, authority_.private_key);
    files_.emplace_back(etcd::TlsFiles{directory_}.get_authority_path(), authority_.certificate);
  }

  Status create_cluster() {
    for (const char* name : {kClientConfigName, kClusterKeyName, kAuthorityKeyName}) {
      if (fs::exists(directory_ / name)) {
        return make_error(EEXIST, "{:?} has {} but no {}; choose another directory",
                          directory_.string(), name, kClusterConfigName);
      }
    }
    if (plan_.managers.empty()) return make_error(EINVAL, "a new cluster needs a manager");
    cluster_.key.cluster_id = random_.generate_uint64();
    generate_keys();
    cluster_.replicas = plan_.replicas != 0 ? plan_.replicas : ManagerOptions().replicas;
    for (const NodePlan& node : plan_.servers) {
      cluster_.initial_server_count += 1 + node.additional_data_directories.size();
    }
    if (cluster_.initial_server_count > kMaxServerCount) {
      return make_error(EINVAL,
                        "a new cluster has at most {} disks, not {}; add the other servers later",
                        kMaxServerCount, cluster_.initial_server_count);
    }
    return OkStatus();
  }

  Status load_cluster() {
    const auto cluster = load_cluster_config(directory_);
    const auto certificate = read_local_file(etcd::TlsFiles{directory_}.get_authority_path());
    const auto private_key = read_local_file(directory_ / kAuthorityKeyName);
    for (const Status& status : {cluster.status(), certificate.status(), private_key.status()}) {
      LDFS_RETURN_IF_ERROR(status);
    }
    cluster_ = *cluster;
    authority_ = {*certificate, *private_key};
    if (plan_.replicas != 0 && plan_.replicas != cluster_.replicas) {
      return make_error(EINVAL, "the cluster has {} replicas, which cannot change to {}",
                        cluster_.replicas, plan_.replicas);
    }
    return OkStatus();
  }

  Status add_managers() {
    const std::vector<std::string> old_addresses = cluster_.manager_addresses;
    if (!plan_.managers.empty()) cluster_.manager_addresses.clear();
    for (const NodePlan& manager : plan_.managers) {
      cluster_.manager_addresses.push_back(
          format_address(manager.address.host, manager.address.port));
    }
    const size_t count = cluster_.manager_addresses.size();
    if (count % 2 == 0 || count > kMaxManagerCount) {
      return make_error(EINVAL, "the number of managers is {}; expected 1, 3 or 5", count);
    }
    if (count < old_addresses.size()) {
      return make_error(EINVAL, "the cluster has {} managers; list all of them, or none",
                        old_addresses.size());
    }
    for (const std::string& address : cluster_.manager_addresses) {
      LDFS_RETURN_IF_ERROR(reserve_ports(parse_address(address).value(), kManagerPortCount));
    }
    are_managers_changed_ = cluster_.manager_addresses != old_addresses;
    for (size_t index = 0; are_managers_changed_ && index < count; ++index) {
      add_node(get_manager_name(index));
      if (index >= old_addresses.size() ||
          old_addresses[index] != cluster_.manager_addresses[index]) {
        LDFS_RETURN_IF_ERROR(add_manager_files(get_manager_name(index), plan_.managers[index]));
      }
    }
    return OkStatus();
  }

  Status add_certificate_files(const std::string& name, const std::string& host) {
    const StatusOr<etcd::CertifiedKey> key = etcd::issue_certificate(authority_, host);
    if (!key.ok()) return key.status();
    const etcd::TlsFiles tls_files{directory_ / name};
    files_.emplace_back(tls_files.get_authority_path(), authority_.certificate);
    files_.emplace_back(tls_files.get_certificate_path(), key->certificate);
    files_.emplace_back(tls_files.get_key_path(), key->private_key);
    return OkStatus();
  }

  Status add_manager_files(const std::string& name, const NodePlan& node) {
    LDFS_RETURN_IF_ERROR(add_certificate_files(name, node.address.host));
    if (is_new_) {
      files_.emplace_back(directory_ / name / kBootstrapFileName,
                          "Lets the managers create an empty file system. Deleted on first use.\n");
    }
    const ManagerConfig config{make_node_config(name, node, kManagerPortCount),
                               {.name = name, .listen_address = format_listen_address(node, 0)}};
    std::string text = format_manager_config(config);
    // A replaced manager keeps its settings, and an added one gets those of the first.
    for (const std::string& source_name : {name, get_manager_name(0)}) {
      const fs::path path = directory_ / source_name / kManagerConfigName;
      if (is_new_ || !fs::exists(path)) continue;
      const StatusOr<std::string> settings = format_other_keys(path, text);
      LDFS_RETURN_IF_ERROR(settings.status());
      text += *settings;
      break;
    }
    files_.emplace_back(directory_ / name / kManagerConfigName, std::move(text));
    return OkStatus();
  }

  Status add_servers() {
    std::map<std::string, ServerConfig> existing_servers;  // By address.
    const std::vector<std::string> names = list_servers(directory_);
    for (const std::string& name : names) {
      const StatusOr<ServerConfig> config =
          load_server_config(directory_ / name / kServerConfigName);
      if (!config.ok()) return config.status();
      LDFS_RETURN_IF_ERROR(record_server(config->server));
      existing_servers[config->server.advertised_address] = *config;
      if (are_managers_changed_) add_node(name);
    }
    size_t index = find_next_server_index(directory_);
    for (const NodePlan& node : plan_.servers) {
      const auto existing =
          existing_servers.find(format_address(node.address.host, node.address.port));
      LDFS_RETURN_IF_ERROR(existing == existing_servers.end()
                               ? add_server(index++, node)
                               : check_unchanged(existing->second, node));
    }
    if (failure_domains_.size() < cluster_.replicas) {
      return make_error(EINVAL,
                        "{0} replicas need servers in {0} failure domains, but there are {1}; "
                        "add servers or lower --replicas",
                        cluster_.replicas, failure_domains_.size());
    }
    return OkStatus();
  }

  static Status check_unchanged(const ServerConfig& config, const NodePlan& node) {
    if (node.failure_domain == config.server.failure_domain &&
        (node.data_directory.empty() ||
         (node.data_directory == config.data_directory &&
          node.additional_data_directories == config.additional_data_directories))) {
      return OkStatus();
    }
    return make_error(EEXIST, "{} is the address of {}, with another domain or data directory",
                      config.server.advertised_address, config.server.name);
  }

  Status add_server(size_t index, const NodePlan& node) {
    if (index >= kMaxServerCount) {
      return make_error(EINVAL, "a cluster has at most {} servers", kMaxServerCount);
    }
    const std::string name = get_server_name(index);
    const ServerConfig config{
        make_node_config(name, node, kServerPortCount),
        {.name = name,
         .failure_domain = node.failure_domain.empty() ? name : node.failure_domain,
         .listen_address = format_listen_address(node, 0),
         .advertised_address = format_address(node.address.host, node.address.port),
         .store = {.capacity_bytes = plan_.capacity_bytes}},
        node.additional_data_directories,
        plan_.thread_count};
    add_node(name);
    files_.emplace_back(directory_ / name / kServerConfigName, format_server_config(config));
    return record_server(config.server);
  }

  Status record_server(const ServerOptions& server) {
    failure_domains_.insert(server.failure_domain);
    return reserve_ports({parse_address(server.advertised_address)->host,
                          parse_address(server.listen_address)->port},
                         kServerPortCount);
  }

  Status reserve_ports(const HostAndPort& address, int count) {
    for (int port = address.port; port < address.port + count; ++port) {
      if (port == 0 || port > UINT16_MAX || !used_ports_.emplace(address.host, port).second) {
        return make_error(EINVAL,
                          "the node at {} needs {} consecutive ports, but {} is invalid or belongs "
                          "to another node",
                          format_address(address.host, address.port), count, port);
      }
    }
    return OkStatus();
  }

  static std::string format_listen_address(const NodePlan& node, int port_offset) {
    return format_address(get_listen_host(node.address.host), node.address.port + port_offset);
  }

  NodeConfig make_node_config(const std::string& name, const NodePlan& node, int port_count) const {
    const std::string default_path = plan_.data_root.empty() ? "data" : plan_.data_root / name;
    return {.data_directory = node.data_directory.empty() ? default_path : node.data_directory,
            .metrics_address = format_listen_address(node, port_count - 1)};
  }

  void add_node(const std::string& name) {
    changed_names_.push_back(name);
    add_cluster_files(directory_ / name);
  }

  void add_cluster_files(const fs::path& directory) {
    files_.emplace_back(directory / kClusterKeyName, format_cluster_key(cluster_.key));
    files_.emplace_back(directory / kClusterConfigName, format_cluster_config(cluster_));
  }

  fs::path directory_;
  const DeploymentPlan& plan_;
  Random& random_;
  bool is_new_ = !is_deployment(directory_);
  bool are_managers_changed_ = false;
  ClusterConfig cluster_;
  etcd::CertifiedKey authority_;
  std::set<std::pair<std::string, int>> used_ports_;
  std::set<std::string> failure_domains_;
  Files files_;
  std::vector<std::string> changed_names_;
};

}  // namespace

bool is_deployment(const fs::path& directory) { return fs::exists(directory / kClusterConfigName); }

std::vector<std::string> list_servers(const fs::path& directory) {
  std::vector<std::string> names;
  for (size_t index = 0; index < kMaxServerCount; ++index) {
    if (has_server(directory, index)) names.push_back(get_server_name(index));
  }
  return names;
}

StatusOr<std::vector<std::string>> write_deployment(const fs::path& directory,
                                                    const DeploymentPlan& plan, Random& random) {
  if (plan.capacity_bytes != 0 && plan.capacity_bytes < kMinCapacityBytes) {
    return make_error(EINVAL, "the capacity is {}; expected at least {}",
                      format_size(plan.capacity_bytes), format_size(kMinCapacityBytes));
  }
  return DeploymentBuilder(directory, plan, random).write_files();
}

Status rotate_keys(const fs::path& directory, Random& random) {
  return DeploymentBuilder(directory, {}, random).rotate_keys();
}

ClientConfig issue_client_config(const ClusterConfig& cluster, Identity identity, Random& random) {
  identity.credential_id = random.generate_uint64();
  return {.manager_addresses = cluster.manager_addresses,
          .credential = issue_credential(cluster.key, std::move(identity))};
}

}  // namespace ldfs
