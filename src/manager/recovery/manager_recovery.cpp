#include "manager/recovery/manager_recovery.h"

#include "common/system_inode.h"
#include "lease/lease_store.h"
#include "manager/deletion_log.h"
#include "manager/recovery/namespace_repair.h"
#include "manager/recovery/placement_rebuilder.h"
#include "namespace/legacy/legacy_format.h"
#include "protocol/namespace_messages.h"

namespace ldfs {
namespace {

// Exceeds the ballots that only absent servers can have accepted.
constexpr Ballot kBallotMargin = Ballot{1024} << 32U;

// Exceeds the inode numbers that the managers can have allocated without a trace on any server.

// What the record and a copy of an earlier release contribute to the store.
struct RecoveredKeys {
  std::vector<Transaction::Put> contents;
  std::set<uint64_t> revoked_credential_ids;
  LongestLease longest_lease;
  InodeId next_inode = kRootInode + 1;

  Status add_key(const std::string& key, std::string value) {
    if (key == kRevokedCredentialsKey) {
      const auto ids = decode_stored_value<std::vector<uint64_t>>(key, value);
      if (ids.ok()) revoked_credential_ids.insert(ids->begin(), ids->end());
      return ids.status();
    }
    if (key == kLongestLeaseKey) {
      const auto lease = decode_stored_value<LongestLease>(key, value);
      if (lease.ok()) longest_lease = *lease;
      return lease.status();
    }
    // These are part of the placement.
    if (key.starts_with(kCodeTableDirectory) || key == kReleasedVersionsKey) return OkStatus();
    if (key == legacy::kInodeCounterKey) {
      const StatusOr<InodeId> counter = decode_stored_value<InodeId>(key, value);
      LDFS_RETURN_IF_ERROR(counter.status());
      next_inode = *counter;
    }
    if (!key.starts_with(legacy::kSessionKeyPrefix)) contents.push_back({key, std::move(value)});
    return OkStatus();
  }
};

// Frees each value of the copy as it is converted, which halves the peak memory.
StatusOr<RecoveredKeys> recover_keys(CollectedState& collected) {
  RecoveredKeys keys{.revoked_credential_ids = collected.journals.revoked_credential_ids};
  while (collected.image && !collected.image->values.empty()) {
    CopiedValues& values = collected.image->values;
    auto node = values.extract(values.begin());
    if (auto& value = node.mapped().value) {
      LDFS_RETURN_IF_ERROR(keys.add_key(node.key(), *std::move(value)));
    }
  }
  for (const auto& [key, value] : collected.record.keys) {
    LDFS_RETURN_IF_ERROR(keys.add_key(key, value));
  }
  const std::vector ids(keys.revoked_credential_ids.begin(), keys.revoked_credential_ids.end());
  keys.contents.push_back({std::string(kRevokedCredentialsKey), encode_stored_value(ids)});
  keys.contents.push_back({std::string(kLongestLeaseKey), encode_stored_value(keys.longest_lease)});
  keys.contents.push_back(make_placeholder_lease(keys.longest_lease.duration));
  return keys;
}

// Returns a number above every inode that the lost managers can have allocated.
InodeId choose_boundary_inode(const RecoveryState& journals, InodeId next_inode) {
  const InodeSet deleted = journals.deleted_inodes.intersect(InodeSet{{{0, kFirstSystemInode}}});
  if (!deleted.empty()) next_inode = std::max(next_inode, deleted.intervals.back().end);
  if (!journals.files.empty()) next_inode = std::max(next_inode, journals.files.rbegin()->first);
  return next_inode + kRecoveryInodeMargin;
}

// The previous run ends right below the recovered revisions, so it contains the absent servers.
ManagerHistory append_recovery(ManagerHistory history, Revision map_revision, Random& random) {
  history.runs.back().end = {map_revision - 1, (map_revision << 32U) - 1};
  history.start_run(make_next_ballot(history.ballot + kBallotMargin, random.generate_uint64()));
  history.runs.back().is_recovery = true;
  return history;
}

}  // namespace

Task<StatusOr<RecoveredState>> recover_manager_state(Runtime runtime, RecoveryOptions options) {
  RecoveryCollector collector(runtime, options);
  StatusOr<CollectedState> collected = co_await collector.collect_state();
  LDFS_CO_RETURN_IF_ERROR(collected.status());
  LDFS_CO_RETURN_IF_ERROR(check_feature_level(runtime.release, collected->feature_level));
  StatusOr<RecoveredKeys> keys = recover_keys(*collected);
  LDFS_CO_RETURN_IF_ERROR(keys.status());
  const InodeId boundary = choose_boundary_inode(collected->journals, keys->next_inode);
  StatusOr<PlacementState> placement = rebuild_placement(*collected, boundary);
  LDFS_CO_RETURN_IF_ERROR(placement.status());
  const ManagerHistory history =
      append_recovery(collected->history, placement->map.get_revision(), runtime.random);
  placement->lineage = {placement->map.get_revision(), RunPhase::kProposed, history};

  // A further recovery then continues above these inode numbers and this revision.
  RecoveryRecord record{.deleted_inodes = {{boundary, boundary + 1}}};
  for (const auto& [entry, mode, location] : placement->servers) {
    // A further recovery would wait for a removed server whose entry is newer than the record.
    if (mode == ServerMode::kRemoved) continue;
    StoredServer& server = record.servers.emplace_back(convert_to_stored(entry));
    // Another disk counts as registered only once the managers run, and their map replaces this.
    const DiskId registered_disk_id = find_registered_disk_id(*collected, entry.id);
    if (registered_disk_id != 0 && registered_disk_id != entry.disk_id) {
      server.disk_id = registered_disk_id;
      --server.revision;
    }
  }
  LDFS_CO_RETURN_IF_ERROR(co_await collector.store_record(history, std::move(record)));

  RecoveredState state{std::move(keys->contents),
                       placement->map.get_revision(),
                       collected->disks.size(),
                       history.ballot,
                       boundary,
                       collected->image || !collected->record.keys.empty()};
  const auto output = std::back_inserter(state.contents);
  std::ranges::move(encode_placement(*placement, options.cluster_key.cluster_id), output);
  collected->journals.deleted_inodes.insert({boundary, boundary + 1});
  std::ranges::move(encode_deleted_inodes(collected->journals.deleted_inodes), output);
  std::vector<ServerId> omitted_servers;
  for (const auto& [entry, mode, location] : placement->servers) {
    if (!collected->disks.contains(entry.name)) omitted_servers.push_back(entry.id);
  }
  std::ranges::move(
      encode_namespace_repair(collected->journals, boundary, std::move(omitted_servers)), output);
  co_return state;
}

}  // namespace ldfs
