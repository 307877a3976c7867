#include "protocol/cluster_map.h"

#include <iterator>

#include "common/hash.h"

namespace ldfs {
namespace {

constexpr size_t kMaxSmallMapGroups = 256;
constexpr uint64_t kSourceCount = 8;

template <typename Entry>
bool store_if_newer(std::vector<Entry>& entries, const Entry& entry) {
  while (entries.size() <= entry.id)
    entries.push_back({.id = static_cast<uint32_t>(entries.size())});
  if (entry.revision <= entries[entry.id].revision) return false;
  entries[entry.id] = entry;
  return true;
}

template <typename Entry>
std::vector<Entry> select_newer(const std::vector<Entry>& entries, Revision base_revision) {
  std::vector<Entry> selected;
  std::ranges::copy_if(entries, std::back_inserter(selected),
                       [&](const Entry& entry) { return entry.revision > base_revision; });
  return selected;
}

}  // namespace

std::vector<ServerId> list_copy_servers(const GroupEntry& entry) {
  std::vector<ServerId> servers;
  const auto add_server = [&](ServerId server) {
    if (std::ranges::find(servers, server) == servers.end()) servers.push_back(server);
  };
  for (const Member& member : entry.members) add_server(member.server);
  for (const Member& member : entry.write_members) add_server(member.server);
  for (const ServerId holder : entry.holders) add_server(holder);
  return servers;
}

std::vector<GroupId> ClusterMap::apply_delta(const MapDelta& delta) {
  for (const ServerEntry& server : delta.servers) store_if_newer(servers_, server);
  std::vector<GroupId> changed_groups;
  for (const GroupEntry& group : delta.groups) {
    if (store_if_newer(groups_, group)) changed_groups.push_back(group.id);
  }
  merge_code_tables(code_tables_, delta.code_tables);
  feature_level_ = std::max(feature_level_, delta.feature_level);
  if (delta.base_revision <= revision_) revision_ = std::max(revision_, delta.revision);
  return changed_groups;
}

MapDelta ClusterMap::get_delta(Revision base_revision) const {
  return {base_revision,
          revision_,
          select_newer(servers_, base_revision),
          select_newer(groups_, base_revision),
          feature_level_,
          select_newer(code_tables_, base_revision)};
}

RouteDelta ClusterMap::get_routes(Revision base_revision) const {
  RouteDelta delta{revision_, select_newer(servers_, base_revision)};
  delta.code_tables = select_newer(code_tables_, base_revision);
  for (const GroupEntry& group : groups_) {
    if (group.revision <= base_revision) continue;
    GroupRoute route{group.id, group.revision, group.write_epoch, group.is_lost};
    for (const Member& member : group.members) route.servers.push_back(member.server);
    route.failover_epoch = group.failover_epoch;
    route.has_holders = !group.holders.empty();
    delta.groups.push_back(std::move(route));
  }
  return delta;
}

RouteDelta ClusterMap::get_routes_or_sources(uint64_t seed) const {
  RouteDelta delta;
  for (uint64_t index = 0; index < kSourceCount && groups_.size() > kMaxSmallMapGroups; ++index) {
    const std::vector<Member>& members = groups_[mix_bits(seed + index) % groups_.size()].members;
    if (!members.empty() && members.front().server < servers_.size())
      delta.servers.push_back(servers_[members.front().server]);
  }
  return delta.servers.empty() ? get_routes(0) : delta;
}

}  // namespace ldfs
