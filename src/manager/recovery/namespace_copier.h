#pragma once

#include "manager/recovery/namespace_copy.h"
#include "manager/server_monitor.h"
#include "protocol/recovery_messages.h"
#include "runtime/range_cursor.h"

namespace ldfs {

// Keeps a copy of the namespace on a few servers, for as long as its manager leads. It writes a
// whole copy, and then appends the change log to it once in each interval, and on request.
class NamespaceCopier {
 public:
  NamespaceCopier(Clock& clock, const ManagerOptions& options, KeyValueStore& store,
                  PlacementStore& placement, ServerMonitor& monitor);

  // Set if the copy is more than a minute old.
  std::optional<Problem> find_problem() const;
  // Waits until the copy has every change that was committed before the call, or until an update
  // has failed because the servers' file systems are full, which only deletions can mend.
  Task<> flush_changes();

 private:
  Task<> run();
  Task<Status> update_copy();
  std::vector<Member> choose_holders() const;
  Task<Status> write_new_copy(std::vector<Member> holders);
  Task<Status> move_change_log();
  Task<> append_frame(CopyFrame frame);
  Task<> remove_older_copies();
  // These fail with ESTALE, and abandon the copy, if another manager has started one.
  Task<StatusOr<TransactionResult>> read_page(RangeCursor& cursor);
  Task<StatusOr<TransactionResult>> execute_guarded(Transaction transaction);

  Clock& clock_;
  const ManagerOptions& options_;
  KeyValueStore& store_;
  PlacementStore& placement_;
  ServerMonitor& monitor_;

  NamespaceCopyId id_;           // Its `store_revision` is that of the guard key.
  std::vector<Member> holders_;  // The processes that have all of the copy.
  uint64_t size_ = 0;
  uint64_t initial_size_ = 0;  // 0 until the copy is complete.
  TimePoint start_time_;
  std::string committed_servers_;  // Encoded.
  bool is_map_revision_due_ = false;
  bool is_out_of_space_ = false;  // A holder has refused a frame of this update with ENOSPC.
  // Updates are numbered from 1.
  uint64_t started_update_ = 0;
  uint64_t requested_update_ = 0;
  uint64_t flushed_update_ = 0;
  Condition update_requested_{clock_};
  Condition update_flushed_{clock_};
  std::map<ServerId, TimePoint> failure_times_;
  TimePoint update_time_;
  Status status_;
  TaskGroup tasks_;
};

}  // namespace ldfs
