// Protection against a backup of etcd that is too recent for the map revision to tell.
#pragma once

#include <set>

#include "manager/server_monitor.h"
#include "namespace/transaction_batcher.h"

namespace ldfs {

// Records a rollback, and fails, if a server knows an inode that `store` has not allocated.
// Returns the servers that are not removed and did not answer.
Task<StatusOr<std::set<ServerId>>> verify_inode_allocation(Clock& clock, KeyValueStore& store,
                                                           PlacementStore& placement,
                                                           ServerMonitor& monitor);

class AllocationGuard {
 public:
  AllocationGuard(Runtime runtime, KeyValueStore& store, PlacementStore& placement,
                  ServerMonitor& monitor);

  // It must succeed before the manager serves. Skips the inode numbers that may have been allocated
  // after a backup, and verifies the allocation with each server, now or when it first answers.
  Task<Status> start();

 private:
  Task<> verify_late_servers(std::set<ServerId> servers);

  Runtime runtime_;
  KeyValueStore& store_;
  PlacementStore& placement_;
  ServerMonitor& monitor_;
  TransactionBatcher batcher_;
  bool is_started_ = false;
  TaskGroup tasks_;
};

}  // namespace ldfs
