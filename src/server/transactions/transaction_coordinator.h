#pragma once

#include <absl/container/btree_set.h>

#include <list>
#include <map>

#include "runtime/semaphore.h"
#include "server/read/epoch_confirmer.h"
#include "server/transactions/truncate_planner.h"

namespace ldfs {

// Runs the transactions of the files whose home group has this shard as its primary, one at a time
// for each file. A transaction serves all waiting calls of one kind:
// 1. Once it is admitted, it prepares the home group, and then the other groups below the stripe
//    bound.
// 2. It sends each caller a proposal, and collects the confirmations.
// 3. It commits the new size in the home group. That is the decision.
// 4. It tells the other groups the outcome.
// Nothing here outlives the process: a transaction without a decision has aborted.
// tests/models/file_transaction.pml checks these rules.
class TransactionCoordinator {
 public:
  TransactionCoordinator(ServerContext& context, GroupTable& groups,
                         TransactionParticipant& participant, GroupCaller& caller,
                         EpochConfirmer& confirmer)
      : context_(context),
        groups_(groups),
        participant_(participant),
        caller_(caller),
        confirmer_(confirmer) {}

  Task<StatusOr<ResizeReply>> handle(std::shared_ptr<Session> session, ResizeRequest request);
  Task<StatusOr<ConfirmResizeReply>> handle(std::shared_ptr<Session> session,
                                            ConfirmResizeRequest request);
  Task<StatusOr<RaiseStripeBoundReply>> handle(std::shared_ptr<Session> session,
                                               RaiseStripeBoundRequest request);
  Task<StatusOr<TransactionOutcome>> handle(GetOutcomeRequest request);

 private:
  // Of all transactions of this shard. One with more groups runs its prepares alone.
  static constexpr uint32_t kMaxPendingPrepares = 256;

  struct Call {
    std::shared_ptr<Session> session;
    ResizeRequest request;
    Future<StatusOr<ResizeReply>> reply;
    TimePoint arrival_time;
    uint64_t proposed_size = 0;  // In the transaction that has taken it.

    TimePoint get_max_start_time() const { return arrival_time - clamp_duration(request.elapsed); }
  };

  struct GroupAges {
    GroupId group = 0;
    GetDataAgeReply reply;
    Interval<Duration> delay;  // From the measurement until DataAges::time.
  };

  // Of the data from `offset` on, at `time`.
  struct DataAges {
    uint64_t offset = 0;
    TimePoint time;
    ConflictAges ages;
    std::vector<GroupAges> groups;

    // See ResizeRequest::fences.
    ConflictAges find_ages_above(std::span<const GroupVersion> fences) const;
  };

  // What a transaction needs before it may hold its file.
  struct AdmittedTransaction {
    // Held until the proposals. The finishes need none: they delay the prepares that follow them.
    Semaphore::Permit permit;
    SpacePlan plan;
  };

  struct Transaction {
    explicit Transaction(Clock& clock) : confirmed(clock), ended(clock) {}

    FileState home_state;  // After the prepare.
    ResizeKind kind = ResizeKind::kTruncate;
    AdmittedTransaction admission;
    std::vector<GroupId> other_groups;  // Those that get a prepare.
    std::list<Call> calls;
    absl::btree_set<uint64_t> confirmed_sizes;
    Condition confirmed;
    TimePoint prepared_time;             // When all groups had prepared.
    std::optional<Duration> join_delay;  // As in TransactionOutcome.
    std::optional<DataAges> data_ages;
    bool is_awaited = false;  // A group holds a request, and has asked for the outcome.
    bool has_ended = false;   // For its callers. Unavailable groups may not have finished it.
    std::optional<TransactionOutcome> outcome;  // Empty if it is unknown here.
    Condition ended;
  };

  struct FileQueue {
    FileLayout layout;
    Condition changed;  // A call has arrived, or a group has asked for the outcome.
    std::list<Call> calls;
    uint64_t call_count = 0;               // Including those that have left `calls`.
    bool lacks_space = false;              // A transaction has failed with ENOSPC.
    std::optional<uint64_t> planned_size;  // Of the last transaction, if it had a SpacePlan.
    // Set from before the home group's prepare until no decision can follow.
    bool may_decide = false;
    ShadowReference shadow;  // At the last prepare. A prepared group takes no later one.
    std::shared_ptr<Transaction> transaction;  // The last one that the home group has prepared.
  };

  Task<> serve_queue(FileQueue& queue);
  // Fails the calls for which another transaction would give `error` again.
  static void fail_calls(FileQueue& queue, const Status& error);
  Task<StatusOr<AdmittedTransaction>> admit_transaction(FileQueue& queue, Duration timeout);
  // An error means that the transaction has aborted before it could serve a call.
  Task<Status> run_transaction(FileQueue& queue, Duration timeout);
  // Returns the file's size.
  Task<StatusOr<uint64_t>> prepare_groups(FileLayout layout, const Transaction& transaction,
                                          TimePoint deadline);
  // Sets `data_ages` of the transaction, if one of its truncates may be delayed.
  Task<Status> fetch_data_ages(FileLayout layout, Transaction& transaction, uint64_t old_size,
                               TimePoint deadline);
  // Raises `join_delay` to the start of the last of `transaction.calls`.
  void record_call_starts(Transaction& transaction) const;
  ResizeReply make_proposal(const Transaction& transaction, const Call& call,
                            uint64_t old_size) const;
  // Moves the calls that `transaction` serves out of `queue`, or answers those that it refuses.
  static void take_calls(FileQueue& queue, Transaction& transaction, uint64_t old_size);
  // Runs steps 1 to 3 after the home group's prepare.
  Task<Status> serve_calls(FileQueue& queue, TimePoint start_time, Duration timeout);
  Task<Status> decide_transaction(FileLayout layout, Transaction& transaction, uint64_t old_size,
                                  Duration prepare_time);
  // Decides that an empty file stays empty, and then serves further truncates to 0 bytes, while
  // they arrive at most `idle_timeout` apart.
  Task<Status> serve_empty_file(FileQueue& queue, Duration idle_timeout);
  static bool are_truncates_to_zero(const std::list<Call>& calls);
  Task<std::optional<uint64_t>> collect_confirmations(Transaction& transaction, uint64_t old_size,
                                                      Duration prepare_time);
  // Returns how long the coordinator waits for each further confirmation of `calls`, and for all.
  static std::pair<Duration, Duration> compute_confirmation_timeouts(const std::list<Call>& calls,
                                                                     Duration prepare_time);
  // Leaves the groups that may not have finished in `transaction.other_groups`.
  Task<> finish_groups(FileLayout layout, Transaction& transaction, TimePoint deadline);
  static void answer_calls(FileQueue& queue, Transaction& transaction);
  Task<StatusOr<bool>> find_is_applied(ConfirmResizeRequest request, TimePoint deadline);
  // Runs after each call that has taken effect.
  Task<Status> record_change(Session& session, const Capability& capability, TimePoint start_time);
  static bool has_waiting_call(FileQueue& queue);

  ServerContext& context_;
  GroupTable& groups_;
  TransactionParticipant& participant_;
  GroupCaller& caller_;
  EpochConfirmer& confirmer_;
  TruncatePlanner planner_{context_, participant_, caller_};
  Semaphore prepare_slots_{context_.runtime.clock, kMaxPendingPrepares};
  std::map<InodeId, FileQueue> queues_;
  TaskGroup tasks_;
};

}  // namespace ldfs
