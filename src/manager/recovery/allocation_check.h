#pragma once

#include "manager/server_monitor.h"

namespace ldfs {

// Records a rollback, and fails, if a server knows an inode that `store` has yet to allocate. This
// finds a backup of etcd that is too recent for the map revision to tell.
Task<Status> verify_inode_allocation(Clock& clock, KeyValueStore& store, PlacementStore& placement,
                                     ServerMonitor& monitor);

}  // namespace ldfs
