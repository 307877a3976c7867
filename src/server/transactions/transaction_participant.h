#pragma once

#include <map>
#include <set>

#include "server/transactions/file_state.h"
#include "server/transactions/group_caller.h"
#include "server/write/write_service.h"

namespace ldfs {

// Orders a new value of a register. The group has admitted a tombstone.
Future<Status> append_register(WriteOrderer& orderer, InodeId inode, FileRegister file_register,
                               uint64_t value);

// Writes the records of file transactions into the groups of which this shard is the primary. Each
// step is idempotent, and any prefix of its records leaves a valid state.
//
// A method that finds its group unavailable waits until its deadline, and then fails with
// Refusal::kBusy, or with ENOSPC if even the reserve for tombstones is exhausted.
class TransactionParticipant {
 public:
  // What a step is about to write. The last three correspond to the values of ReserveUse.
  enum class Purpose : uint8_t { kRead, kBeginLimited, kBegin, kEnd };

  // Valid until its user next suspends.
  struct WritableFile {
    WriteOrderer& orderer;
    FileState state;

    bool is_short_of_space() const { return orderer.get_active_log()->is_short_of_space(); }
  };

  TransactionParticipant(ServerContext& context, GroupTable& groups, WriteService& writes,
                         GroupCaller& caller)
      : context_(context), groups_(groups), writes_(writes), caller_(caller) {}

  Task<StatusOr<PrepareFileReply>> handle(PrepareFileRequest request);
  Task<StatusOr<EmptyReply>> handle(FinishFileRequest request);
  Task<StatusOr<GetDataAgeReply>> handle(GetDataAgeRequest request);
  Task<StatusOr<GetFileUseReply>> handle(GetFileUseRequest request);
  Task<StatusOr<EmptyReply>> handle(MarkTruncateRequest request);
  // Call it while a request waits for a prepared file. If the outcome does not arrive soon, the
  // group asks the home group for it. Fails with EIO if the home group is lost.
  Status request_outcome(GroupId group, const FileLayout& layout);
  // Ends the file's prepared transaction now, if it has an outcome.
  Task<Status> resolve_file(GroupId group, InodeId inode, uint32_t group_count, TimePoint deadline);
  // Whether a read may take the prepared `state` for finished, which it then becomes. That is so if
  // the outcome is known and cuts no byte of the group, but there has been no space for its
  // records.
  bool try_apply_unwritten_outcome(GroupId group, InodeId inode, FileState& state) const;
  // Waits until the group is writable and the file has no uncommitted register.
  Task<StatusOr<WritableFile>> wait_for_file(GroupId group, FileLayout layout, TimePoint deadline,
                                             Purpose purpose);

  // The methods below are for the coordinator, and work on the file's home group.

  // Prepares the file's next transaction, and returns the state afterwards.
  Task<StatusOr<FileState>> begin_transaction(FileLayout layout, bool frees_space,
                                              TimePoint deadline);
  // Commits the decision that the transaction of `prepared` sets the size of `outcome`. It does so
  // only in the epoch of the prepare. Unless `is_final`, a later decision can replace it.
  Task<Status> commit_decision(FileLayout layout, FileState prepared, TransactionOutcome outcome,
                               bool is_final, TimePoint deadline);
  // Finishes `transaction` according to its decision, or aborts it if it has none.
  Task<StatusOr<TransactionOutcome>> end_transaction(FileLayout layout,
                                                     TransactionNumber transaction,
                                                     Duration join_delay, TimePoint deadline);
  // Returns a committed bound of at least `bound`. For 0, that is the present one.
  Task<StatusOr<uint32_t>> raise_stripe_bound(FileLayout layout, uint32_t bound,
                                              TimePoint deadline);
  // Returns the state of a home group that knows `transaction`, and whose earlier epochs have no
  // undecided record.
  Task<StatusOr<FileState>> read_home_state(FileLayout layout, TransactionNumber transaction,
                                            TimePoint deadline);

 private:
  // As wait_for_file(), before a prepare. It first lets the writes use the tickets that they hold.
  Task<StatusOr<WritableFile>> wait_for_prepare(GroupId group, FileLayout layout, bool frees_space,
                                                TimePoint deadline);
  // Orders the records that finish the prepared transaction of `file`.
  Future<Status> append_outcome(const WritableFile& file, GroupId group, const FileLayout& layout,
                                const TransactionOutcome& outcome);
  Future<Status> append_size(const WritableFile& file, GroupId group, InodeId inode,
                             const TransactionOutcome& outcome, const WriteId& write_id);
  Task<Status> finish_transaction(GroupId group, FileLayout layout, TransactionOutcome outcome,
                                  TimePoint deadline);
  Task<> fetch_outcome(GroupId group, FileLayout layout, TransactionNumber transaction);

  ServerContext& context_;
  GroupTable& groups_;
  WriteService& writes_;
  GroupCaller& caller_;
  std::set<std::pair<GroupId, InodeId>> fetching_files_;
  std::map<std::pair<GroupId, InodeId>, TransactionOutcome> unwritten_outcomes_;
  TaskGroup tasks_;
};

}  // namespace ldfs
