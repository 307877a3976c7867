#include "server/transactions/transaction_coordinator.h"

#include "common/probe.h"
#include "ordering/conflict_rule.h"
#include "ordering/resize_rules.h"

namespace ldfs {
namespace {

// A prepared group holds the file's I/O, so a step waits only briefly for a group that has failed,
// or for a caller. Each wait doubles after it has been too short, up to this limit.
constexpr Duration kMaxHoldTime = 8s;
constexpr Duration kMinPrepareTimeout = 1s;
constexpr Duration kMinConfirmationTimeout = 50ms;
constexpr int kPrepareTimesPerConfirmation = 4;
constexpr uint32_t kMaxTimeoutDoublings = 8;
constexpr uint64_t kMaxAppendBatchBytes = 8 * kMiB;
// An appender gets this time for its record, or else what it has measured, up to the limit.
constexpr Duration kStagingTimePerKiB = 60us;
constexpr Duration kMaxStagingTime = 30s;
// The same limit for the lookup of a truncate by name, which may have waited for a leader.
constexpr Duration kMaxVerificationTime = 500ms;
// A group that is absent for longer learns the outcome when the file is next used.
constexpr Duration kFinishTimeout = 60s;
constexpr Duration kRetryDelay = 20ms;
// The limits of serve_empty_file(), for one pause between calls and in all.
constexpr Duration kMaxIdleTime = 100ms;
constexpr Duration kMaxEmptyFileTime = 500ms;
// An older truncate would probably have to repeat its request with `needs_ages`.
constexpr Duration kMaxTimelyTruncateAge = kMaxClockError * 4 / 5;

Status check_resize(const ResizeRequest& request) {
  const bool is_valid =
      request.kind == ResizeKind::kAppend
          ? request.size > 0 && request.size <= request.capability.layout.stripe_size
          : request.kind < ResizeKind::kAppend && request.size < kMaxFileSize;
  if (is_valid) return OkStatus();
  return make_error(EINVAL, "invalid resize of kind {} with size {}",
                    static_cast<int>(request.kind), request.size);
}

Status check_append_offset(const ResizeRequest& request, uint64_t offset, uint32_t stripe_bound) {
  if (offset > kMaxAppendOffset) return make_error(EFBIG, "the file has {} bytes", offset);
  if (request.required_offset.value_or(offset) == offset &&
      compute_stripe_bound(request.capability.layout, offset + request.size) <= stripe_bound) {
    return OkStatus();
  }
  return make_refusal(Refusal::kConditionFailed, "the record would start at offset {}", offset);
}

bool includes_all_calls(ResizeKind kind, std::optional<uint64_t> new_size,
                        std::span<const uint64_t> proposed_sizes) {
  return new_size && std::ranges::all_of(proposed_sizes, [&](uint64_t size) {
           return includes_call(kind, *new_size, size);
         });
}

struct ReportedAges {
  StatusOr<GetDataAgeReply> reply;
  Interval<TimePoint> time;  // In which the group has measured them.
};

Task<ReportedAges> wait_for_ages(const Clock& clock, Task<StatusOr<GetDataAgeReply>> call) {
  const TimePoint send_time = clock.now();
  StatusOr<GetDataAgeReply> reply = co_await std::move(call);
  co_return ReportedAges{std::move(reply), {send_time, clock.now()}};
}

}  // namespace

Task<StatusOr<ResizeReply>> TransactionCoordinator::handle(std::shared_ptr<Session> session,
                                                           ResizeRequest request) {
  const Capability& capability = request.capability;
  LDFS_CO_RETURN_IF_ERROR(
      check_access(context_.options.cluster_key, *session, capability, Access::kWrite));
  LDFS_CO_RETURN_IF_ERROR(check_resize(request));
  const FileLayout& layout = capability.layout;
  const GroupId group = locate_home_group(layout);
  LDFS_CO_RETURN_IF_ERROR(groups_.can_serve(group, layout.inode).status());
  LDFS_CO_RETURN_IF_ERROR(context_.recovery.get_files().record_file(capability, group));

  const TimePoint start_time = context_.now();
  const Future<StatusOr<ResizeReply>> future(context_.runtime.clock);
  Timer timer(context_.runtime.clock);
  timer.start(clamp_duration(request.timeout), [&] {
    future.set_value(make_error(ETIMEDOUT, "not all groups of the file became writable"));
  });
  const auto [position, is_new] =
      queues_.try_emplace(layout.inode, layout, Condition(context_.runtime.clock));
  position->second.calls.push_back({session, request, future, start_time});
  ++position->second.call_count;
  position->second.changed.notify_all();
  if (is_new) tasks_.spawn(serve_queue(position->second));
  const StatusOr<ResizeReply> reply = co_await future;
  if (reply.ok() && !reply->proposal)
    LDFS_CO_RETURN_IF_ERROR(co_await record_change(*session, capability, start_time));
  co_return reply;
}

Task<StatusOr<ConfirmResizeReply>> TransactionCoordinator::handle(std::shared_ptr<Session> session,
                                                                  ConfirmResizeRequest request) {
  LDFS_CO_RETURN_IF_ERROR(
      check_access(context_.options.cluster_key, *session, request.capability, Access::kWrite));
  const TimePoint start_time = context_.now();
  const StatusOr<bool> is_applied =
      co_await find_is_applied(request, start_time + clamp_duration(request.timeout));
  LDFS_CO_RETURN_IF_ERROR(is_applied.status());
  if (*is_applied)
    LDFS_CO_RETURN_IF_ERROR(co_await record_change(*session, request.capability, start_time));
  co_return ConfirmResizeReply{*is_applied};
}

Task<StatusOr<bool>> TransactionCoordinator::find_is_applied(ConfirmResizeRequest request,
                                                             TimePoint deadline) {
  const FileLayout& layout = request.capability.layout;
  const auto& [number, prepare_version, size] = request.proposal;
  const auto queue = queues_.find(layout.inode);
  if (const auto transaction = queue == queues_.end() ? nullptr : queue->second.transaction;
      transaction && transaction->home_state.transaction == number) {
    if (transaction->confirmed_sizes.insert(size).second) transaction->confirmed.notify_all();
    while (!transaction->has_ended) {
      if (!co_await transaction->ended.wait_for(deadline - context_.now()))
        co_return make_error(ETIMEDOUT, "transaction {} did not end", number);
    }
    if (const auto& outcome = transaction->outcome)
      co_return outcome->size&& includes_call(request.kind, *outcome->size, size);
  }

  hit_probe<"server.transaction_decision_looked_up">();
  LDFS_CO_RETURN_IF_ERROR(
      (co_await participant_.read_home_state(layout, number, deadline)).status());
  const GroupId group = locate_home_group(layout);
  const bool is_truncate = request.kind == ResizeKind::kTruncate;
  const auto has_size_from = [&](uint64_t min_size) {
    return context_.store
        .find_next_applied(group, make_decision_id(layout.inode, number, is_truncate, min_size))
        .has_value();
  };
  if (is_truncate ? has_size_from(0) && !has_size_from(size + 1) : has_size_from(size)) {
    co_return true;
  }
  if (context_.store.get_expired_version(group) <= prepare_version) co_return false;
  ++context_.metrics.refused_stale_write_count;
  co_return make_error(ESTALE, "the outcome of an earlier attempt is no longer known");
}

Task<Status> TransactionCoordinator::record_change(Session& session, const Capability& capability,
                                                   TimePoint start_time) {
  context_.count_request(session, capability, Access::kWrite, 0, {start_time, context_.now()});
  FileRecorder& files = context_.recovery.get_files();
  LDFS_CO_RETURN_IF_ERROR(files.record_file(capability, locate_home_group(capability.layout)));
  co_return co_await files.wait_until_recorded(capability.layout.inode);
}

Task<StatusOr<RaiseStripeBoundReply>> TransactionCoordinator::handle(
    std::shared_ptr<Session> session, RaiseStripeBoundRequest request) {
  LDFS_CO_RETURN_IF_ERROR(
      check_access(context_.options.cluster_key, *session, request.capability, Access::kWrite));
  const FileLayout& layout = request.capability.layout;
  if (request.bound > layout.group_count) {
    co_return make_error(EINVAL, "stripe bound {} exceeds the file's {} groups", request.bound,
                         layout.group_count);
  }
  const StatusOr<uint32_t> bound = co_await participant_.raise_stripe_bound(
      layout, request.bound, context_.now() + clamp_duration(request.timeout));
  LDFS_CO_RETURN_IF_ERROR(bound.status());
  co_return RaiseStripeBoundReply{*bound};
}

Task<StatusOr<TransactionOutcome>> TransactionCoordinator::handle(GetOutcomeRequest request) {
  const auto& [group, layout, may_forward, timeout] = request.target;
  if (may_forward && !groups_.is_primary(group))
    co_return co_await caller_.forward_request(request);
  const StatusOr<FileState> state = co_await participant_.read_home_state(
      layout, request.transaction, context_.now() + clamp_duration(timeout));
  LDFS_CO_RETURN_IF_ERROR(state.status());
  const auto queue = queues_.find(layout.inode);
  if (queue != queues_.end() && queue->second.may_decide && state->is_prepared &&
      state->transaction == request.transaction) {
    if (const auto& transaction = queue->second.transaction) transaction->is_awaited = true;
    queue->second.changed.notify_all();
    co_return make_refusal(Refusal::kBusy, "transaction {} is running", request.transaction);
  }
  // The stored state does not say whether the transaction was a truncate.
  if (queue != queues_.end() && queue->second.transaction) {
    const std::optional<TransactionOutcome>& outcome = queue->second.transaction->outcome;
    if (outcome && outcome->transaction == request.transaction) co_return *outcome;
  }
  co_return get_outcome(context_.store, layout, *state, request.transaction);
}

bool TransactionCoordinator::has_waiting_call(FileQueue& queue) {
  queue.calls.remove_if([&](const Call& call) {
    if (const Status status = check_encoding_generation(call.request.capability, queue.shadow);
        !status.ok()) {
      call.reply.set_value(status);
    }
    if (call.session->connection->is_closed())
      call.reply.set_value(make_error(ECONNRESET, "the connection is closed"));
    return call.reply.is_ready();
  });
  return !queue.calls.empty();
}

Task<> TransactionCoordinator::serve_queue(FileQueue& queue) {
  for (Duration timeout = kMinPrepareTimeout; has_waiting_call(queue);) {
    const Status status = co_await run_transaction(queue, timeout);
    const std::optional<Refusal> refusal = find_refusal(status);
    const int error_number = get_errno(status);
    if (status.ok()) {
      timeout = kMinPrepareTimeout;
    } else if (refusal == Refusal::kNotPrimary || error_number == EIO || error_number == ENOENT ||
               error_number == ENOSPC) {
      fail_calls(queue, status);
    } else {
      timeout = std::min(2 * timeout, kMaxHoldTime);
      co_await sleep_for(context_.runtime.clock, kRetryDelay);
    }
    // The next transaction would hold the available groups in vain while another is unavailable.
    const TimePoint finish_deadline = context_.now() + kFinishTimeout;
    while (queue.transaction && queue.transaction->outcome &&
           !queue.transaction->other_groups.empty() &&
           (has_waiting_call(queue) || context_.now() < finish_deadline)) {
      hit_probe<"server.transaction_waits_for_group">();
      co_await finish_groups(queue.layout, *queue.transaction, context_.now() + timeout);
    }
  }
  queues_.erase(InodeId{queue.layout.inode});
}

// A truncate that cuts more than the last one may free space, and then gets more of the reserve.
void TransactionCoordinator::fail_calls(FileQueue& queue, const Status& error) {
  const bool lacks_space = get_errno(error) == ENOSPC;
  queue.lacks_space |= lacks_space;
  for (const Call& call : queue.calls) {
    if (!lacks_space || call.request.kind != ResizeKind::kTruncate ||
        call.request.size >= queue.planned_size.value_or(kMaxFileSize)) {
      call.reply.set_value(error);
    }
  }
}

// It waits for the home group first, so that the files of an unavailable one take no permits.
Task<StatusOr<TransactionCoordinator::AdmittedTransaction>>
TransactionCoordinator::admit_transaction(FileQueue& queue, Duration timeout) {
  const FileLayout& layout = queue.layout;
  queue.planned_size.reset();
  const auto file = co_await participant_.wait_for_file(locate_home_group(layout), layout,
                                                        context_.now() + timeout,
                                                        TransactionParticipant::Purpose::kRead);
  LDFS_CO_RETURN_IF_ERROR(file.status());
  const uint32_t stripe_bound = std::min(file->state.stripe_bound, layout.group_count);
  const bool lacks_space = queue.lacks_space || file->is_short_of_space();
  AdmittedTransaction admission;
  if (stripe_bound > 1) {
    admission.permit =
        co_await prepare_slots_.acquire(std::min(stripe_bound - 1, kMaxPendingPrepares));
  }
  if (!(lacks_space || planner_.has_short_group()) || !has_waiting_call(queue) ||
      queue.calls.front().request.kind != ResizeKind::kTruncate) {
    co_return admission;
  }
  uint64_t size = kMaxFileSize;
  for (const Call& call : queue.calls) {
    if (call.request.kind == ResizeKind::kTruncate) size = std::min(size, call.request.size);
  }
  queue.planned_size = size;
  auto plan = co_await planner_.plan_truncate(layout, stripe_bound, size, context_.now() + timeout);
  LDFS_CO_RETURN_IF_ERROR(plan.status());
  admission.plan = *std::move(plan);
  co_return admission;
}

Task<Status> TransactionCoordinator::run_transaction(FileQueue& queue, Duration timeout) {
  const FileLayout& layout = queue.layout;
  queue.transaction.reset();
  StatusOr<AdmittedTransaction> admission = co_await admit_transaction(queue, timeout);
  if (!admission.ok() || !has_waiting_call(queue)) co_return admission.status();
  queue.may_decide = true;
  const TimePoint start_time = context_.now();
  const auto home_state = co_await participant_.begin_transaction(
      layout, admission->plan.frees_space, start_time + timeout);
  if (!home_state.ok()) {
    queue.may_decide = false;
    co_return home_state.status();
  }
  queue.transaction = std::make_shared<Transaction>(context_.runtime.clock);
  Transaction& transaction = *queue.transaction;
  transaction.home_state = *home_state;
  queue.shadow = home_state->shadow;
  transaction.other_groups = list_other_groups(layout, home_state->stripe_bound);
  std::erase_if(transaction.other_groups, [&](GroupId group) {
    return std::ranges::binary_search(admission->plan.unused_groups, group);
  });
  transaction.admission = *std::move(admission);
  const Status status = co_await serve_calls(queue, start_time, timeout);
  transaction.admission.permit.reset();
  queue.may_decide = false;

  const StatusOr<TransactionOutcome> outcome = co_await participant_.end_transaction(
      layout, home_state->transaction, transaction.join_delay.value_or(kNoTruncateDelay),
      context_.now() + timeout);
  if (outcome.ok()) {
    transaction.outcome = *outcome;
    transaction.outcome->may_be_truncate = transaction.kind == ResizeKind::kTruncate;
    // The groups hold a caller's next request until they have finished.
    if (transaction.kind == ResizeKind::kTruncate) answer_calls(queue, transaction);
    co_await finish_groups(layout, transaction, context_.now() + kMinPrepareTimeout);
  }
  answer_calls(queue, transaction);
  co_return outcome.ok() ? status : outcome.status();
}

Task<Status> TransactionCoordinator::serve_calls(FileQueue& queue, TimePoint start_time,
                                                 Duration timeout) {
  Transaction& transaction = *queue.transaction;
  const std::vector<GroupId>& unused_groups = transaction.admission.plan.unused_groups;
  if (!has_waiting_call(queue)) co_return OkStatus();
  const auto old_size =
      co_await prepare_groups(queue.layout, transaction, context_.now() + timeout);
  LDFS_CO_RETURN_IF_ERROR(old_size.status());
  transaction.prepared_time = context_.now();
  const Duration prepare_time = transaction.prepared_time - start_time;
  if (!has_waiting_call(queue)) co_return OkStatus();
  // The plan was for a truncate whose caller has left.
  if (!unused_groups.empty() && queue.calls.front().request.kind != ResizeKind::kTruncate)
    co_return OkStatus();
  if (*old_size == 0 && queue.call_count > 1 && !transaction.other_groups.empty() &&
      unused_groups.empty() && are_truncates_to_zero(queue.calls)) {
    transaction.admission.permit.reset();
    // It waits for about as long as another transaction would take.
    co_return co_await serve_empty_file(queue, std::min(2 * prepare_time, kMaxIdleTime));
  }
  take_calls(queue, transaction, *old_size);
  if (transaction.kind == ResizeKind::kTruncate) {
    record_call_starts(transaction);
    LDFS_CO_RETURN_IF_ERROR(
        co_await fetch_data_ages(queue.layout, transaction, *old_size, context_.now() + timeout));
  }
  if (!unused_groups.empty()) {
    const TimePoint call_start_time = transaction.prepared_time + transaction.join_delay.value();
    LDFS_CO_RETURN_IF_ERROR(co_await planner_.mark_unused_groups(
        queue.layout, transaction.admission.plan, call_start_time, context_.now() + timeout));
  }
  transaction.admission.permit.reset();
  // Whether a failed decision has committed is read from the home group afterwards.
  (co_await decide_transaction(queue.layout, transaction, *old_size, prepare_time)).IgnoreError();
  co_return OkStatus();
}

bool TransactionCoordinator::are_truncates_to_zero(const std::list<Call>& calls) {
  return std::ranges::all_of(calls, [](const Call& call) {
    return call.request.kind == ResizeKind::kTruncate && call.request.size == 0;
  });
}

// While the epoch of the prepare lasts, only this task can end the transaction. So the file is
// still empty and held, and each group's tombstone will follow the calls.
Task<Status> TransactionCoordinator::serve_empty_file(FileQueue& queue, Duration idle_timeout) {
  Transaction& transaction = *queue.transaction;
  const FileState& home_state = transaction.home_state;
  const TimePoint deadline = context_.now() + kMaxEmptyFileTime;
  transaction.calls = std::exchange(queue.calls, {});
  record_call_starts(transaction);
  LDFS_CO_RETURN_IF_ERROR(co_await participant_.commit_decision(
      queue.layout, home_state,
      {home_state.transaction, 0, true, transaction.join_delay.value_or(kNoTruncateDelay)},
      /*is_final=*/false, context_.now() + kMinPrepareTimeout));
  while (true) {
    for (const Call& call : std::exchange(transaction.calls, {}))
      call.reply.set_value(ResizeReply{});
    if (!has_waiting_call(queue) && !transaction.is_awaited)
      co_await queue.changed.wait_for(idle_timeout);
    if (!has_waiting_call(queue) || !are_truncates_to_zero(queue.calls) || transaction.is_awaited ||
        context_.now() >= deadline) {
      co_return OkStatus();
    }
    std::list<Call> calls = std::exchange(queue.calls, {});
    auto confirmation = confirmer_.start_confirmation(locate_home_group(queue.layout), {});
    if (confirmation.epoch != home_state.prepare_version.epoch ||
        !co_await confirmer_.wait_for_confirmation(std::move(confirmation))) {
      queue.calls.splice(queue.calls.begin(), calls);
      co_return OkStatus();
    }
    hit_probe<"server.truncate_joined_transaction">();
    transaction.calls = std::move(calls);
    record_call_starts(transaction);
  }
}

void TransactionCoordinator::record_call_starts(Transaction& transaction) const {
  for (const Call& call : transaction.calls) {
    TimePoint start_time = call.get_max_start_time();
    if (const auto& time = call.request.min_start_time;
        time && time->clock_id == context_.get_clock_id()) {
      start_time = std::min(start_time, TimePoint(std::max(time->time, Duration::zero())));
    }
    Duration delay = start_time - transaction.prepared_time;
    delay -= std::chrono::abs(delay) / kClockDriftDivisor;
    transaction.join_delay = std::max(transaction.join_delay.value_or(delay), delay);
  }
}

// A delayed caller must not cut what others have written in the meantime. The groups are asked only
// about the lowest size, so a call with a higher one may have to repeat its request.
Task<Status> TransactionCoordinator::fetch_data_ages(FileLayout layout, Transaction& transaction,
                                                     uint64_t old_size, TimePoint deadline) {
  uint64_t offset = old_size;
  for (const Call& call : transaction.calls) {
    if (call.request.needs_ages ||
        call.get_max_start_time() + kMaxTimelyTruncateAge < context_.now()) {
      offset = std::min(offset, call.request.size);
    }
  }
  if (offset == old_size) co_return OkStatus();
  Clock& clock = context_.runtime.clock;
  std::vector<Task<ReportedAges>> calls;
  calls.push_back(wait_for_ages(
      clock, participant_.handle(GetDataAgeRequest{{locate_home_group(layout), layout}, offset})));
  for (const GroupId group : transaction.other_groups) {
    calls.push_back(wait_for_ages(
        clock, caller_.call_primary(GetDataAgeRequest{{group, layout}, offset}, deadline)));
  }
  const std::vector<ReportedAges> results = co_await wait_for_all(clock, std::move(calls));
  DataAges data{offset, context_.now()};
  for (size_t index = 0; index < results.size(); ++index) {
    const auto& [reply, time] = results[index];
    if (!reply.ok()) co_return convert_group_error(reply.status());
    const GroupId group =
        index == 0 ? locate_home_group(layout) : transaction.other_groups[index - 1];
    const Interval<Duration> delay{data.time - time.end, data.time - time.begin};
    merge_reported_ages(data.ages, reply->ages, delay);
    data.groups.push_back({group, *reply, delay});
  }
  transaction.data_ages = std::move(data);
  co_return OkStatus();
}

ConflictAges TransactionCoordinator::DataAges::find_ages_above(
    std::span<const GroupVersion> fences) const {
  if (fences.empty()) return ages;
  std::map<GroupId, Version> fence_by_group;
  for (const auto& [group, fence] : fences) fence_by_group[group] = fence;
  ConflictAges result;
  for (const auto& [group, reply, delay] : groups) {
    if (reply.data_version > fence_by_group[group]) merge_reported_ages(result, reply.ages, delay);
  }
  return result;
}

ResizeReply TransactionCoordinator::make_proposal(const Transaction& transaction, const Call& call,
                                                  uint64_t old_size) const {
  const TimePoint now = context_.now();
  const uint64_t size = call.proposed_size;
  ResizeReply reply{.proposal = ResizeProposal{transaction.home_state.transaction,
                                               transaction.home_state.prepare_version, size},
                    .server_time = context_.get_server_time(now)};
  if (transaction.kind != ResizeKind::kTruncate || size >= old_size) return reply;
  if (const auto& data = transaction.data_ages; data && data->offset <= size) {
    merge_reported_ages(reply.ages, data->find_ages_above(call.request.fences),
                        {now - data->time, now - data->time});
    reply.has_exact_ages = data->offset == size;
  } else {
    reply.ages = {.age = now - transaction.prepared_time,
                  .max_start_times = {context_.get_server_time(transaction.prepared_time)}};
  }
  return reply;
}

Task<StatusOr<uint64_t>> TransactionCoordinator::prepare_groups(FileLayout layout,
                                                                const Transaction& transaction,
                                                                TimePoint deadline) {
  const FileState& home_state = transaction.home_state;
  std::vector<Task<StatusOr<PrepareFileReply>>> calls;
  calls.reserve(transaction.other_groups.size());
  for (const GroupId group : transaction.other_groups) {
    calls.push_back(caller_.call_primary(
        PrepareFileRequest{{group, layout},
                           home_state.transaction,
                           get_outcome(context_.store, layout, home_state, home_state.generation),
                           transaction.admission.plan.frees_space},
        deadline));
  }
  uint64_t size = home_state.size.size;
  for (const auto& reply : co_await wait_for_all(context_.runtime.clock, std::move(calls))) {
    if (!reply.ok()) co_return convert_group_error(reply.status());
    size = std::max(size, reply->size);
    if (reply->is_short_of_space) planner_.record_short_group();
  }
  co_return size;
}

void TransactionCoordinator::take_calls(FileQueue& queue, Transaction& transaction,
                                        uint64_t old_size) {
  transaction.kind = queue.calls.front().request.kind;
  uint64_t end = old_size;
  for (auto next = queue.calls.begin();
       next != queue.calls.end() && end - old_size < kMaxAppendBatchBytes;) {
    const auto call = next++;
    if (call->request.kind != transaction.kind) continue;
    uint64_t size = call->request.size;
    if (transaction.kind == ResizeKind::kAppend) {
      const Status status =
          check_append_offset(call->request, end, transaction.home_state.stripe_bound);
      if (!status.ok()) {
        call->reply.set_value(status);
        continue;
      }
      size = end += size;
    }
    call->proposed_size = size;
    transaction.calls.splice(transaction.calls.end(), queue.calls, call);
  }
}

Task<Status> TransactionCoordinator::decide_transaction(FileLayout layout, Transaction& transaction,
                                                        uint64_t old_size, Duration prepare_time) {
  if (transaction.calls.empty()) co_return OkStatus();
  const auto commit_size = [&](uint64_t size, bool is_final) {
    return participant_.commit_decision(
        layout, transaction.home_state,
        {transaction.home_state.transaction, size, transaction.kind == ResizeKind::kTruncate,
         transaction.join_delay.value_or(kNoTruncateDelay)},
        is_final, context_.now() + kMinPrepareTimeout);
  };
  // If no other decision follows, this one makes each group cut the records that callers stage.
  if (transaction.kind == ResizeKind::kAppend)
    LDFS_CO_RETURN_IF_ERROR(co_await commit_size(old_size, /*is_final=*/false));
  const std::optional<uint64_t> new_size =
      co_await collect_confirmations(transaction, old_size, prepare_time);
  if (!new_size) co_return OkStatus();
  co_return co_await commit_size(*new_size, /*is_final=*/true);
}

Task<std::optional<uint64_t>> TransactionCoordinator::collect_confirmations(
    Transaction& transaction, uint64_t old_size, Duration prepare_time) {
  std::vector<uint64_t> proposed_sizes(transaction.calls.size());
  std::ranges::transform(transaction.calls, proposed_sizes.begin(), &Call::proposed_size);
  const auto select_size = [&] {
    return select_new_size(transaction.kind, old_size, proposed_sizes, transaction.confirmed_sizes);
  };
  const auto is_complete = [&] {
    return includes_all_calls(transaction.kind, select_size(), proposed_sizes);
  };
  if (is_complete()) co_return select_size();

  for (const Call& call : transaction.calls)
    call.reply.set_value(make_proposal(transaction, call, old_size));
  const auto [idle_timeout, timeout] =
      compute_confirmation_timeouts(transaction.calls, prepare_time);
  const TimePoint deadline = context_.now() + timeout;
  while (!is_complete()) {
    if (!co_await transaction.confirmed.wait_for(
            std::min(idle_timeout, deadline - context_.now()))) {
      hit_probe<"server.confirmation_missed">();
      break;
    }
  }
  co_return select_size();
}

std::pair<Duration, Duration> TransactionCoordinator::compute_confirmation_timeouts(
    const std::list<Call>& calls, Duration prepare_time) {
  uint32_t missed_count = 0;
  Duration measured_time{};
  int64_t staged_kib = 0;
  for (const Call& call : calls) {
    const ResizeRequest& request = call.request;
    missed_count = std::max(missed_count, request.missed_proposal_count);
    const bool is_append = request.kind == ResizeKind::kAppend;
    if (is_append) staged_kib += static_cast<int64_t>(request.size / kKiB);
    const Duration max_time = is_append ? kMaxStagingTime : kMaxVerificationTime;
    measured_time = std::max(measured_time, std::min(request.staging_time, max_time));
  }
  const Duration staging_time = std::max(staged_kib * kStagingTimePerKiB, measured_time * 3 / 2);
  const Duration reply_time =
      std::max(kMinConfirmationTimeout, kPrepareTimesPerConfirmation * prepare_time) *
      (int64_t{1} << std::min(missed_count, kMaxTimeoutDoublings));
  return {reply_time + staging_time, kMaxHoldTime + staging_time};
}

Task<> TransactionCoordinator::finish_groups(FileLayout layout, Transaction& transaction,
                                             TimePoint deadline) {
  const std::vector<GroupId> groups = std::exchange(transaction.other_groups, {});
  std::vector<Task<StatusOr<EmptyReply>>> calls;
  calls.reserve(groups.size());
  for (const GroupId group : groups) {
    calls.push_back(caller_.call_primary(
        FinishFileRequest{{group, layout}, transaction.outcome.value()}, deadline));
  }
  const auto replies = co_await wait_for_all(context_.runtime.clock, std::move(calls));
  for (size_t index = 0; index < groups.size(); ++index) {
    const Status& status = replies[index].status();
    if (!GroupCaller::is_final(status) && get_errno(status) != ENOSPC)
      transaction.other_groups.push_back(groups[index]);
  }
}

// The calls without a proposal change nothing, so they may join a later transaction too.
void TransactionCoordinator::answer_calls(FileQueue& queue, Transaction& transaction) {
  const std::optional<uint64_t> new_size =
      transaction.outcome ? transaction.outcome->size : std::nullopt;
  for (const Call& call : transaction.calls) {
    if (new_size && includes_call(transaction.kind, *new_size, call.proposed_size))
      call.reply.set_value(ResizeReply{});
  }
  queue.calls.splice(queue.calls.begin(), transaction.calls);
  transaction.has_ended = true;
  transaction.ended.notify_all();
}

}  // namespace ldfs
