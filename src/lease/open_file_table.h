#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <set>
#include <vector>

#include "common/types.h"

namespace ldfs {

// Counts the leases that have each file open, and selects the unlinked files that none has.
class OpenFileTable {
 public:
  explicit OpenFileTable(TimePoint now) : history_start_(now) {}

  // Returns false, and adds nothing, if the file is being deleted or was deleted since
  // get_history_start().
  [[nodiscard]] bool add_holder(InodeId inode);
  void remove_holder(InodeId inode);
  void mark_unlinked(InodeId inode);

  bool has_deletable_files() const { return !deletable_inodes_.empty(); }
  // The caller must delete the returned files, and then call finish_deletion().
  std::vector<InodeId> start_deletion(size_t max_count);
  // Undoes start_deletion() and mark_unlinked() for `inode`.
  void cancel_deletion(InodeId inode) { deleted_inodes_.erase(inode); }
  void finish_deletion(std::vector<InodeId> inodes, TimePoint now);
  TimePoint get_history_start() const { return history_start_; }

 private:
  struct OpenFile {
    size_t holder_count = 0;
    bool is_unlinked = false;
  };
  struct Deletion {
    TimePoint finish_time;
    std::vector<InodeId> inodes;
  };

  absl::flat_hash_map<InodeId, OpenFile> open_files_;
  std::set<InodeId> deletable_inodes_;
  absl::flat_hash_set<InodeId> deleted_inodes_;
  std::deque<Deletion> deletions_;
  TimePoint history_start_;
};

}  // namespace ldfs
