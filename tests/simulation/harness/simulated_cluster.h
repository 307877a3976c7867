// The production servers, managers and clients of one cluster in the simulator.
#pragma once

#include <deque>
#include <map>

#include "check/checker.h"
#include "client/metadata/manager_channel.h"
#include "protocol/control_messages.h"
#include "simulation/harness/client_node.h"
#include "simulation/harness/manager_node.h"
#include "simulation/harness/server_node.h"

namespace ldfs {

// The cluster sets the names, addresses and keys in the options of its nodes.
struct ClusterOptions {
  uint64_t seed = 1;
  uint32_t server_count = 3;
  uint32_t manager_count = 1;
  // The servers take turns among this many failure domains. With 0, each has its own.
  uint32_t rack_count = 0;
  ServerOptions server{.store = {.capacity_bytes = 16 * kMiB,
                                 .memory_budget_bytes = 4 * kMiB,
                                 .segment_bytes = 64 * kKiB}};
  ManagerOptions manager{.groups_per_server = 2};
  ClientOptions client;
  DiskDecorator decorate_disk;
  ServerTopology topology;
  bool mixes_releases = false;  // See Node::alternate_releases().
};

// The methods that return a Status run the simulation, so they must not be called from an event.
class SimulatedCluster {
 public:
  // Starts the managers and the servers.
  explicit SimulatedCluster(ClusterOptions options);

  Simulator& get_simulator() { return simulator_; }
  ClientOptions& get_client_options() { return options_.client; }  // For later clients.
  HistoryRecorder& get_recorder() { return recorder_; }
  std::deque<ServerNode>& get_servers() { return servers_; }
  std::deque<ManagerNode>& get_managers() { return managers_; }
  std::deque<ClientNode>& get_clients() { return clients_; }
  const std::vector<Node*>& get_nodes() const { return nodes_; }

  // Both start the node.
  ServerNode& add_server();
  ClientNode& add_client(std::optional<Credential> credential = std::nullopt);
  Credential issue_credential(Role role, uint32_t uid,
                              std::optional<Duration> expiry_time = std::nullopt);

  // The administrator's requests come from a host of their own, which has no faults.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call_manager(Request request, Duration timeout = 10s) {
    return admin_channel_.call(std::move(request), timeout);
  }
  Status wait_for_status(absl::FunctionRef<bool(const ClusterStatus&)> condition,
                         Duration timeout = 3min);
  // Until all data has all of its copies, on its target servers.
  Status wait_until_healthy();
  // Scrubs every group on every running server, and returns the totals.
  StatusOr<ScrubReply> scrub_servers();
  // Returns the bytes of each inode's committed extents on `server`, in all groups.
  StatusOr<std::map<InodeId, uint64_t>> scan_server(const ServerEntry& server);
  // The map as it is committed in the key-value store.
  ClusterMap load_map();
  ServerNode& find_server(const std::string& name);
  // Partitions `nodes` from all other nodes.
  void partition_nodes(const std::vector<const Node*>& nodes);

  Status check_history(check::CheckOptions options = {}) const;

 private:
  template <typename NodeType>
  NodeType& start_node(NodeType& node);

  ClusterOptions options_;
  Simulator simulator_;
  HistoryRecorder recorder_{simulator_.get_events()};
  ClusterKey cluster_key_;
  std::vector<std::string> manager_addresses_;
  uint64_t last_credential_id_ = 0;
  SimulatedProcess& admin_process_;
  Credential admin_credential_;
  ManagerChannel admin_channel_;
  std::deque<ManagerNode> managers_;
  std::deque<ServerNode> servers_;
  std::deque<ClientNode> clients_;
  std::vector<Node*> nodes_;
};

// Returns the address on which the server or manager `name` listens.
std::string get_node_address(const std::string& name);

}  // namespace ldfs
