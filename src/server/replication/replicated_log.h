#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "protocol/control_messages.h"
#include "server/grants/replication_window.h"
#include "server/replication/backup_link.h"
#include "server/write/write_attempt.h"

namespace ldfs {

using PeerReports = std::map<ServerId, PeerReport>;

// A record that is ordered and not committed.
struct UncommittedWrite {
  WriteAttempt attempt;
  Record record;
  uint64_t store_sequence = 0;
  TimePoint order_time;
};

// One group's log in one writable epoch, on its primary: writes each record to the store and to the
// backups, and commits it when all of them have it durably.
class ReplicatedLog {
 public:
  ReplicatedLog(ServerContext& context, GroupId group, Epoch epoch,
                const std::vector<std::shared_ptr<BackupLink>>& links);

  Epoch get_epoch() const { return epoch_; }
  Version get_last_version() const { return {epoch_, commit_index_ + uncommitted_.size()}; }
  // In version order.
  std::deque<UncommittedWrite>& get_uncommitted() { return uncommitted_; }

  // Whether the ReplicationWindow admits another bulk record.
  bool has_bulk_room();
  // Whether every member has space for `attempt`.
  Admission request_admission(const WriteAttempt& attempt);
  // The same for up to three tombstones, which may use the members' reserves.
  Admission request_tombstone_admission(ReserveUse use);
  // Whether some member is full or nearly so.
  bool is_short_of_space() const;
  bool has_uncommitted_register(InodeId file) const {
    return uncommitted_register_files_.contains(file);
  }
  // Returns the end of the file's uncommitted data, or 0 if there is none.
  uint64_t find_uncommitted_end(InodeId inode) const;
  void append(WriteAttempt&& attempt);
  // Commits the records that are durable everywhere, given the store's `durable_sequence`, and
  // returns their attempts.
  std::vector<WriteAttempt> commit(uint64_t durable_sequence);

  void acknowledge(const BackupLink& link, uint64_t index, PeerReport& report);
  void resend_unacknowledged(BackupLink& link);
  // Raises the stall time of each member that is holding up a record, or a write without credit.
  void report_stalls(PeerReports& reports) const;

 private:
  struct Backup {
    std::shared_ptr<BackupLink> link;
    uint64_t durable_index = 0;
  };

  Backup* find_backup(const BackupLink& link);
  const UncommittedWrite& get_write(uint64_t index) const;

  ServerContext& context_;
  GroupId group_;
  Epoch epoch_;
  TimePoint start_time_ = context_.now();
  std::vector<Backup> backups_;
  uint64_t commit_index_ = 0;
  uint64_t durable_sequence_ = 0;  // Of the store.
  TimePoint disk_progress_time_;
  std::deque<UncommittedWrite> uncommitted_;
  size_t uncommitted_range_count_ = 0;
  std::multiset<InodeId> uncommitted_register_files_;
  ReplicationWindow bulk_window_;
};

}  // namespace ldfs
