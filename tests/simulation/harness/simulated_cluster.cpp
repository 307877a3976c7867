#include "simulation/harness/simulated_cluster.h"

#include "manager/placement_store.h"
#include "protocol/peer_messages.h"
#include "transport/channel.h"

namespace ldfs {
namespace {

constexpr Duration kStatusInterval = 200ms;

std::string get_manager_name(size_t index) { return fmt::format("manager-{}", index); }

std::vector<std::string> list_manager_addresses(size_t manager_count) {
  std::vector<std::string> addresses;
  while (addresses.size() < manager_count) {
    addresses.push_back(get_node_address(get_manager_name(addresses.size())));
  }
  return addresses;
}

ClusterKey draw_cluster_key(SeededRandom& random) {
  ClusterKey cluster_key{.cluster_id = random.generate_uint64()};
  for (uint8_t& byte : cluster_key.key) byte = random.draw_below(256);
  return cluster_key;
}

std::string describe_status(const StatusOr<ClusterStatus>& status) {
  if (!status.ok()) return get_message(status.status());
  const GroupCounts& groups = status->groups;
  std::string description = fmt::format(
      "moving={} degraded={} read_only={} unavailable={} lost={} used_bytes={}", groups.moving,
      groups.degraded, groups.read_only, groups.unavailable, groups.lost, status->used_bytes);
  for (const Problem& problem : status->problems) description += "; " + problem.description;
  return description;
}

// Waits for a server that is starting.
Task<StatusOr<ScrubReply>> request_scrub(Clock& clock, Channel& channel, auto request) {
  for (const TimePoint deadline = clock.now() + 1min;; co_await sleep_for(clock, 50ms)) {
    const std::shared_ptr<Connection> connection = channel.get_connection();
    const StatusOr<ScrubReply> reply = co_await channel.call(request, 1min);
    const bool is_starting = connection->is_closed() || get_errno(reply.status()) == EAGAIN;
    if (!is_starting || clock.now() >= deadline) co_return reply;
  }
}

}  // namespace

std::string get_node_address(const std::string& name) { return name + ":7000"; }

template <typename NodeType>
NodeType& SimulatedCluster::start_node(NodeType& node) {
  if (options_.mixes_releases) node.alternate_releases(nodes_.size() % 2 == 1);
  nodes_.push_back(&node);
  node.start();
  return node;
}

SimulatedCluster::SimulatedCluster(ClusterOptions options)
    : options_(std::move(options)),
      simulator_(options_.seed),
      cluster_key_(draw_cluster_key(simulator_.get_random())),
      manager_addresses_(list_manager_addresses(options_.manager_count)),
      admin_process_(simulator_.add_process("admin")),
      admin_credential_(issue_credential(Role::kAdmin, 0)),
      admin_channel_(admin_process_.get_runtime(), {manager_addresses_, admin_credential_}) {
  ManagerOptions manager = options_.manager;
  manager.cluster_key = cluster_key_;
  manager.initial_server_count = options_.server_count;
  for (size_t index = 0; index < manager_addresses_.size(); ++index) {
    manager.manager_addresses[get_manager_name(index)] = manager_addresses_[index];
  }
  for (const std::string& address : manager_addresses_) {
    manager.name = get_manager_name(managers_.size());
    manager.listen_address = address;
    start_node(managers_.emplace_back(simulator_, manager));
  }
  while (servers_.size() < options_.server_count) add_server();
}

ServerNode& SimulatedCluster::add_server() {
  ServerOptions server = options_.server;
  server.cluster_key = cluster_key_;
  server.name = server.failure_domain = fmt::format("server-{}", servers_.size());
  if (options_.rack_count != 0) {
    server.failure_domain = fmt::format("rack-{}", servers_.size() % options_.rack_count);
  }
  server.listen_address = server.advertised_address = get_node_address(server.name);
  server.manager_addresses = manager_addresses_;
  ServerNode& node =
      servers_.emplace_back(simulator_, server, options_.topology, options_.decorate_disk);
  node.set_start_observer(std::bind_front(&HistoryRecorder::record_server_start, &recorder_));
  return start_node(node);
}

ClientNode& SimulatedCluster::add_client(std::optional<Credential> credential) {
  ClientOptions client = options_.client;
  client.config.manager_addresses = manager_addresses_;
  const Role role = client.accepts_unverified_reads ? Role::kNode : Role::kUser;
  client.config.credential = credential ? *std::move(credential) : issue_credential(role, 0);
  return start_node(clients_.emplace_back(simulator_, recorder_, clients_.size(), client));
}

Credential SimulatedCluster::issue_credential(Role role, uint32_t uid,
                                              std::optional<Duration> expiry_time) {
  return ldfs::issue_credential(cluster_key_, {.credential_id = ++last_credential_id_,
                                               .role = role,
                                               .uid = uid,
                                               .gids = {uid},
                                               .expiry_time = expiry_time});
}

Status SimulatedCluster::wait_for_status(absl::FunctionRef<bool(const ClusterStatus&)> condition,
                                         Duration timeout) {
  for (const Duration deadline = simulator_.now() + timeout;; simulator_.run_for(kStatusInterval)) {
    const StatusOr<ClusterStatus> status = simulator_.run_task(call_manager(GetStatusRequest{}));
    if (status.ok() && condition(*status)) return OkStatus();
    if (simulator_.now() >= deadline) {
      return make_error(ETIMEDOUT, "status after {} s: {}", timeout / 1s, describe_status(status));
    }
  }
}

Status SimulatedCluster::wait_until_healthy() {
  const auto is_healthy = [](const ClusterStatus& status) {
    return status.health == Health::kOk && status.groups.moving == 0;
  };
  return add_context(wait_for_status(is_healthy), "the cluster is not healthy");
}

StatusOr<ScrubReply> SimulatedCluster::scrub_servers() {
  const ClusterMap map = load_map();
  const size_t group_count = map.get_groups().size();
  ScrubReply total;
  for (const ServerEntry& server : map.get_servers()) {
    if (!find_server(server.name).is_running()) continue;
    Channel channel(admin_process_.get_runtime(), server.address, admin_credential_,
                    Destination::make(server.id));
    std::vector<GroupId> groups = list_owned_groups(map.get_code_tables(), server.id);
    for (GroupId group = 0; group < group_count; ++group) groups.push_back(group);
    for (const GroupId group : groups) {
      const auto reply = simulator_.run_task(
          request_scrub(admin_process_.get_clock(), channel, ScrubRequest{group}));
      if (!reply.ok()) return add_context(reply.status(), "scrub of " + server.name);
      total.checked_bytes += reply->checked_bytes;
      total.repaired_bytes += reply->repaired_bytes;
      total.unrecoverable_bytes += reply->unrecoverable_bytes;
      total.mismatched_bytes += reply->mismatched_bytes;
    }
    const auto reply = simulator_.run_task(
        request_scrub(admin_process_.get_clock(), channel, ScrubShardFilesRequest{}));
    if (!reply.ok()) return add_context(reply.status(), "scrub of " + server.name);
    total.repaired_bytes += reply->repaired_bytes;
  }
  return total;
}

StatusOr<std::map<InodeId, uint64_t>> SimulatedCluster::scan_server(const ServerEntry& server) {
  Channel channel(admin_process_.get_runtime(), server.address, issue_credential(Role::kServer, 0),
                  Destination::make(server.id));
  const VersionSet all_versions{{{Version{}, Version{std::numeric_limits<Epoch>::max(), 0}}}};
  const ClusterMap map = load_map();
  std::map<InodeId, uint64_t> inode_bytes;
  for (const GroupEntry& group : map.get_groups()) {
    for (std::optional cursor = ScanCursor{}; cursor;) {
      const auto page =
          simulator_.run_task(channel.call(ScanRequest{group, all_versions, *cursor}, 10s));
      if (!page.ok()) return add_context(page.status(), "scan of " + server.name);
      for (const Extent& extent : page->extents)
        inode_bytes[extent.inode] += extent.get_data_size();
      cursor = page->next_cursor;
    }
  }
  return inode_bytes;
}

ClusterMap SimulatedCluster::load_map() {
  Clock& clock = admin_process_.get_clock();
  SimulatedKeyValueStore key_value_store(simulator_.get_database(), clock);
  const Release release = make_next_release();
  PlacementStore store(clock, key_value_store, cluster_key_.cluster_id, [] {}, release);
  const Status status = simulator_.run_task(store.refresh());
  LDFS_CHECK(status.ok(), "{}", get_message(status));
  return store.get_state().map;
}

ServerNode& SimulatedCluster::find_server(const std::string& name) {
  return *std::ranges::find(servers_, name.substr(0, name.find('.')), &Node::get_name);
}

void SimulatedCluster::partition_nodes(const std::vector<const Node*>& nodes) {
  for (const Node* node : nodes) {
    log_info("partitioning {} from the other side", node->get_name());
    for (const Node* other : nodes_) {
      if (std::ranges::count(nodes, other) != 0) continue;
      simulator_.get_network().partition(node->get_host(), other->get_host());
    }
  }
}

Status SimulatedCluster::check_history(check::CheckOptions options) const {
  options.lease_duration = options_.manager.lease_duration;
  const auto violations = check::check_history(recorder_.get_history(), options);
  return violations.empty() ? OkStatus() : make_status(EIO, check::describe_violations(violations));
}

}  // namespace ldfs
