#include "manager/recovery/manager_recovery.h"

#include "manager/recovery/placement_rebuilder.h"

namespace ldfs {
namespace {

// Exceeds the ballots that only absent servers can have accepted.
constexpr Ballot kBallotMargin = Ballot{1024} << 32U;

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
  std::optional<CopiedValues> values;
  if (collected->image) values = std::move(collected->image->values);
  StatusOr<RebuiltNamespace> names = rebuild_namespace(
      std::move(values), collected->journals, runtime.clock.get_wall_time().time_since_epoch());
  LDFS_CO_RETURN_IF_ERROR(names.status());
  const InodeId boundary = names->boundary_inode;
  StatusOr<PlacementState> placement = rebuild_placement(*collected, boundary);
  LDFS_CO_RETURN_IF_ERROR(placement.status());
  const ManagerHistory history =
      append_recovery(collected->history, placement->map.get_revision(), runtime.random);
  placement->lineage = {placement->map.get_revision(), RunPhase::kProposed, history};

  // A further recovery then continues above these inode numbers and this revision.
  RecoveryRecord record{.deleted_inodes = {{boundary, boundary + 1}}};
  for (const auto& [entry, mode] : placement->servers) {
    // A further recovery would wait for a removed server whose entry is newer than the copy.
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

  std::ranges::move(encode_placement(*placement, options.cluster_key.cluster_id),
                    std::back_inserter(names->contents));
  RecoveredState state{*std::move(names), placement->map.get_revision(), collected->disks.size(),
                       history.ballot};
  if (collected->image) state.copy_time = collected->image->commit.time;
  co_return state;
}

}  // namespace ldfs
