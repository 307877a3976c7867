#pragma once

#include <memory>

#include "protocol/recovery_format.h"
#include "runtime/disk.h"
#include "runtime/semaphore.h"

namespace ldfs {

// The newest ManagerRecord that a shard has received. The file is preallocated, and has two slots.
class ManagerRecordFile {
 public:
  ManagerRecordFile(Clock& clock, Disk& disk) : disk_(disk), mutex_(clock, 1) {}

  Task<Status> load_file();
  // Its `store_revision` is 0 if there is none.
  const ManagerRecord& get_record() const { return record_; }

  // Ignores an older record. On a file system that has been full since a release without this file,
  // it keeps the record only in memory, because removals depend on its success.
  Task<Status> store_record(ManagerRecord record);
  // Reads the file, and rewrites it from memory if it is damaged. Returns the damaged size.
  Task<StatusOr<uint64_t>> verify_file();

 private:
  Task<Status> allocate_file();
  Task<Status> write_slots();

  Disk& disk_;
  Semaphore mutex_;
  std::shared_ptr<File> file_;  // Null until it is allocated.
  ManagerRecord record_;
  Revision durable_revision_ = 0;
  uint64_t next_slot_index_ = 0;
};

}  // namespace ldfs
