#pragma once

#include <memory>

#include "common/interval_set.h"
#include "protocol/lease_messages.h"
#include "protocol/recovery_messages.h"
#include "runtime/key_value_store.h"
#include "transport/connection.h"

namespace ldfs {

struct NamespaceHooks {
  // The group count for new files. While it is 0, no file is created.
  absl::AnyInvocable<uint32_t()> get_group_count;
  // Called once for each committed transaction that unlinked or replaced regular files.
  absl::AnyInvocable<void(std::vector<UnlinkedFile> files)> on_files_unlinked;
  // Waits until the servers have the committed changes, or fails with kUnknown. It may be null.
  absl::AnyInvocable<Task<Status>(FlushLevel)> flush_changes;
  // Fails with kDeferred while too few servers run for a replicated flush. It may be null.
  absl::AnyInvocable<Status()> check_replication;
};

struct NamespaceOptions {
  // The results of an idle session are removed after one to two times this duration.
  Duration session_retention = 10min;
  size_t max_cached_keys = 65536;
};

// Serves protocol/namespace_messages.h. Every manager runs one, and answers lookups from the store.
// Only the leader executes changes. Two leaders at once cost time, but break no rule.
class NamespaceService {
 public:
  NamespaceService(Runtime runtime, KeyValueStore& store, const ClusterKey& cluster_key,
                   NamespaceHooks hooks, const NamespaceOptions& options = {});
  NamespaceService(const NamespaceService&) = delete;
  NamespaceService& operator=(const NamespaceService&) = delete;
  ~NamespaceService();

  // Call one of these after each round of the election. `address` is empty if no leader is known.
  void take_lead();
  void follow_leader(const std::string& address);

  // Takes every frame whose type is MessageType::kLookup or higher, and replies to it.
  void handle_frame(const std::shared_ptr<Connection>& connection, const Frame& frame);

  // Returns a number above the inode of every file that was created before this call, and below
  // that of every file that is created after it returns.
  Task<StatusOr<InodeId>> allocate_inode_boundary();

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ldfs
