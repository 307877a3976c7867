#pragma once

#include "manager/recovery/namespace_rebuilder.h"
#include "manager/recovery/recovery_collector.h"

namespace ldfs {

struct RecoveredState {
  RebuiltNamespace names;  // Its `contents` are those of the whole store.
  Revision map_revision = 0;
  size_t server_count = 0;  // Of those that answered.
  Ballot ballot = 0;
  std::optional<Duration> copy_time;  // Of the copy's last update, since the Unix epoch.
};

// Rebuilds the contents of the managers' store from the servers. All managers must be stopped.
Task<StatusOr<RecoveredState>> recover_manager_state(Runtime runtime, RecoveryOptions options);

}  // namespace ldfs
