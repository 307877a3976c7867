#pragma once

#include <deque>

#include "storage/group_store.h"

namespace ldfs::storage {

// Removes deleted inodes from the indexes of all groups, in slices of bounded time.
class InodeDeleter {
 public:
  InodeDeleter(StoreContext& context, GroupMap& groups) : context_(context), groups_(groups) {}

  // Marks `inodes` as deleted, and runs the first slice unless an earlier deletion is in progress.
  void delete_inodes(const InodeSet& inodes);
  bool is_active() const { return !queue_.empty(); }
  // Waits until the deletions requested so far have reached the indexes.
  Task<> wait_for_deletions();

 private:
  void run_slice();

  StoreContext& context_;
  GroupMap& groups_;
  std::deque<Interval<InodeId>> queue_;
  // The groups below this one no longer have the first interval of `queue_`.
  GroupId next_group_ = 0;
  uint64_t finished_count_ = 0;
  Condition progress_{context_.clock};
  Timer timer_{context_.clock};
};

}  // namespace ldfs::storage
