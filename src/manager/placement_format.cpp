#include "manager/placement_format.h"

#include "manager/placement_store.h"

namespace ldfs {

static_assert(static_cast<int>(ServerMode::kDraining) == 1 &&
              static_cast<int>(ServerMode::kRemoved) == 2);

StoredServer convert_to_stored(const ServerRecord& server) {
  StoredServer stored = convert_to_stored(server.entry);
  stored.mode = static_cast<uint8_t>(server.mode);
  return stored;
}

StoredTargetTable convert_to_stored(const TargetTable& table) {
  std::vector<StoredTargetServer> servers;
  servers.reserve(table.parameters.servers.size());
  for (const TargetServer& server : table.parameters.servers) {
    servers.push_back({server.id, server.failure_domain});
  }
  return {.revision = table.revision,
          .servers = std::move(servers),
          .replicas = table.parameters.replicas,
          .groups_per_server = table.parameters.groups_per_server,
          .group_counts = table.group_counts,
          .groups = table.groups};
}

StoredTargetWeights list_weights(const TargetTable& table) {
  StoredTargetWeights weights(table.parameters.servers.size());
  std::ranges::transform(table.parameters.servers, weights.begin(), &TargetServer::weight);
  return weights;
}

ServerRecord convert_from_stored(const StoredServer& server) {
  return {.entry = {.id = server.id,
                    .revision = server.revision,
                    .name = server.name,
                    .address = server.address,
                    .failure_domain = server.failure_domain,
                    .disk_id = server.disk_id},
          .mode = static_cast<ServerMode>(server.mode)};
}

CodeTable convert_from_stored(const StoredCodeTable& table) {
  return {table.id, table.revision, table.servers, table.abandoned_shadows};
}

TargetTable convert_from_stored(const StoredTargetTable& table) {
  std::vector<TargetServer> servers;
  servers.reserve(table.servers.size());
  for (const auto& [id, failure_domain] : table.servers) servers.push_back({id, failure_domain});
  return {.revision = table.revision,
          .parameters = {.servers = std::move(servers),
                         .replicas = table.replicas,
                         .groups_per_server = table.groups_per_server},
          .group_counts = table.group_counts,
          .groups = table.groups};
}

}  // namespace ldfs
