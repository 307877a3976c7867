#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <memory>
#include <optional>

#include "ordering/resend_reservations.h"
#include "ordering/ticket_table.h"
#include "parity/cell_network.h"
#include "server/replication/replicated_log.h"
#include "server/transactions/truncate_markers.h"
#include "server/write/no_space_policy.h"

namespace ldfs {

class Repairer;

// Orders the writes of one group on its primary, without locks. It decides about an attempt at the
// moment at which it could append it:
// 1. The write id is in the log already: success, once that record is committed.
// 2. No byte in the range has a version above the attempt's fence: append.
// 3. The attempt holds a valid ticket, and does not require its fence: append.
// 4. Otherwise: a conflict, with a new ticket.
// The attempts of a file that is in a transaction wait. write_orderer_conflicts.cpp builds the
// conflicts. write_orderer_appends.cpp has the rules for O_APPEND, and
// write_orderer_equal_bytes.cpp those for an overtaken piece that changes no byte of a younger
// write.
class WriteOrderer {
 public:
  // What an orderer needs from the service that owns it.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual std::shared_ptr<BackupLink> get_link(const Member& backup, GroupId group) = 0;
    virtual CellNetwork& get_cell_network() = 0;
    virtual Repairer& get_repairer() = 0;
    // The ages in `conflict` were measured at `now`.
    virtual void send_reply(const WriteAttempt& attempt, std::optional<Conflict> conflict,
                            TimePoint now) = 0;
    // Repeated while an attempt waits for the end of a transaction. An error fails it.
    virtual Status handle_prepared_file(GroupId group, const FileLayout& layout) = 0;
  };

  WriteOrderer(ServerContext& context, GroupTable& groups, Owner& owner, GroupId group);

  void submit(WriteAttempt&& attempt);
  // Orders a tombstone at once. The log is active and has admitted it. `start_time` is an upper
  // bound on the start of the calls that it stands for. An error means that its epoch has ended,
  // and that it may have been committed.
  Future<Status> append_tombstone(InodeId inode, uint64_t size, const WriteId& write_id,
                                  TimePoint start_time,
                                  std::optional<StartOrigin> start_origin = std::nullopt);
  // Fails if the page of kTruncateMarkerInode is on disk. The group can serve, and its log is
  // active.
  bool try_load_markers();
  // As append_tombstone(), after try_load_markers().
  Future<Status> append_truncate_marker(InodeId inode, TimePoint start_time);
  uint64_t get_last_ticket_number() const { return last_ticket_number_; }
  // Whether a ticket of the file, with a number of at most `max_number`, still has priority.
  bool has_priority_ticket(InodeId inode, uint64_t max_number);
  void handle_close(const Session& session) { reservations_.remove_connection(session.id); }
  void handle_group_change();
  // Answers the attempts whose records have become durable everywhere, and retries the waiting
  // ones.
  void advance(uint64_t durable_sequence);
  // Fails the attempts that wait for a transaction, or have waited long for an unavailable group,
  // with Refusal::kBusy.
  void release_memory();

  // Null unless this process is the primary of an unsealed, writable epoch.
  ReplicatedLog* get_active_log() { return is_active_ ? log_.get() : nullptr; }
  Version get_fence() const;
  const ReplicatedLog* get_active_log() const { return is_active_ ? log_.get() : nullptr; }

 private:
  enum class Outcome : uint8_t {
    kDone,
    kDeferred,  // The attempt waits; later ones may pass it.
    kBlocked,   // The attempt and all later ones wait.
  };

  // The records that overlap an attempt and have a version above its fence.
  struct NewerRecords {
    std::vector<Version> versions;
    bool has_own_uncommitted = false;
  };

