#include "manager/server_registry.h"

#include <absl/algorithm/container.h>

#include <set>

#include "common/log.h"
#include "manager/parity/cell_status.h"
#include "manager/space_policy.h"

namespace ldfs {
namespace {

constexpr size_t kMaxTextLength = 300;

Status check_registration(const RegisterServerRequest& request) {
  for (const std::string* text : {&request.name, &request.address, &request.failure_domain}) {
    if (!text->empty() && text->size() <= kMaxTextLength) continue;
    return make_error(EPERM, "name, address and failure_domain must have 1 to {} bytes, not {}",
                      kMaxTextLength, text->size());
  }
  return OkStatus();
}

bool matches_record(const RegisterServerRequest& request, const ServerRecord& record) {
  return request.address == record.entry.address && request.disk_id == record.entry.disk_id &&
         request.failure_domain == record.entry.failure_domain &&
         request.location == record.location;
}

// A new or emptied disk has its directory at the depth of the previous one. The directory below the
// mount point of an absent disk must get no data, because mounting the disk would hide that data.
Status check_disk_is_mounted(const RegisterServerRequest& request, const ServerRecord& record) {
  const bool is_new_disk = request.disk_id != record.entry.disk_id && request.map_revision == 0;
  const auto& [path, depth] = request.location;
  if (!is_new_disk || record.mode == ServerMode::kRemoved || path != record.location.path ||
      depth <= record.location.depth) {
    return OkStatus();
  }
  return make_error(
      EPERM,
      "the disk of server {0:?} is not mounted: its data directory {1:?} has no data, "
      "and is at depth {2} of its file system instead of {3}; mount the disk or a "
      "replacement, or to do without one, configure another path or run `ldfs server "
      "remove {0}`",
      request.name, path, depth, record.location.depth);
}

ServerRecord update_record(ServerRecord record, const RegisterServerRequest& request) {
  // A new disk under a removed server's name is its replacement.
  if (record.mode == ServerMode::kRemoved && record.entry.disk_id != request.disk_id) {
    record.mode = ServerMode::kActive;
  }
  record.entry.name = request.name;
  record.entry.address = request.address;
  record.entry.failure_domain = request.failure_domain;
  record.entry.disk_id = request.disk_id;
  record.location = request.location;
  return record;
}

bool may_hold_only_copy(const GroupEntry& group, const ClusterView& view, ServerId server) {
  return absl::c_linear_search(list_copy_servers(group), server) &&
         !has_copy_without(group, view, server);
}

// The bytes of copies, the stored included, that backfill can bring `server` up to.
uint64_t compute_backfill_capacity(const ServerView& server) {
  return compute_backfill_space(server) + server.get_live_bytes();
}

// Returns how much file data, the stored included, fits on the live servers except `server`.
uint64_t compute_capacity_without(ClusterView view, ServerId server, uint32_t replicas) {
  view[server].mode = ServerMode::kDraining;
  for (ServerView& other : view) other.heartbeat.available_bytes = compute_backfill_capacity(other);
  return compute_writable_bytes(view, replicas);
}

// Groups move whole, and only to their targets, so free space elsewhere does not help.
Status check_new_targets(const PlacementState& state, const ClusterView& view, ServerId server) {
  TargetParameters parameters = state.targets.parameters;
  parameters.servers.clear();
  for (ServerId id = 0; id < view.size(); ++id) {
    if (id != server && view[id].mode == ServerMode::kActive) {
      parameters.servers.push_back({id, view[id].failure_domain});
    }
  }
  assign_weights(parameters.servers, state.targets.parameters.servers, view);
  const TargetTable table = balance_targets(state.targets, parameters);
  std::vector<uint64_t> needed_bytes(view.size());
  std::set<ServerId> receivers;
  for (const GroupEntry& group : state.map.get_groups()) {
    const uint64_t group_bytes = estimate_group_bytes(group, view);
    const std::vector<ServerId> copy_servers = list_copy_servers(group);
    for (const ServerId target : table.groups.at(group.id)) {
      needed_bytes[target] += group_bytes;
      if (group_bytes == 0 || absl::c_linear_search(copy_servers, target)) continue;
      needed_bytes[target] += group_bytes / 32;  // For headers and the index.
      if (absl::c_linear_search(copy_servers, server)) receivers.insert(target);
    }
  }
  for (const ServerId id : receivers) {
    const uint64_t capacity_bytes = compute_backfill_capacity(view[id]);
    if (!view[id].is_answering() || needed_bytes[id] <= capacity_bytes) continue;
    return make_error(EBUSY,
                      "draining server {:?} needs space for {} bytes of file data on server {:?}, "
                      "which can store {}; delete files or add a server",
                      view[server].name, needed_bytes[id], view[id].name, capacity_bytes);
  }
  return OkStatus();
}

Status check_drain(const PlacementState& state, const ClusterView& view, ServerId server) {
  std::set<std::string_view> domains;
  for (ServerId id = 0; id < view.size(); ++id) {
    if (id != server && view[id].mode == ServerMode::kActive)
      domains.insert(view[id].failure_domain);
  }
  if (domains.size() < state.targets.parameters.replicas) {
    return make_error(EBUSY, "without server {:?}, {} failure domains remain for {} replicas",
                      view[server].name, domains.size(), state.targets.parameters.replicas);
  }
  LDFS_RETURN_IF_ERROR(check_cell_drain(state, view, server));
  uint64_t data_bytes = 0;
  bool has_copy = false;
  for (const GroupEntry& group : state.map.get_groups()) {
    data_bytes += estimate_group_bytes(group, view);
    has_copy |= absl::c_linear_search(list_copy_servers(group), server);
  }
  const uint64_t capacity_bytes =
      compute_capacity_without(view, server, state.targets.parameters.replicas);
  if (has_copy && data_bytes > capacity_bytes) {
    return make_error(EBUSY,
                      "draining server {:?} needs space for {} bytes of file data; the failure "
                      "domains of the other running servers can store {}",
                      view[server].name, data_bytes, capacity_bytes);
  }
  return has_copy && !state.targets.parameters.servers.empty()
             ? check_new_targets(state, view, server)
             : OkStatus();
}

}  // namespace

Status check_mode_change(const PlacementState& state, const ClusterView& view, ServerId server,
                         const SetServerModeRequest& request) {
  if (request.mode == ServerMode::kActive) return OkStatus();
  if (request.mode == ServerMode::kDraining) return check_drain(state, view, server);
  if (request.accepts_data_loss) return OkStatus();
  const auto count = std::ranges::count_if(state.map.get_groups(), [&](const GroupEntry& group) {
    return may_hold_only_copy(group, view, server);
  });
  if (count != 0) {
    return make_error(EBUSY,
                      "server {0:?} may hold the only copy of {1} groups; start the servers that "
                      "are down and run `ldfs server drain {0}`, or pass --accept-data-loss",
                      request.name, count);
  }
  LDFS_RETURN_IF_ERROR(check_cell_removal(state, view, server));
  if (!view[server].is_answering()) return OkStatus();
  // If a removed member crashed, its partner's disk would be trusted even after a rollback.
  const auto is_member = [&](const GroupEntry& group) {
    return contains_server(group.write_members, server);
  };
  if (std::ranges::any_of(state.map.get_groups(), is_member)) {
    return make_error(EBUSY, "server {0:?} is running and has groups; run `ldfs server drain {0}`",
                      request.name);
  }
  return check_drain(state, view, server);
}

Task<StatusOr<RegisterServerReply>> ServerRegistry::register_server(RegisterServerRequest request) {
  LDFS_CO_RETURN_IF_ERROR(check_registration(request));
  const PlacementState& state = store_.get_state();
  while (true) {
    LDFS_CO_RETURN_IF_ERROR(co_await store_.verify_revision(request.map_revision));
    if (const Status status = check_feature_level(request.release, state.map.get_feature_level());
        !status.ok()) {
      co_return make_status(EPERM, get_message(status));
    }
    LDFS_CO_RETURN_IF_ERROR(co_await check_name_is_free(request));
    const ServerRecord* stored = state.find_server(request.name);
    if (stored != nullptr && matches_record(request, *stored)) {
      co_return RegisterServerReply{stored->entry.id, state.map.get_delta(0)};
    }
    if (stored != nullptr) LDFS_CO_RETURN_IF_ERROR(check_disk_is_mounted(request, *stored));
    if (stored == nullptr && state.servers.size() >= kMaxRegisteredDiskCount) {
      co_return make_error(EPERM, "the cluster has its limit of {} disks", kMaxRegisteredDiskCount);
    }
    log_info("registering server {:?} at {:?} with disk {:016x}", request.name, request.address,
             request.disk_id);
    const Status status = co_await store_.commit(
        {.server = update_record(stored == nullptr ? ServerRecord{} : *stored, request)});
    if (!status.ok() && get_errno(status) != ESTALE) co_return status;
  }
}

// A second process under the name of a running server would make that server's disk count as lost.
Task<Status> ServerRegistry::check_name_is_free(const RegisterServerRequest& request) {
  const ServerRecord* stored = store_.get_state().find_server(request.name);
  if (stored == nullptr || stored->entry.address == request.address) co_return OkStatus();
  const ServerEntry entry = stored->entry;
  co_await monitor_.poll_all_servers();
  const ServerView& view = monitor_.get_view()[entry.id];
  if (!view.is_answering() || view.heartbeat.sender.boot_id == request.boot_id)
    co_return OkStatus();
  co_return make_error(EEXIST, "server {:?} is already running at {:?}", entry.name, entry.address);
}

Task<StatusOr<EmptyReply>> ServerRegistry::set_server_mode(SetServerModeRequest request) {
  while (true) {
    LDFS_CO_RETURN_IF_ERROR(co_await store_.verify_revision(0));
    // A copy, so that the heartbeats are at least as new as the entries that they are held against.
    const PlacementState state = store_.get_state();
    const ServerRecord* stored = state.find_server(request.name);
    if (stored == nullptr) {
      co_return make_error(ENOENT, "no server is named {:?}; see `ldfs status`", request.name);
    }
    if (stored->mode == request.mode) co_return EmptyReply{};
    co_await monitor_.poll_all_servers();
    LDFS_CO_RETURN_IF_ERROR(
        check_mode_change(state, monitor_.get_view(), stored->entry.id, request));
    const Status status = co_await store_.commit(
        {.server = ServerRecord{stored->entry, request.mode, stored->location},
         .servers_unchanged_since = state.map.get_revision()});
    if (status.ok()) co_return EmptyReply{};
    if (get_errno(status) != ESTALE) co_return status;
  }
}

}  // namespace ldfs
