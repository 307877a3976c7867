#pragma once

#include "manager/recovery/namespace_copier.h"
#include "transport/leader_channel.h"

namespace ldfs {

// Waits for the servers' copy of the namespace on any manager. A follower asks the leader.
class CopyFlusher {
 public:
  CopyFlusher(Runtime runtime, const ManagerOptions& options)
      : runtime_(runtime), options_(options), leader_(runtime, options.cluster_key) {}

  // Call it after each round of the election, and before the copier is destroyed. `copier` is null
  // unless this manager leads, and `leader_address` is empty unless another does.
  void set_leader(const std::string& leader_address, NamespaceCopier* copier);

  // As NamespaceCopier::flush_changes(). The outcome is kUnknown after `request_timeout`.
  Task<StatusOr<FlushNamespaceCopyReply>> flush_changes(FlushNamespaceCopyRequest request);
  // Fails unless this manager leads.
  Task<StatusOr<FlushNamespaceCopyReply>> handle_request(FlushNamespaceCopyRequest request);

 private:
  Task<StatusOr<FlushNamespaceCopyReply>> flush_with_retries(FlushNamespaceCopyRequest request);

  Runtime runtime_;
  const ManagerOptions& options_;
  NamespaceCopier* copier_ = nullptr;
  LeaderChannel leader_;
  // Each waits inside `copier_`, and ends at its timeout or with the leadership.
  TaskGroup local_flushes_;
};

}  // namespace ldfs
