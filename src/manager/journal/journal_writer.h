#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "manager/journal/namespace_log.h"
#include "manager/journal/system_files.h"
#include "namespace/namespace_service.h"
#include "protocol/admin_messages.h"

namespace ldfs {

struct JournalHooks {
  // Waits until the servers have the root, and refuse older data of the managers.
  std::function<Task<>()> record_revision;
  // Returns once `inodes` are in the set of deleted inodes.
  std::function<Task<Status>(InodeSet inodes)> delete_inodes;
  // Whether every answering server has durably recorded the deletion of `inode`.
  std::function<bool(InodeId inode)> is_deletion_recorded;
};

// Writes one generation's frames, and snapshots, to system files. It continues in another group if
// a write is slow, and deletes the files that a snapshot has replaced.
class JournalWriter {
 public:
  // The first round of `log` has finished.
  JournalWriter(GenerationContext& context, NamespaceLog& log, JournalHooks hooks);
  JournalWriter(const JournalWriter&) = delete;
  JournalWriter& operator=(const JournalWriter&) = delete;
  // The unfinished flushes fail.
  ~JournalWriter();

  // Waits until the servers have the committed frames, or fails with kUnknown after a few seconds.
  // The task may outlive the writer. Without space, it also ends once a recovery would repeat
  // `removal`.
  Task<Status> flush_frames(FlushLevel level, FileRemoval removal);
  // Call it in an operation that will flush: its frame is then written during its round. Fails with
  // kDeferred while that flush would have to wait for servers.
  Status prepare_flush(FlushLevel level);
  // Fails with ENOSPC while the servers lack the space for frames.
  Status check_space() const;
  // Set while `ldfs manager recover` would lose changes, or renames wait.
  std::optional<Problem> find_problem() const;
  // Set while a cluster with encoded files may be unable to restart without two servers.
  std::optional<Problem> find_mirror_problem() const;

 private:
  struct Flush {
    uint64_t offset = 0;
    FlushLevel level{};
    FileRemoval removal;
    TimePoint deadline;
    Future<Status> result;
  };

  const NamespaceRoot& get_root() const { return context_.roots.get_root(); }
  const ClusterMap& get_map() const { return context_.manager.get_state().map; }
  const ClusterView& get_view() const { return context_.manager.monitor.get_view(); }
  bool has_usable_group() const;
  SystemFile make_file(GroupId group, uint64_t byte_count) const;
  Task<GroupId> wait_for_group(std::optional<GroupId> avoided_group, uint64_t byte_count);
  Task<> update_root(absl::FunctionRef<void(NamespaceRoot&)> change);
  Task<> delete_obsolete_files();

  void start_journal_file(bool leaves_group = false);
  Task<> write_journal_file(std::optional<GroupId> avoided_group);
  bool has_holders(const SystemFile& file) const;
  bool is_write_due() const;
  void request_write(uint64_t end_offset);
  Task<> append_frames(JournalFile file);
  Task<> record_partial_mirror(SystemFile file);
  void set_stored_offset(std::optional<uint64_t> offset);
  void check_progress();
  bool should_leave_group(Duration wait_time) const;
  Task<> finish_flushes_without_space();
  void finish_recorded_removals();
  Task<> search_stored_frames();
  Task<bool> is_frame_stored(uint64_t offset, Buffer frame);

  bool has_file(absl::FunctionRef<bool(const SystemFile&)> predicate) const;
  bool has_lost_file() const;
  bool can_escape_damage() const;
  bool can_restore_mirrors() const;
  bool is_snapshot_due() const;
  void postpone_mirror_retry();
  Task<> write_snapshots();
  Task<Status> write_snapshot(SystemFile file);
  Task<> commit_snapshot(SnapshotFile snapshot);
  Task<> remove_legacy_keys();

  GenerationContext& context_;
  Clock& clock_ = context_.clock;
  NamespaceLog& log_;
  JournalHooks hooks_;
  SystemFileWriter files_{context_.manager};
  std::deque<Flush> flushes_;  // By offset.

  const uint32_t first_file_number_ = get_root().next_file_number;  // Of this generation.
  std::optional<JournalFile> journal_file_;  // The last one of this generation.
  TimePoint progress_time_ = clock_.now();   // Since then, no frame was stored although one waits.
  TimePoint complete_time_ = clock_.now();   // When the servers last had all frames.
  uint64_t requested_offset_ = 0;            // A flush needs the frames that start below it.
  bool is_frame_due_ = false;  // No frame says yet that the servers have the last flush.
  Condition write_requested_{clock_};
  TimePoint file_start_time_;
  uint32_t slow_file_count_ = 0;  // Consecutive files that were left because they were slow.
  Status write_status_;           // Of the last write, if it has failed.
  bool is_out_of_space_ = false;
  bool has_deleted_number_ = false;  // A recovery has lost the root that allocated it.

  std::optional<GroupId> failed_mirror_group_;
  // No snapshot is written before this time only to restore a mirror.
  TimePoint mirror_retry_time_;
  Duration mirror_retry_delay_;

  std::optional<uint32_t> snapshot_number_;  // Of the snapshot in progress.
  Condition deletion_due_{clock_};
  bool is_deletion_due_ = true;
  Timer progress_timer_{clock_};
  TaskGroup journal_task_;
  TaskGroup space_task_;
  TaskGroup search_task_;
  TaskGroup legacy_task_;
  TaskGroup tasks_;
};

}  // namespace ldfs
