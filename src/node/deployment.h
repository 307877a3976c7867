// A deployment directory holds a cluster's keys, an administrator's client.toml, and the
// configuration directory of each node.
#pragma once

#include "common/address.h"
#include "config/client_config.h"
#include "node/node_config.h"
#include "runtime/runtime.h"

namespace ldfs {

inline constexpr const char* kClientConfigName = "client.toml";

// The consecutive ports of a new node. The last one is for metrics.
inline constexpr uint16_t kManagerPortCount = static_cast<uint16_t>(ManagerPort::kCount) + 1;
inline constexpr uint16_t kServerPortCount = 2;

struct NodePlan {
  HostAndPort address;
  std::string data_directory;  // Empty for the default.
  std::string failure_domain;  // Of a server. Empty for a domain of its own.
  std::vector<std::string> additional_data_directories;  // Of a server.
};

struct DeploymentPlan {
  // Empty keeps the managers of an existing deployment.
  std::vector<NodePlan> managers;
  // A server is new unless the deployment has one at the same address.
  std::vector<NodePlan> servers;
  // 0 keeps the value of an existing deployment, and otherwise means the default.
  uint32_t replicas = 0;
  uint64_t capacity_bytes = 0;  // Of each new server.
  // The default data directory is `data_root`/NAME or, if this is empty, "data" in the node's
  // configuration directory.
  std::filesystem::path data_root;
  uint32_t thread_count = 0;  // Of each new server. 0 leaves the choice to the server.
};

bool is_deployment(const std::filesystem::path& directory);
// Returns the names of the servers, in numerical order.
std::vector<std::string> list_servers(const std::filesystem::path& directory);

// Creates the deployment or extends it. Keys and the settings of existing nodes are kept. Returns
// the names of the nodes whose directories changed.
StatusOr<std::vector<std::string>> write_deployment(const std::filesystem::path& directory,
                                                    const DeploymentPlan& plan, Random& random);

// Replaces the cluster key, the managers' certificates and their authority, and the credential of
// client.toml. After an interruption, call it again.
Status rotate_keys(const std::filesystem::path& directory, Random& random);

// Returns a client configuration with a new credential for `identity`.
ClientConfig issue_client_config(const ClusterConfig& cluster, Identity identity, Random& random);

}  // namespace ldfs
