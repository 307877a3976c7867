#pragma once

#include <memory>

#include "common/interval_set.h"
#include "namespace/encoding_hooks.h"
#include "namespace/namespace_store.h"
#include "protocol/lease_messages.h"
#include "protocol/recovery_messages.h"
#include "transport/reply_channel.h"

namespace ldfs {

// The unlink of a regular file's last name. A recovery repeats it if the servers have the deletion
// of `inode`, and a journal in which its path already leads to `inode`.
struct FileRemoval {
  InodeId inode = 0;           // 0 for any other change.
  Revision path_revision = 0;  // Of the newest name in the path.
};

struct NamespaceHooks {
  // The group count for new files. While it is 0, no file is created.
  absl::AnyInvocable<uint32_t()> get_group_count;
  // Called once for each committed transaction that unlinked or replaced regular files.
  absl::AnyInvocable<void(std::vector<UnlinkedFile> files)> on_files_unlinked;
  // Waits until the servers have the committed changes, or fails with kUnknown. It may be null.
  // They need not have a FileRemoval that a recovery repeats.
  absl::AnyInvocable<Task<Status>(FlushLevel, FileRemoval)> flush_changes;
  // Runs in each operation that will flush. Fails with kDeferred while too few servers run for
  // that. It may be null.
  absl::AnyInvocable<Status(FlushLevel)> prepare_flush;
  // Fails with ENOSPC while the servers lack the space for changes.
  absl::AnyInvocable<Status()> check_journal_space = [] { return OkStatus(); };
  // Whether the servers are known to have the change that created the inode.
  std::function<bool(InodeId)> is_creation_stored = [](InodeId /*inode*/) { return true; };
  // Creates fail with ENOSPC once the namespace has this size.
  absl::AnyInvocable<uint64_t()> get_max_bytes = [] { return UINT64_MAX; };
  // Serves a SyncUsageRequest on the leader. It may be null.
  absl::AnyInvocable<Future<bool>()> sync_usage;
  EncodingHooks encodings;
  // Changes whenever another manager may have executed requests.
  absl::AnyInvocable<uint64_t()> get_generation_number = [] { return 0; };
};

struct NamespaceOptions {
  // The results of an idle session are removed after one to two times this duration.
  Duration session_retention = 10min;
};

// Serves protocol/namespace_messages.h. Every manager runs one. The leader executes the requests,
// and the others forward them to it. Two leaders at once cost time, but break no rule.
class NamespaceService {
 public:
  NamespaceService(Runtime runtime, NamespaceStore& store, const ClusterKey& cluster_key,
                   NamespaceHooks hooks, const NamespaceOptions& options = {});
  NamespaceService(const NamespaceService&) = delete;
  NamespaceService& operator=(const NamespaceService&) = delete;
  ~NamespaceService();

  // Call one of these after each round of the election. `address` is empty if no leader is known.
  void take_lead();
  void follow_leader(const std::string& address);

  // Takes every frame whose type is MessageType::kLookup or higher, and replies to it.
  void handle_frame(const std::shared_ptr<ReplyChannel>& connection, const Frame& frame);

  // For the opens that raise_revisions() has written to `view`. After an error, the caller discards
  // those writes.
  Status admit_opens(const NamespaceView& view);

  // Returns a number above the inode of every file that was created before this call, and below
  // that of every file that is created after it returns.
  Task<StatusOr<InodeId>> allocate_inode_boundary();

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace ldfs
