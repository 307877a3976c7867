#include "manager/recovery/placement_rebuilder.h"

#include "common/codec.h"
#include "common/probe.h"
#include "manager/placement_format.h"
#include "replication/epoch_history.h"

namespace ldfs {
namespace {

// These exceed the revisions and epochs that only an absent server can have seen.
constexpr Revision kRevisionMargin = 65536;
constexpr Epoch kEpochMargin = 1024;

struct GroupCopy {
  Member member;  // With a boot id that no process has.
  const GroupContents* contents = nullptr;
};

Epoch find_last_epoch(std::span<const GroupCopy> copies) {
  Epoch epoch = 0;
  for (const auto& [member, contents] : copies) {
    for (const auto& [begin, end] : contents->coverage.intervals)
      epoch = std::max(epoch, end.epoch);
    for (const Version& version : contents->pending_versions)
      epoch = std::max(epoch, version.epoch);
  }
  return epoch;
}

// Returns an index up to which the members of `epoch` have every acknowledged record. Returns
// nothing if one of them has closed the epoch, since its coverage then hides the end.
std::optional<uint64_t> derive_end_index(std::span<const GroupCopy> copies, Epoch epoch) {
  Version next{epoch, 1};
  std::set<Version> pending_versions;
  for (const auto& [member, contents] : copies) {
    if (contents->coverage.contains({{epoch, 0}, {epoch + 1, 0}})) return std::nullopt;
    for (const auto& [begin, end] : contents->coverage.intervals) {
      if (end.epoch == epoch) next = std::max(next, end);
    }
    pending_versions.insert(contents->pending_versions.begin(), contents->pending_versions.end());
  }
  while (pending_versions.contains(next)) ++next.index;
  return next.index - 1;
}

// A server acts on an entry before its journal has it. If all servers lose power in that moment,
// only their stores show the new epoch.
void add_unrecorded_epochs(GroupEntry& group, std::span<const GroupCopy> copies) {
  const Epoch last_epoch = find_last_epoch(copies);
  if (last_epoch <= group.write_epoch) return;
  hit_probe<"manager.epoch_derived_from_stores">();
  for (Epoch epoch = std::max(group.write_epoch, 1U); epoch < last_epoch; ++epoch) {
    if (const std::optional<uint64_t> end_index = derive_end_index(copies, epoch)) {
      group.epoch_ends.push_back({epoch, *end_index});
    } else {
      group.epoch_ends.clear();  // The other servers backfill these epochs.
    }
  }
  // A server that was no member is like a member with an old disk, which sealing allows for.
  group.holders = list_copy_servers(group);
  group.members.clear();
  for (const auto& [member, contents] : copies) {
    group.members.push_back(member);
    std::erase(group.holders, member.server);
  }
  group.write_members = group.members;
  group.write_epoch = group.epoch = last_epoch;
}

void start_unserved_epoch(GroupEntry& group, const std::set<ServerId>& present_servers) {
  if (group.is_writable()) {
    Member member = *std::ranges::max_element(group.members, {}, [&](const Member& candidate) {
      return present_servers.contains(candidate.server);
    });
    member.boot_id = 0;
    group.members = {member};
  }
  // The journals omit this list, which only a second read-only epoch can have.
  if (group.epoch > group.write_epoch + 1) group.unsealed_primaries = group.write_members;
  group.epoch += kEpochMargin;
}

// Returns the first version of `group` with data that `server` may lack.
Version find_first_gap(const GroupEntry& group, std::span<const GroupCopy> copies,
                       ServerId server) {
  VersionSet missing;
  missing.insert({{group.first_epoch, 0}, {group.write_epoch, 0}});
  missing = missing.subtract(get_empty_versions(group));
  for (const auto& [member, contents] : copies) {
    if (member.server == server) missing = missing.subtract(contents->coverage);
  }
  return missing.empty() ? Version{group.write_epoch, 0} : missing.intervals.front().begin;
}

// The leader balances this table, with the least movement, because its parameters are empty.
TargetTable derive_targets(const std::vector<GroupEntry>& groups,
                           const std::map<GroupId, std::vector<GroupCopy>>& copies,
                           std::set<uint32_t> group_counts) {
  TargetTable table;
  for (const GroupEntry& group : groups) {
    const std::vector<ServerId> candidates = list_copy_servers(group);
    std::vector<ServerId>& servers = table.groups.emplace_back(candidates);
    // After a failover, the members may be empty spares, and the holders have the data.
    std::ranges::sort(servers, std::greater(), [&](ServerId server) {
      return std::pair(find_first_gap(group, copies.at(group.id), server),
                       candidates.end() - std::ranges::find(candidates, server));
    });
    servers.resize(std::max<size_t>(group.write_members.size(), 1));
  }
  if (!groups.empty()) group_counts.insert(groups.size());
  table.group_counts.assign(group_counts.begin(), group_counts.end());
  return table;
}

StatusOr<std::vector<ServerRecord>> rebuild_servers(const CollectedState& collected) {
  std::vector<ServerRecord> servers;
  for (auto [id, server] : collected.journals.servers) {
    if (id != servers.size()) break;
    server.disk_id = find_registered_disk_id(collected, id);
    if (id < collected.record.servers.size()) {
      const StoredServer& recorded = collected.record.servers[id];
      const bool is_replaced = static_cast<ServerMode>(recorded.mode) == ServerMode::kRemoved &&
                               recorded.disk_id != server.disk_id;
      server.mode = is_replaced ? static_cast<uint8_t>(ServerMode::kActive) : recorded.mode;
    }
    ServerRecord& record = servers.emplace_back(convert_from_stored(server));
    const auto disk = collected.disks.find(server.name);
    if (disk == collected.disks.end() || !disk->second.is_complete()) continue;
    record.location = disk->second.location;
    if (std::exchange(record.entry.disk_id, disk->second.disk_id) != record.entry.disk_id &&
        record.mode == ServerMode::kRemoved) {
      record.mode = ServerMode::kActive;
    }
  }
  if (!servers.empty() && servers.size() == collected.journals.servers.size()) return servers;
  return make_error(ENODATA, "no recovery journal has the entry of server id {}", servers.size());
}

// A table may lack the last moves. Its owners then copy the cells back, or decode them.
Status add_code_tables(const ManagerRecord& record, MapDelta& map) {
  for (const auto& [key, value] : record.keys) {
    if (!key.starts_with(kCodeTableDirectory)) continue;
    const StatusOr<StoredCodeTable> table = decode<StoredCodeTable>(value);
    LDFS_RETURN_IF_ERROR(table.status());
    map.code_tables.emplace_back(convert_from_stored(*table)).revision = map.revision;
    for (const ServerId server : table->servers) {
      if (server < map.servers.size()) continue;
      return make_error(ENODATA, "no recovery journal has the entry of server id {}", server);
    }
  }
  return OkStatus();
}

StatusOr<ReleasedVersions> recover_released_versions(const ManagerRecord& record,
                                                     const MapDelta& map) {
  const auto pair = std::ranges::find(record.keys, kReleasedVersionsKey, &RecordedKey::key);
  if (pair == record.keys.end()) return ReleasedVersions{};
  StatusOr<ReleasedVersions> released = decode<ReleasedVersions>(pair->value);
  LDFS_RETURN_IF_ERROR(released.status());
  released->revision = map.revision;
  released->versions.resize(map.groups.size());
  // A group that no server knows reuses its epochs.
  for (const GroupEntry& group : map.groups) {
    if (group.epoch == 0) released->versions[group.id] = {};
  }
  return released;
}

}  // namespace

DiskId find_registered_disk_id(const CollectedState& collected, ServerId id) {
  const StoredServer& server = collected.journals.servers.at(id);
  if (id < collected.record.servers.size()) {
    const StoredServer& recorded = collected.record.servers[id];
    if (server.disk_id == 0 || recorded.revision >= server.revision) return recorded.disk_id;
  }
  return server.disk_id;
}

StatusOr<PlacementState> rebuild_placement(const CollectedState& collected,
                                           InodeId boundary_inode) {
  auto servers = rebuild_servers(collected);
  LDFS_RETURN_IF_ERROR(servers.status());
  MapDelta map{.revision = collected.map_revision + kRevisionMargin,
               .feature_level = collected.feature_level};
  std::set<ServerId> present_servers;
  std::map<GroupId, std::vector<GroupCopy>> copies;
  for (const auto& [entry, mode, location] : *servers) {
    const auto disk = collected.disks.find(entry.name);
    if (disk == collected.disks.end()) continue;
    present_servers.insert(entry.id);
    for (const GroupContents& contents : disk->second.groups) {
      std::vector<GroupCopy>& group_copies = copies[contents.group];
      // A shard that reconnected has reported twice.
      if (!group_copies.empty() && group_copies.back().member.server == entry.id) {
        group_copies.pop_back();
      }
      group_copies.push_back({{entry.id, 0, entry.disk_id}, &contents});
    }
  }

  std::set<uint32_t> group_counts;
  for (const auto& [inode, file] : collected.journals.files) {
    group_counts.insert(convert_layout(file.layout).group_count);
  }
  for (const auto& [id, group] : collected.journals.groups) {
    map.groups.resize(id);
    map.groups.push_back(convert_from_stored(group));
  }
  map.groups.resize(
      std::max<size_t>({map.groups.size(), copies.empty() ? 0 : copies.rbegin()->first + 1,
                        group_counts.empty() ? 0 : *group_counts.rbegin()}));
  for (GroupId id = 0; GroupEntry & group : map.groups) {
    group.id = id++;
    group.revision = map.revision;
    add_unrecorded_epochs(group, copies[group.id]);
    for (const ServerId server : list_copy_servers(group)) {
      if (server < servers->size()) continue;
      return make_error(ENODATA, "no recovery journal has the entry of server id {}", server);
    }
    if (group.epoch == 0) {
      group.first_inode = boundary_inode;
    } else {
      start_unserved_epoch(group, present_servers);
    }
  }
  for (ServerRecord& server : *servers) {
    server.entry.revision = map.revision;
    map.servers.push_back(server.entry);
  }
  LDFS_RETURN_IF_ERROR(add_code_tables(collected.record, map));
  StatusOr<ReleasedVersions> released = recover_released_versions(collected.record, map);
  LDFS_RETURN_IF_ERROR(released.status());
  PlacementState state{.servers = *std::move(servers),
                       .targets = derive_targets(map.groups, copies, std::move(group_counts)),
                       .released = *std::move(released)};
  state.targets.revision = map.revision;
  state.map.apply_delta(map);
  return state;
}

}  // namespace ldfs
