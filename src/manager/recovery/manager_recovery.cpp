#include "manager/recovery/manager_recovery.h"

#include "manager/recovery/placement_rebuilder.h"

namespace ldfs {

Task<StatusOr<RecoveredState>> recover_manager_state(Runtime runtime, RecoveryOptions options) {
  RecoveryCollector collector(runtime, options);
  StatusOr<CollectedState> collected = co_await collector.collect_state();
  LDFS_CO_RETURN_IF_ERROR(collected.status());
  std::optional<CopiedValues> values;
  if (collected->image) values = std::move(collected->image->values);
  StatusOr<RebuiltNamespace> names = rebuild_namespace(
      std::move(values), collected->journals, runtime.clock.get_wall_time().time_since_epoch());
  LDFS_CO_RETURN_IF_ERROR(names.status());
  const InodeId boundary = names->boundary_inode;
  const StatusOr<PlacementState> placement = rebuild_placement(*collected, boundary);
  LDFS_CO_RETURN_IF_ERROR(placement.status());

  // A further recovery then continues above these inode numbers and this revision.
  RecoveryRecord record{.deleted_inodes = {{boundary, boundary + 1}}};
  for (const ServerEntry& server : placement->map.get_servers()) {
    record.servers.push_back(convert_to_stored(server));
  }
  LDFS_CO_RETURN_IF_ERROR(co_await collector.store_record(std::move(record)));

  std::ranges::move(encode_placement(*placement, options.cluster_key.cluster_id),
                    std::back_inserter(names->contents));
  RecoveredState state{*std::move(names), placement->map.get_revision(), collected->disks.size()};
  if (collected->image) state.copy_time = collected->image->commit.time;
  co_return state;
}

}  // namespace ldfs
