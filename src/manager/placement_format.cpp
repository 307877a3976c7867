#include "manager/placement_format.h"

#include "manager/placement_store.h"

namespace ldfs {
namespace {

static_assert(static_cast<int>(ServerMode::kDraining) == 1 &&
              static_cast<int>(ServerMode::kRemoved) == 2);

template <typename To, typename From>
std::vector<To> convert_members(const std::vector<From>& members) {
  std::vector<To> converted;
  converted.reserve(members.size());
  for (const From& member : members) {
    converted.push_back(
        {.server = member.server, .boot_id = member.boot_id, .disk_id = member.disk_id});
  }
  return converted;
}

// For elements of two fields.
template <typename To, typename From>
std::vector<To> convert_pairs(const std::vector<From>& pairs) {
  std::vector<To> converted;
  converted.reserve(pairs.size());
  for (const auto& [first, second] : pairs) converted.push_back({first, second});
  return converted;
}

template <typename To, typename From>
To convert_group(const From& group) {
  using ToMember = decltype(To::members)::value_type;
  using ToEpochEnd = decltype(To::epoch_ends)::value_type;
  return {.id = group.id,
          .revision = group.revision,
          .epoch = group.epoch,
          .members = convert_members<ToMember>(group.members),
          .write_epoch = group.write_epoch,
          .write_members = convert_members<ToMember>(group.write_members),
          .epoch_ends = convert_pairs<ToEpochEnd>(group.epoch_ends),
          .holders = group.holders,
          .is_backfill_deferred = group.is_backfill_deferred,
          .is_lost = group.is_lost,
          .first_epoch = group.first_epoch,
          .first_inode = group.first_inode};
}

}  // namespace

StoredServer convert_to_stored(const ServerRecord& server) {
  return {.id = server.entry.id,
          .revision = server.entry.revision,
          .name = server.entry.name,
          .address = server.entry.address,
          .failure_domain = server.entry.failure_domain,
          .mode = static_cast<uint8_t>(server.mode),
          .disk_id = server.disk_id};
}

StoredGroup convert_to_stored(const GroupEntry& group) { return convert_group<StoredGroup>(group); }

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
                    .failure_domain = server.failure_domain},
          .mode = static_cast<ServerMode>(server.mode),
          .disk_id = server.disk_id};
}

GroupEntry convert_from_stored(const StoredGroup& group) {
  return convert_group<GroupEntry>(group);
}

TargetTable convert_from_stored(const StoredTargetTable& table) {
  return {.revision = table.revision,
          .parameters = {.servers = convert_pairs<TargetServer>(table.servers),
                         .replicas = table.replicas,
                         .groups_per_server = table.groups_per_server},
          .group_counts = table.group_counts,
          .groups = table.groups};
}

}  // namespace ldfs
