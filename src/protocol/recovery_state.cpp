#include "protocol/recovery_state.h"

namespace ldfs {
namespace {

// Returns whether `value` was stored.
template <typename Map, typename Value, typename Age>
bool store_if_newer(Map& map, typename Map::key_type key, const Value& value, Age Value::* age) {
  const auto [position, is_new] = map.try_emplace(key, value);
  if (is_new || position->second.*age >= value.*age) return is_new;
  position->second = value;
  return true;
}

template <typename Map>
std::vector<typename Map::mapped_type> list_values(const Map& map) {
  std::vector<typename Map::mapped_type> values;
  values.reserve(map.size());
  for (const auto& [key, value] : map) values.push_back(value);
  return values;
}

}  // namespace

RecoveryRecord RecoveryState::merge_record(RecoveryRecord record) {
  InodeSet inodes;
  for (const auto& [begin, end] : record.deleted_inodes) inodes.insert({begin, end});
  inodes = inodes.subtract(deleted_inodes);
  deleted_inodes.insert_all(inodes);
  for (const auto& [begin, end] : inodes.intervals) {
    files.erase(files.lower_bound(begin), files.lower_bound(end));
  }
  record.deleted_inodes = convert_to_stored(inodes);

  std::erase_if(record.servers, [&](const StoredServer& server) {
    map_revision = std::max(map_revision, server.revision);
    return !store_if_newer(servers, server.id, server, &StoredServer::revision);
  });
  std::erase_if(record.groups, [&](const StoredGroup& group) {
    map_revision = std::max(map_revision, group.revision);
    return !store_if_newer(groups, group.id, group, &StoredGroup::revision);
  });
  std::erase_if(record.files, [&](const StoredFile& file) {
    return deleted_inodes.contains_value(file.layout.inode) ||
           !store_if_newer(files, file.layout.inode, file, &StoredFile::change_time);
  });
  std::erase_if(record.revoked_credential_ids,
                [&](uint64_t id) { return !revoked_credential_ids.insert(id).second; });
  return record;
}

RecoveryRecord RecoveryState::make_record() const {
  return {list_values(servers), list_values(groups), list_values(files),
          convert_to_stored(deleted_inodes),
          std::vector(revoked_credential_ids.begin(), revoked_credential_ids.end())};
}

std::vector<StoredInodeRange> convert_to_stored(const InodeSet& inodes) {
  std::vector<StoredInodeRange> ranges;
  ranges.reserve(inodes.intervals.size());
  for (const auto& [begin, end] : inodes.intervals) ranges.push_back({begin, end});
  return ranges;
}

}  // namespace ldfs
