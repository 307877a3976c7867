#pragma once

#include "manager/deletion_distributor.h"
#include "manager/journal/namespace_leader.h"

namespace ldfs {

// Moves the namespace's deletion records into the set of deleted inodes, which placement needs even
// while the namespace is unavailable. It exists while its manager leads.
class DeletionMover {
 public:
  DeletionMover(Clock& clock, NamespaceLeader& names, DeletionDistributor& deletions);

  // Looks for records now, ahead of the next interval.
  void schedule_move();

 private:
  Task<> run();
  // Returns whether it found a full page.
  Task<StatusOr<bool>> move_records();
  Task<> remove_delivered_records();

  NamespaceLeader& names_;
  DeletionDistributor& deletions_;
  InodeId last_inode_ = 0;  // The next page starts after it.
  InodeSet moved_inodes_;   // They are in the set, and still have their records.
  bool is_move_due_ = false;
  Condition move_due_;
  TaskGroup task_;
};

}  // namespace ldfs
