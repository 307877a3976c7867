// The etcd value that names the files of the namespace; see docs/internals/managers.md.
// The servers store it too, for `ldfs manager recover`. Changing one of these structs needs a new
// version of that value.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "protocol/manager_history.h"
#include "protocol/namespace_position.h"
#include "runtime/key_value_store.h"

namespace ldfs {

inline constexpr std::string_view kNamespaceRootKey = "journal/root";

// A second copy of a system file, under the next number, in a group with a further failure domain.
// With it, the namespace survives the loss of all managers and of `replicas` servers.
struct SystemFileMirror {
  GroupId group = 0;
  Epoch first_epoch = 0;
  bool is_partial = false;  // It has only a prefix, because it was slow or has failed.
};

inline constexpr uint32_t kNumbersPerSystemFile = 2;

// A sequence of bytes that one leader writes once, in order, to one group.
struct SystemFile {
  uint32_t number = 0;
  GroupId group = 0;
  Epoch first_epoch = 0;  // Of the group. If that changes, the file is lost.
  std::optional<SystemFileMirror> mirror;
};

struct SnapshotFile {
  SystemFile file;
  uint64_t size = 0;
  uint64_t journal_offset = 0;  // It has the changes of all frames below this offset.
  Ballot ballot = 0;            // With which the managers served.
};

struct JournalFile {
  SystemFile file;
  uint64_t start_offset = 0;  // Of its first frame.
};

struct NamespaceRoot {
  NamespaceGeneration generation;  // The last one that added a file.
  uint32_t next_file_number = 0;
  std::optional<SnapshotFile> snapshot;
  // The oldest is first. Where files overlap, the newer one is valid.
  std::vector<JournalFile> journal_files;
};

// Returns whether `ldfs manager recover` has run since the snapshot was written. Only then may a
// leader start from a namespace that it knows to be incomplete.
bool is_recovery_pending(const NamespaceRoot& root, const ManagerHistory& history);

// One generation's access to the root. Calls fail with ESTALE once a later generation has started.
class RootStore {
 public:
  explicit RootStore(KeyValueStore& store) : store_(store) {}

  // Ends the previous generation, and loads the root.
  Task<Status> start_generation(Ballot ballot);
  Task<Status> confirm_generation();
  NamespaceGeneration get_generation() const { return generation_; }

  // Without a root, no frame has ever been committed.
  bool has_root() const { return root_revision_ != 0; }
  const NamespaceRoot& get_root() const { return root_; }
  // Applies `change` to the stored root. It may run more than once, also on its own result. After
  // an error, it may still take effect until another call succeeds.
  Task<Status> update_root(absl::FunctionRef<void(NamespaceRoot&)> change);

 private:
  Status adopt_root(const std::vector<KeyValue>& pairs);

  KeyValueStore& store_;
  NamespaceGeneration generation_;
  NamespaceRoot root_;
  Revision root_revision_ = 0;
};

}  // namespace ldfs