  void send_reply(const WriteAttempt& attempt, std::optional<Conflict> conflict) {
    owner_.send_reply(attempt, std::move(conflict), context_.now());
  }
  void answer_committed(const WriteAttempt& attempt);
  void finish_epoch();
  void process_waiting();
  void process_bulk_queue();
  // Removes the attempts that `predicate` accepts, from both queues.
  void remove_attempts(absl::FunctionRef<bool(WriteAttempt&)> predicate);
  bool has_waiting_attempts() const { return !waiting_.empty() || !bulk_queue_.empty(); }
  void handle_timer();
  void schedule_timer(TimePoint deadline);

  Outcome try_order(WriteAttempt& attempt);
  // Returns nothing if the file is in no transaction.
  std::optional<Outcome> wait_for_transaction(WriteAttempt& attempt);
  Outcome try_order_at_end(WriteAttempt& attempt);
  Outcome try_stage_append(WriteAttempt& attempt);
  Outcome try_order_if_equal(WriteAttempt& attempt, std::vector<Version> newer_versions);
  Task<StatusOr<RangeContents>> read_compared_extents(const WriteAttempt& attempt, uint64_t offset);
  Task<> compare_stored_bytes(WriteAttempt attempt, Version max_version);
  std::optional<Version> find_applied_version(const WriteAttempt& attempt) const;
  // Returns false if the attempt is new, as far as the applied table shows.
  bool answer_resend(WriteAttempt& attempt);
  // Whether an earlier attempt may have appended a record whose write id has expired since.
  bool may_have_expired(const WriteRequest& request) const;
  // As Store::find_newer_versions(), but includes a truncate's marker.
  std::optional<std::vector<Version>> find_newer_versions(InodeId inode, const RangeList& ranges,
                                                          Version fence) const;
  // Returns nothing if it needs a part of the index that is on disk.
  std::optional<NewerRecords> find_records_above_fence(const WriteAttempt& attempt,
                                                       const FileRange& target);
  // Returns true if an overlapping ticket has priority over `ticket`, which may be null.
  bool wait_for_priority(const FileRange& target, const Ticket* ticket);
  const Ticket* find_ticket(const WriteAttempt& attempt) const {
    return tickets_.find(attempt.request.ticket, attempt.session->id, attempt.write_id,
                         attempt.target);
  }
  Outcome resolve_tickets(WriteAttempt& attempt, const std::vector<Version>& newer_versions);
  Outcome try_append(WriteAttempt& attempt, const Ticket* ticket);
  // Adds the record to the log, and cancels the tickets that it passes.
  void append_record(WriteAttempt&& attempt, const Ticket* ticket);
  Outcome send_no_space_error(const WriteAttempt& attempt);
  void reserve_resend(const WriteAttempt& attempt, const NewerRecords& newer);
  ConflictAges find_record_ages(const WriteAttempt& attempt, const FileRange& target,
                                const std::vector<Version>& newer_versions, TimePoint now) const;
  void send_conflict(const WriteAttempt& attempt, const std::vector<Version>& newer_versions);
  // Takes `attempt`, which waits again once its part of the index is loaded.
  Outcome start_index_load(WriteAttempt& attempt);
  Task<> load_index(WriteAttempt attempt);

  ServerContext& context_;
  GroupTable& groups_;
  Owner& owner_;
  GroupId group_;

  // Outlives its epoch's seal, until the map has the epoch's end index.
  std::unique_ptr<ReplicatedLog> log_;
  bool is_active_ = false;
  std::list<WriteAttempt> waiting_;
  // Bulk attempts that wait for the ReplicationWindow. All other attempts pass them.
  std::list<WriteAttempt> bulk_queue_;
  NoSpacePolicy no_space_policy_;

  ResendReservations reservations_;
  std::optional<TruncateMarkers> markers_;  // Loaded once in each epoch.
  TicketTable tickets_;
  uint64_t last_ticket_number_ = 0;
  // A moving average of the time from a conflict to the caller's answer.
  Duration ticket_round_trip_{};

  DeferredCall processing_;
  Timer timer_;
  TimePoint timer_deadline_;
  TaskGroup tasks_;
};

}  // namespace ldfs
