#pragma once

#include "manager/placement_store.h"
#include "manager/recovery/recovery_collector.h"

namespace ldfs {

// Returns the disk of the last registration of server `id`, or 0 if it is unknown.
DiskId find_registered_disk_id(const CollectedState& collected, ServerId id);

// Returns a state that is newer than any that a server has seen. Each group is in a read-only epoch
// that no process serves, so the next leader seals it by the usual rules. A group of which nothing
// is known gives EIO for the inodes below `boundary_inode`.
StatusOr<PlacementState> rebuild_placement(const CollectedState& collected, InodeId boundary_inode);

}  // namespace ldfs
