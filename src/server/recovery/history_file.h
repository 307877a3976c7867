#pragma once

#include <functional>

#include "protocol/manager_history.h"
#include "runtime/disk.h"
#include "runtime/semaphore.h"

namespace ldfs {

// The ManagerHistory that a shard has accepted, and the last revision of the managers' store
// that it has recorded. The file is preallocated, and has two slots.
class HistoryFile {
 public:
  HistoryFile(Clock& clock, Disk& disk) : disk_(disk), mutex_(clock, 1) {}

  Task<Status> load_file();
  // The durable history.
  const ManagerHistory& get_history() const { return stored_.history; }
  HistoryPosition get_position(Revision map_revision) const;
  // While it is true, the position must not advance, because the next history was checked with it.
  bool is_changing() const { return is_changing_; }

  // See AcceptHistoryRequest. `get_map_revision` returns the shard's highest map revision.
  Task<Status> accept_history(ManagerHistory history, std::function<Revision()> get_map_revision);
  // Takes effect on get_position() at once.
  Task<Status> raise_store_revision(Revision revision);
  // Reads the file, and rewrites it from memory if it is damaged. Returns the damaged size.
  Task<StatusOr<uint64_t>> verify_file();

 private:
  // Both numbers only rise, so the slot with the higher ones is the newer.
  struct Slot {
    ManagerHistory history;
    Revision store_revision = 0;
  };

  Task<Status> allocate_file();
  Task<Status> write_slot(const Slot& slot);
  Task<Status> sync_store_revision();

  Disk& disk_;
  Semaphore mutex_;
  std::shared_ptr<File> file_;  // Null until it is allocated.
  Slot stored_;
  Revision store_revision_ = 0;
  uint64_t next_slot_index_ = 0;
  bool is_changing_ = false;
};

}  // namespace ldfs
