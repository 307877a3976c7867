#pragma once

#include "runtime/semaphore.h"
#include "server/recovery/recovery_journal.h"

namespace ldfs {

// A preallocated file for the deletions that the journal cannot append on a full file system.
// It has two copies of one set, which are overwritten one after the other.
class DeletionReserve {
 public:
  DeletionReserve(Clock& clock, Disk& disk, RecoveryJournal& journal)
      : disk_(disk), journal_(journal), mutex_(clock, 1) {}

  // Adds the stored deletions to the journal.
  Task<Status> load_file();
  // Adds `inodes` to the journal, and returns those of them whose deletion is now durable.
  Task<InodeSet> record_deletions(InodeSet inodes);
  // Reads the file, and rewrites it from memory if it is damaged. Returns the damaged size.
  Task<StatusOr<uint64_t>> verify_file();

 private:
  Task<Status> allocate_file();
  Task<Status> write_copies(InodeSet inodes);

  Disk& disk_;
  RecoveryJournal& journal_;
  Semaphore mutex_;
  std::shared_ptr<File> file_;  // Null until it is allocated.
  InodeSet stored_inodes_;
  // If one copy is torn, it is this one.
  uint64_t next_copy_index_ = 0;
};

}  // namespace ldfs
