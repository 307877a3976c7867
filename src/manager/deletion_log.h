// The stored set of deleted inodes, one key for each interval. Inodes are never reused, so there is
// at most one interval for each gap between live inodes.
#pragma once

#include <absl/functional/function_ref.h>

#include "common/interval_set.h"
#include "runtime/key_value_store.h"

namespace ldfs {

// Returns the keys of a store that holds `inodes`.
std::vector<Transaction::Put> encode_deleted_inodes(const InodeSet& inodes);

// Calls must not overlap.
class DeletionLog {
 public:
  explicit DeletionLog(KeyValueStore& store) : store_(store) {}

  // Every deletion that this object has read.
  const InodeSet& get_inodes() const { return inodes_; }
  // Returns the inodes that were added to get_inodes() since the last call.
  InodeSet take_new_inodes() { return std::exchange(new_inodes_, {}); }
  const InodeSet& get_new_inodes() const { return new_inodes_; }

  // Reads every deletion that was committed before the call.
  Task<Status> read_deletions();
  // Replaces deletion records that read_deletions() found with intervals, in one transaction.
  Task<Status> fold_records();
  // Stores `inodes` as deleted. Fails with ESTALE if another manager changes the set meanwhile.
  Task<Status> add_intervals(InodeSet inodes);
  bool has_records() const { return !records_.empty(); }

 private:
  Task<Status> visit_keys(std::string_view prefix,
                          absl::FunctionRef<Status(const KeyValue&)> visit);
  Task<Status> read_intervals();
  Task<Status> commit_intervals(const InodeSet& added, std::vector<std::string> removed_records);
  void add_inodes(const InodeSet& inodes);

  KeyValueStore& store_;
  InodeSet inodes_;
  InodeSet new_inodes_;
  std::vector<InodeId> records_;
  // The stored intervals, provided that the guard key still has `guard_revision_`.
  InodeSet stored_;
  Revision guard_revision_ = 0;
};

}  // namespace ldfs
