#include "server/transactions/transaction_participant.h"

#include "common/probe.h"

namespace ldfs {
namespace {

// Nothing announces that a backup's reserve has room again.
constexpr Duration kPollInterval = 20ms;
// Most transactions end sooner, and their groups never ask for the outcome.
constexpr Duration kOutcomeDelay = 100ms;
constexpr Duration kOutcomeTimeout = 10s;
constexpr Duration kTicketPollInterval = 2ms;
// The client repeats a raise after Refusal::kBusy, and a write on a full cluster must fail soon.
constexpr Duration kMaxRaiseWait = 2s;
constexpr size_t kMaxCountedPages = 8;
constexpr size_t kMaxCountedRanges = 1024;

using Purpose = TransactionParticipant::Purpose;

Admission request_admission(ReplicatedLog& log, Purpose purpose) {
  if (purpose == Purpose::kRead) return Admission::kAdmitted;
  if (purpose == Purpose::kEnd) return log.request_tombstone_admission(ReserveUse::kEnding);
  return log.request_tombstone_admission(purpose == Purpose::kBegin ? ReserveUse::kFreeing
                                                                    : ReserveUse::kLimited);
}

Future<Status> append_prepare(WriteOrderer& orderer, const FileLayout& layout,
                              TransactionNumber transaction) {
  return append_register(orderer, layout.inode, FileRegister::kTransaction,
                         encode_prepared(transaction, layout.group_count));
}

bool has_lost_file(const GroupEntry& group, InodeId inode) {
  return group.is_lost || inode < group.first_inode;
}

}  // namespace

// A register hides no byte, so no write compares its start with that of this record.
Future<Status> append_register(WriteOrderer& orderer, InodeId inode, FileRegister file_register,
                               uint64_t value) {
  return orderer.append_tombstone(make_register_inode(inode, file_register),
                                  encode_register_value(value), {}, TimePoint::max());
}

Task<StatusOr<TransactionParticipant::WritableFile>> TransactionParticipant::wait_for_file(
    GroupId group, FileLayout layout, TimePoint deadline, Purpose purpose) {
  while (true) {
    const StatusOr<bool> can_serve = groups_.can_serve(group, layout.inode);
    LDFS_CO_RETURN_IF_ERROR(can_serve.status());
    WriteOrderer* const orderer = *can_serve ? writes_.find_active_orderer(group) : nullptr;
    Admission admission = Admission::kWaiting;
    if (orderer != nullptr && !orderer->get_active_log()->has_uncommitted_register(layout.inode)) {
      if (const auto state = find_file_state(context_.store, group, layout)) {
        admission = request_admission(*orderer->get_active_log(), purpose);
        if (admission == Admission::kAdmitted) co_return WritableFile{*orderer, *state};
      } else if ((co_await load_file_state(context_.store, group, layout)).ok()) {
        continue;
      }
    }
    if (context_.now() >= deadline) {
      co_return admission == Admission::kFull
          ? make_error(ENOSPC, "a server of group {} has no space for a tombstone", group)
          : make_refusal(Refusal::kBusy, "group {} is not writable", group);
    }
    co_await groups_.get_state(group).changed.wait_for(kPollInterval);
  }
}

// A truncate's tombstone cancels the tickets, so a series of truncates would starve a slow writer.
Task<StatusOr<TransactionParticipant::WritableFile>> TransactionParticipant::wait_for_prepare(
    GroupId group, FileLayout layout, bool frees_space, TimePoint deadline) {
  for (std::optional<uint64_t> last_ticket;;) {
    StatusOr<WritableFile> file = co_await wait_for_file(
        group, layout, deadline, frees_space ? Purpose::kBegin : Purpose::kBeginLimited);
    if (!file.ok() || file->state.is_prepared) co_return file;
    if (!last_ticket) last_ticket = file->orderer.get_last_ticket_number();
    if (!file->orderer.has_priority_ticket(layout.inode, *last_ticket)) co_return file;
    hit_probe<"server.prepare_waits_for_ticket">();
    co_await sleep_for(context_.runtime.clock, kTicketPollInterval);
  }
}

// To a late write, a tombstone is as old as the last truncate for which it stands: that of its own
// transaction, or that of the tombstone that it hides.
Future<Status> TransactionParticipant::append_size(const WritableFile& file, GroupId group,
                                                   InodeId inode, const TransactionOutcome& outcome,
                                                   const WriteId& write_id) {
  LDFS_CHECK(file.state.is_prepared && file.state.transaction == outcome.transaction,
             "group {} sets the size of inode {} outside transaction {}", group, inode,
             outcome.transaction);
  // It takes a proof that a truncate is younger to refuse a write.
  const auto get_start_time = [&, now = context_.now()](const StartOrigin& origin) {
    return groups_.get_state(group)
        .ages.find_min_start_time(origin, now)
        .value_or(now - kMaxTombstoneAge);
  };
  StartOrigin origin{file.state.size.newest_tombstone};
  if (outcome.may_be_truncate) {
    origin = std::ranges::max(origin, {file.state.prepare_version, outcome.join_delay}, {},
                              get_start_time);
  }
  return file.orderer.append_tombstone(inode, outcome.size.value(), write_id,
                                       get_start_time(origin), origin);
}

Future<Status> TransactionParticipant::append_outcome(const WritableFile& file, GroupId group,
                                                      const FileLayout& layout,
                                                      const TransactionOutcome& outcome) {
  const InodeId inode = layout.inode;
  const TransactionNumber transaction = file.state.transaction;
  LDFS_CHECK(file.state.is_prepared, "group {} ends transaction {} of inode {} twice", group,
             transaction, inode);
  if (outcome.transaction != transaction || !outcome.size) {
    hit_probe<"server.transaction_aborted">();
    return append_register(file.orderer, inode, FileRegister::kTransaction,
                           encode_aborted(transaction, layout.group_count));
  }
  const uint64_t end =
      std::max(file.state.size.size, file.orderer.get_active_log()->find_uncommitted_end(inode));
  if (outcome.may_be_truncate || end > *outcome.size) append_size(file, group, inode, outcome, {});
  return append_register(file.orderer, inode, FileRegister::kGeneration, transaction);
}

// Each of these loops ignores the result of its records: the next pass finds what has committed.
Task<StatusOr<PrepareFileReply>> TransactionParticipant::handle(PrepareFileRequest request) {
  const auto& [group, layout, may_forward, timeout] = request.target;
  if (may_forward && !groups_.is_primary(group))
    co_return co_await caller_.forward_request(request);
  const TimePoint deadline = context_.now() + clamp_duration(timeout);
  while (true) {
    const StatusOr<WritableFile> file =
        co_await wait_for_prepare(group, layout, request.frees_space, deadline);
    LDFS_CO_RETURN_IF_ERROR(file.status());
    const FileState& state = file->state;
    if (state.transaction == request.transaction && state.is_prepared)
      co_return PrepareFileReply{state.size.size, file->is_short_of_space()};
    if (state.transaction >= request.transaction) {
      co_return make_refusal(Refusal::kConditionFailed,
                             "group {} has reached transaction {}, expected less than {}", group,
                             state.transaction, request.transaction);
    }
    if (state.is_prepared) append_outcome(*file, group, layout, request.previous_outcome);
    (co_await append_prepare(file->orderer, layout, request.transaction)).IgnoreError();
  }
}

Task<StatusOr<EmptyReply>> TransactionParticipant::handle(FinishFileRequest request) {
  const auto& [group, layout, may_forward, timeout] = request.target;
  if (may_forward && !groups_.is_primary(group))
    co_return co_await caller_.forward_request(request);
  LDFS_CO_RETURN_IF_ERROR(co_await finish_transaction(group, layout, request.outcome,
                                                      context_.now() + clamp_duration(timeout)));
  co_return EmptyReply{};
}

Task<StatusOr<GetDataAgeReply>> TransactionParticipant::handle(GetDataAgeRequest request) {
  const auto& [group, layout, may_forward, timeout] = request.target;
  if (may_forward && !groups_.is_primary(group))
    co_return co_await caller_.forward_request(request);
  const TimePoint deadline = context_.now() + clamp_duration(timeout);
  const RangeList range(request.size, kMaxFileSize);
  while (true) {
    LDFS_CO_RETURN_IF_ERROR(
        (co_await wait_for_file(group, layout, deadline, Purpose::kRead)).status());
    // Until the ages have been copied, old records may look new.
    if (groups_.find_age_source(group))
      co_return make_refusal(Refusal::kBusy, "group {} is copying the ages of its records", group);
    if (const auto versions = context_.store.find_newer_versions(group, layout.inode, range, {})) {
      GetDataAgeReply reply;
      const std::vector<Version> tombstones =
          context_.store.list_newer_tombstones(group, layout.inode, range, {});
      for (const Version version : *versions) {
        if (!std::ranges::binary_search(tombstones, version)) reply.data_version = version;
      }
      if (!versions->empty()) {
        groups_.get_state(group).ages.merge_file_into(reply.ages, layout.inode, versions->back(),
                                                      groups_.get_entry(group).epoch_ends,
                                                      context_.now());
      }
      co_return reply;
    }
    LDFS_CO_RETURN_IF_ERROR(co_await context_.store.load_index(group, layout.inode, range));
  }
}

Task<StatusOr<GetFileUseReply>> TransactionParticipant::handle(GetFileUseRequest request) {
  const auto& [group, layout, may_forward, timeout] = request.target;
  if (may_forward && !groups_.is_primary(group))
    co_return co_await caller_.forward_request(request);
  const StatusOr<WritableFile> file = co_await wait_for_file(
      group, layout, context_.now() + clamp_duration(timeout), Purpose::kRead);
  LDFS_CO_RETURN_IF_ERROR(file.status());
  GetFileUseReply reply{file->state.is_unused(), 0, file->is_short_of_space(),
                        context_.get_server_time(context_.now())};
  const ByteRange cut_range{request.size, std::max(request.size, file->state.size.size)};
  if (cut_range.empty()) co_return reply;
  // The size may come from a tombstone.
  const auto versions = context_.store.find_newer_versions(
      group, layout.inode, RangeList(request.size, kMaxFileSize), {});
  if (versions && versions->empty()) co_return reply;
  const StatusOr<uint64_t> byte_count =
      co_await context_.store.count_file_bytes(group, layout.inode, kMaxCountedPages);
  LDFS_CO_RETURN_IF_ERROR(byte_count.status());
  reply.max_cut_bytes = *byte_count;
  if (request.size == 0) co_return reply;
  // The bytes below `request.size` stay, so they must not qualify a truncate for the reserve.
  const StatusOr<DataMap> map =
      co_await context_.store.map_data(group, layout.inode, cut_range, kMaxCountedRanges);
  LDFS_CO_RETURN_IF_ERROR(map.status());
  uint64_t mapped_bytes = 0;
  for (const ByteRange& range : map->ranges) mapped_bytes += range.size();
  reply.max_cut_bytes = std::min(*byte_count, mapped_bytes);
  co_return reply;
}

Task<StatusOr<EmptyReply>> TransactionParticipant::handle(MarkTruncateRequest request) {
  const auto& [group, layout, may_forward, timeout] = request.target;
  if (may_forward && !groups_.is_primary(group))
    co_return co_await caller_.forward_request(request);
  const TimePoint deadline = context_.now() + clamp_duration(timeout);
  TimePoint call_start_time = context_.now() - clamp_duration(request.call_age);
  if (const auto [clock_id, time] = request.min_start_time; clock_id == context_.get_clock_id())
    call_start_time =
        std::clamp(TimePoint(time), call_start_time - kMaxTombstoneAge, call_start_time);
  while (true) {
    const StatusOr<WritableFile> file =
        co_await wait_for_file(group, layout, deadline, Purpose::kBegin);
    LDFS_CO_RETURN_IF_ERROR(file.status());
    WriteOrderer& orderer = file->orderer;
    if (!file->state.is_unused() ||
        orderer.get_active_log()->find_uncommitted_end(layout.inode) > 0) {
      hit_probe<"server.unused_group_was_written">();
      co_return make_refusal(Refusal::kConditionFailed, "group {} has a record of inode {}", group,
                             layout.inode);
    }
    if (!orderer.try_load_markers()) {
      (co_await context_.store.get_file_size(group, kTruncateMarkerInode)).IgnoreError();
      continue;
    }
    // An append that rests on an earlier size query would land past the new end of the file.
    groups_.get_state(group).append_runs.record_hole_read(layout.inode, orderer.get_fence());
    hit_probe<"server.truncate_marked">();
    if ((co_await orderer.append_truncate_marker(layout.inode, call_start_time)).ok())
      co_return EmptyReply{};
  }
}

Task<Status> TransactionParticipant::finish_transaction(GroupId group, FileLayout layout,
                                                        TransactionOutcome outcome,
                                                        TimePoint deadline) {
  while (true) {
    const StatusOr<WritableFile> file =
        co_await wait_for_file(group, layout, deadline, Purpose::kEnd);
    if (get_errno(file.status()) == ENOSPC) {
      TransactionOutcome& unwritten = unwritten_outcomes_[{group, layout.inode}];
      if (unwritten.transaction < outcome.transaction) unwritten = outcome;
    } else if (file.ok()) {
      unwritten_outcomes_.erase({group, layout.inode});
    }
    LDFS_CO_RETURN_IF_ERROR(file.status());
    if (!file->state.is_prepared || file->state.transaction != outcome.transaction)
      co_return OkStatus();
    (co_await append_outcome(*file, group, layout, outcome)).IgnoreError();
  }
}

bool TransactionParticipant::try_apply_unwritten_outcome(GroupId group, InodeId inode,
                                                         FileState& state) const {
  const auto found = unwritten_outcomes_.find({group, inode});
  if (found == unwritten_outcomes_.end()) return false;
  const TransactionOutcome& outcome = found->second;
  if (outcome.transaction != state.transaction ||
      state.size.size > outcome.size.value_or(kMaxFileSize))
    return false;
  hit_probe<"server.unwritten_outcome_applied">();
  state.is_prepared = false;
  if (outcome.size) state.generation = outcome.transaction;
  return true;
}

Status TransactionParticipant::request_outcome(GroupId group, const FileLayout& layout) {
  if (const GroupEntry& home = groups_.get_entry(locate_home_group(layout));
      has_lost_file(home, layout.inode)) {
    return make_error(EIO, "the outcome of a change of the file's size was in the lost group {}",
                      home.id);
  }
  if (fetching_files_.contains({group, layout.inode})) return OkStatus();
  const std::optional<FileState> state = find_file_state(context_.store, group, layout);
  fetching_files_.emplace(group, layout.inode);
  tasks_.spawn(fetch_outcome(group, layout, state ? state->transaction : 0));
  return OkStatus();
}

// A request that still waits afterwards calls request_outcome() again.
Task<> TransactionParticipant::fetch_outcome(GroupId group, FileLayout layout,
                                             TransactionNumber transaction) {
  co_await sleep_for(context_.runtime.clock, kOutcomeDelay);
  const TimePoint deadline = context_.now() + kOutcomeTimeout;
  const StatusOr<FileState> state = co_await load_file_state(context_.store, group, layout);
  if (state.ok() && state->is_prepared && state->transaction == transaction) {
    const StatusOr<TransactionOutcome> outcome = co_await caller_.call_primary(
        GetOutcomeRequest{{locate_home_group(layout), layout}, transaction}, deadline);
    if (outcome.ok()) {
      hit_probe<"server.transaction_outcome_fetched">();
      (co_await finish_transaction(group, layout, *outcome, deadline)).IgnoreError();
    }
  }
  fetching_files_.erase({group, layout.inode});
}

Task<Status> TransactionParticipant::resolve_file(GroupId group, InodeId inode,
                                                  uint32_t group_count, TimePoint deadline) {
  const FileLayout layout{.inode = inode, .group_count = group_count};
  const StatusOr<FileState> state = co_await load_file_state(context_.store, group, layout);
  if (!state.ok() || !state->is_prepared) co_return state.status();
  StatusOr<TransactionOutcome> outcome = co_await caller_.call_primary(
      GetOutcomeRequest{{locate_home_group(layout), layout}, state->transaction}, deadline);
  LDFS_CO_RETURN_IF_ERROR(outcome.status());
  // Without the stripe size, the group cannot tell whether it may omit the tombstone.
  outcome->may_be_truncate = true;
  co_return co_await finish_transaction(group, layout, *outcome, deadline);
}

// The number leaves this process only after its commit, so no other transaction has it.
Task<StatusOr<FileState>> TransactionParticipant::begin_transaction(FileLayout layout,
                                                                    bool frees_space,
                                                                    TimePoint deadline) {
  const GroupId group = locate_home_group(layout);
  const StatusOr<WritableFile> file =
      co_await wait_for_prepare(group, layout, frees_space, deadline);
  LDFS_CO_RETURN_IF_ERROR(file.status());
  const FileState& state = file->state;
  if (state.is_prepared)
    append_outcome(*file, group, layout,
                   get_outcome(context_.store, layout, state, state.transaction));
  const TransactionNumber transaction = state.transaction + 1;
  LDFS_CO_RETURN_IF_ERROR(co_await append_prepare(file->orderer, layout, transaction));
  co_return co_await read_home_state(layout, transaction, context_.now());
}

Task<Status> TransactionParticipant::commit_decision(FileLayout layout, FileState prepared,
                                                     TransactionOutcome outcome, bool is_final,
                                                     TimePoint deadline) {
  const GroupId group = locate_home_group(layout);
  const StatusOr<WritableFile> file =
      co_await wait_for_file(group, layout, deadline, Purpose::kEnd);
  LDFS_CO_RETURN_IF_ERROR(file.status());
  // The primary of an epoch in between may have told a group that the transaction has aborted.
  if (file->orderer.get_fence().epoch != prepared.prepare_version.epoch ||
      !file->state.is_prepared || file->state.transaction != outcome.transaction) {
    hit_probe<"server.transaction_outlived_epoch">();
    co_return make_refusal(Refusal::kBusy, "epoch {} of group {} has ended",
                           prepared.prepare_version.epoch, group);
  }
  const Future<Status> decision =
      append_size(*file, group, layout.inode, outcome,
                  make_decision_id(layout.inode, outcome.transaction, outcome.may_be_truncate,
                                   outcome.size.value()));
  co_return co_await (is_final ? append_register(file->orderer, layout.inode,
                                                 FileRegister::kGeneration, outcome.transaction)
                               : decision);
}

Task<StatusOr<TransactionOutcome>> TransactionParticipant::end_transaction(
    FileLayout layout, TransactionNumber transaction, Duration join_delay, TimePoint deadline) {
  const StatusOr<FileState> state = co_await read_home_state(layout, transaction, deadline);
  LDFS_CO_RETURN_IF_ERROR(state.status());
  // Another primary has run a later transaction in the meantime, whose decision hides this one's.
  if (state->transaction != transaction) {
    co_return make_refusal(Refusal::kBusy, "transaction {} has followed transaction {}",
                           state->transaction, transaction);
  }
  TransactionOutcome outcome = get_outcome(context_.store, layout, *state, transaction);
  outcome.join_delay = join_delay;
  LDFS_CO_RETURN_IF_ERROR(
      co_await finish_transaction(locate_home_group(layout), layout, outcome, deadline));
  co_return outcome;
}

// A running transaction has fixed its groups, so the bound waits for its end.
Task<StatusOr<uint32_t>> TransactionParticipant::raise_stripe_bound(FileLayout layout,
                                                                    uint32_t bound,
                                                                    TimePoint deadline) {
  const GroupId group = locate_home_group(layout);
  while (true) {
    // A committed bound is valid whatever the state of the group.
    const StatusOr<FileState> committed = co_await load_file_state(context_.store, group, layout);
    if (committed.ok() && committed->stripe_bound >= bound &&
        (bound != 0 || groups_.can_serve(group, layout.inode).value_or(false))) {
      co_return committed->stripe_bound;
    }
    const StatusOr<WritableFile> file = co_await wait_for_file(
        group, layout, std::min(deadline, context_.now() + kMaxRaiseWait), Purpose::kBeginLimited);
    LDFS_CO_RETURN_IF_ERROR(file.status());
    if (file->state.stripe_bound >= bound) co_return file->state.stripe_bound;
    // A bound never decreases, and each size query asks all groups below it.
    for (const GroupId other : list_other_groups(layout, bound)) {
      if (!has_lost_file(groups_.get_entry(other), layout.inode)) continue;
      hit_probe<"server.stripe_bound_refused">();
      co_return make_error(EIO, "the file cannot grow, because its group {} is lost", other);
    }
    if (!file->state.is_prepared) {
      hit_probe<"server.stripe_bound_raised">();
      (co_await append_register(file->orderer, layout.inode, FileRegister::kStripeBound, bound))
          .IgnoreError();
    } else if (context_.now() < deadline) {
      LDFS_CO_RETURN_IF_ERROR(request_outcome(group, layout));
      co_await groups_.get_state(group).changed.wait_for(kOutcomeDelay);
    } else {
      co_return make_refusal(Refusal::kBusy, "transaction {} of inode {} has not ended",
                             file->state.transaction, layout.inode);
    }
  }
}

Task<StatusOr<FileState>> TransactionParticipant::read_home_state(FileLayout layout,
                                                                  TransactionNumber transaction,
                                                                  TimePoint deadline) {
  const GroupId group = locate_home_group(layout);
  const StatusOr<WritableFile> file =
      co_await wait_for_file(group, layout, deadline, Purpose::kRead);
  LDFS_CO_RETURN_IF_ERROR(file.status());
  if (file->state.transaction >= transaction) co_return file->state;
  // This process has missed the end of its epoch.
  co_return make_refusal(Refusal::kNotPrimary, "group {} has no transaction {} of inode {} here",
                         group, transaction, layout.inode);
}

}  // namespace ldfs
