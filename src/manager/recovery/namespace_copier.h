#pragma once

#include <array>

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

  // Set if the copy is more than a minute old, lacks replicas, or renames wait for it.
  std::optional<Problem> find_problem() const;
  // Returns whether fewer than `replicas` holders of this leader's last complete copy still run.
  bool lacks_replicas() const;
  // A new leader does not know which servers have the copy of its predecessor.
  bool has_first_copy() const { return complete_holders_.has_value(); }
  // Waits until the copy has every change that was committed before the call.
  Task<> flush_changes(FlushLevel level);
  // Makes the next update write a new copy, if `id` is the current one.
  void report_damage(NamespaceCopyId id) { damaged_id_ = std::max(damaged_id_, id); }
  // Returns the draining servers whose copy a recovery may need.
  std::vector<ServerId> list_needed_servers() const;

 private:
  uint32_t get_replicas() const { return placement_.get_state().get_replicas(options_.replicas); }
  Task<> run();
  size_t count_active_servers(const std::vector<Member>& members) const;
  bool is_replicated() const { return count_active_servers(holders_) >= get_replicas(); }
  size_t count_running_holders() const;
  bool reaches_every_quorum() const;
  bool should_restore_replicas() const;
  Task<> wait_for_update(TimePoint due_time);
  Task<Status> update_copy(bool is_periodic);
  void finish_flushes(FlushLevel highest_level);
  bool has_unfinished_flush() const;
  bool has_unfinished_flush(FlushLevel level) const;
  std::vector<Member> choose_holders() const;
  Task<Status> write_new_copy(std::vector<Member> holders);
  Task<Status> move_change_log();
  // Appends frames of a limited size, and leaves the remaining changes in `frame`.
  Task<> append_full_frames(CopyFrame& frame);
  Task<> append_frame(CopyFrame frame);
  Task<std::vector<Status>> call_holders(const AppendNamespaceCopyRequest& request);
  std::vector<ServerId> list_superseded_servers() const;
  Task<> remove_older_copies(std::vector<ServerId> servers, NamespaceCopyId id);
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
  NamespaceCopyId damaged_id_;
  std::optional<std::vector<Member>> complete_holders_;  // Those after the last update.
  uint64_t size_ = 0;
  uint64_t initial_size_ = 0;          // 0 until the copy is complete.
  Revision last_change_revision_ = 0;  // No change in the copy is later.
  TimePoint start_time_;
  Duration rewrite_duration_{};    // Of the last new copy.
  std::string committed_servers_;  // Encoded.
  bool is_out_of_space_ = false;   // A holder has refused a frame of this update with ENOSPC.
  // Updates are numbered from 1.
  uint64_t started_update_ = 0;
  std::array<uint64_t, 3> requested_updates_{};  // By FlushLevel.
  std::array<uint64_t, 3> flushed_updates_{};
  Condition update_requested_{clock_};
  Condition update_flushed_{clock_};
  std::map<ServerId, TimePoint> failure_times_;
  std::map<ServerId, TimePoint> space_failure_times_;
  std::map<ServerId, TimePoint> timeout_times_;  // Of the last append that got no reply.
  TimePoint update_start_time_;                  // Of the running update.
  Duration extra_holder_delay_{};  // How long that update has waited for the extra holder.
  TimePoint update_time_;
  Status status_;
  Status holder_failure_;  // The last one.
  TaskGroup tasks_;
};

}  // namespace ldfs
