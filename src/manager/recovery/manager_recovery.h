#pragma once

#include "manager/recovery/recovery_collector.h"
#include "runtime/key_value_store.h"

namespace ldfs {

struct RecoveredState {
  std::vector<Transaction::Put> contents;  // Of the store.
  Revision map_revision = 0;
  size_t server_count = 0;  // Of those that answered.
  Ballot ballot = 0;
  InodeId boundary_inode = 0;  // New inodes are higher.
  bool has_names = false;      // Whether the servers know a namespace.
};

// Rebuilds the contents of the managers' store from the servers. All managers must be stopped. The
// first leader then loads the namespace, and calls repair_namespace().
Task<StatusOr<RecoveredState>> recover_manager_state(Runtime runtime, RecoveryOptions options);

}  // namespace ldfs
