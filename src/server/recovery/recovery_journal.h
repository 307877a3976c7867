#pragma once

#include "protocol/recovery_state.h"
#include "runtime/disk.h"
#include "runtime/semaphore.h"

namespace ldfs {

// A shard's RecoveryState, in memory and in one append-only file. Failed writes are retried.
class RecoveryJournal {
 public:
  RecoveryJournal(Clock& clock, Disk& disk) : clock_(clock), disk_(disk), write_finished_(clock) {}

  // Skips damaged frames: the other servers have their contents too.
  Task<Status> load_file();
  const RecoveryState& get_state() const { return state_; }
  // Takes effect in memory at once, and starts a write. Returns the part of `record` that was new.
  RecoveryRecord add_record(RecoveryRecord record);
  // Waits until all earlier records are durable, or a write has failed.
  Task<Status> sync();
  // Reads the file, and rewrites it from memory if it is damaged. Returns the damaged size.
  Task<StatusOr<uint64_t>> verify_file();
  const InodeSet& get_unsynced_deletions() const { return unsynced_deletions_; }

 private:
  Task<> write_records();
  Task<Status> append_record(RecoveryRecord record);
  Task<Status> compact_file();

  Clock& clock_;
  Disk& disk_;
  RecoveryState state_;
  RecoveryState unwritten_;
  InodeSet unsynced_deletions_;  // Of `unwritten_` and of the write in flight.
  std::shared_ptr<File> file_;
  uint64_t end_offset_ = 0;
  uint64_t allocated_bytes_ = 0;
  uint64_t compacted_bytes_ = 0;
  bool is_name_durable_ = false;
  uint64_t finished_write_count_ = 0;
  Status write_status_;
  Condition write_finished_;
  Semaphore file_mutex_{clock_, 1};
  TaskGroup writer_;
};

}  // namespace ldfs
