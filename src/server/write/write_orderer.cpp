#include "server/write/write_orderer.h"

#include "common/probe.h"
#include "common/system_inode.h"
#include "replication/epoch_history.h"
#include "server/transactions/file_state.h"

namespace ldfs {
namespace {

constexpr Duration kPollInterval = 20ms;
// Longer than an epoch change takes.
constexpr Duration kMinMemoryHoldTime = 500ms;

}  // namespace

WriteOrderer::WriteOrderer(ServerContext& context, GroupTable& groups, Owner& owner, GroupId group)
    : context_(context),
      groups_(groups),
      owner_(owner),
      group_(group),
      processing_(context.runtime.clock, [this] { process_waiting(); }),
      timer_(context.runtime.clock) {}

Version WriteOrderer::get_fence() const {
  return log_ ? log_->get_last_version() : Version{groups_.get_entry(group_).write_epoch, 0};
}

void WriteOrderer::submit(WriteAttempt&& attempt) {
  if (const Ticket* ticket = find_ticket(attempt)) {
    ticket_round_trip_ += (context_.now() - ticket->issue_time - ticket_round_trip_) / 8;
  }
  // A ticket or a reservation would expire in the bulk queue.
  const WriteRequest& request = attempt.request;
  const bool needs_window = request.is_bulk && request.ticket == 0 &&
                            request.payload_source != PayloadSource::kTicket &&
                            !request.has_unanswered_attempt && !attempt.is_resend_reservation;
  if (needs_window && (has_waiting_attempts() || !is_active_ || !log_->has_bulk_room())) {
    hit_probe<"server.bulk_write_queued">();
    bulk_queue_.push_back(std::move(attempt));
  } else {
    // The writes that wait for space may need a removal in the namespace journal.
    const bool is_system_write = is_system_inode(attempt.target.inode);
    const bool may_pass = waiting_.empty() || attempt.is_resend_reservation || is_system_write;
    if (may_pass && try_order(attempt) == Outcome::kDone) return;
    // In the order of their tickets, one pass appends all attempts that wait for each other.
    auto position = is_system_write ? waiting_.begin() : waiting_.end();
    while (request.ticket != 0 && position != waiting_.begin() &&
           std::prev(position)->request.ticket > request.ticket) {
      --position;
    }
    waiting_.insert(position, std::move(attempt));
  }
  processing_.schedule();
}

Future<Status> WriteOrderer::append_tombstone(InodeId inode, uint64_t size, const WriteId& write_id,
                                              TimePoint start_time,
                                              std::optional<StartOrigin> start_origin) {
  const Future<Status> completion(context_.runtime.clock);
  const TimePoint now = context_.now();
  append_record({.target = {inode, {size, kMaxFileSize}},
                 .write_id = write_id,
                 .arrival_time = now,
                 .max_start_time = std::min(start_time, now),
                 .completion = completion,
                 .start_origin = start_origin},
                nullptr);
  return completion;
}

bool WriteOrderer::try_load_markers() {
  if (markers_) return true;
  const auto stored = context_.store.find_file_size(group_, kTruncateMarkerInode);
  if (stored) markers_.emplace(stored->newest_tombstone);
  return stored.has_value();
}

Future<Status> WriteOrderer::append_truncate_marker(InodeId inode, TimePoint start_time) {
  Future<Status> completion = append_tombstone(kTruncateMarkerInode, encode_register_value(0),
                                               make_marker_id(inode), start_time);
  markers_.value().add_marker(inode, log_->get_last_version());
  tickets_.consume({inode, {0, kMaxFileSize}}, nullptr);
  return completion;
}

bool WriteOrderer::has_priority_ticket(InodeId inode, uint64_t max_number) {
  const Ticket next_ticket{.number = max_number + 1};
  return tickets_.find_priority_deadline({inode, {0, kMaxFileSize}}, &next_ticket, context_.now())
      .has_value();
}

void WriteOrderer::answer_committed(const WriteAttempt& attempt) {
  if (!attempt.completion) {
    send_reply(attempt, std::nullopt);
    return;
  }
  // The requests that have waited for a transaction go first, so that the next one starves none.
  if (has_waiting_attempts()) processing_.schedule();
  groups_.get_state(group_).changed.notify_all();
  attempt.completion->set_value(OkStatus());
}

void WriteOrderer::advance(uint64_t durable_sequence) {
  if (!is_active_) return;
  LDFS_CHECK(log_->get_uncommitted().empty() || !groups_.is_sealed(group_),
             "group {} commits in a sealed epoch", group_);
  for (const WriteAttempt& attempt : log_->commit(durable_sequence)) answer_committed(attempt);
  if (has_waiting_attempts()) processing_.schedule();
}

void WriteOrderer::handle_group_change() {
  const GroupEntry& entry = groups_.get_entry(group_);
  const bool is_primary = groups_.is_primary(group_);
  // Obtained before the old log is destroyed, so that links to remaining backups stay connected.
  std::vector<std::shared_ptr<BackupLink>> links;
  for (size_t index = 1; is_primary && index < entry.members.size(); ++index) {
    links.push_back(owner_.get_link(entry.members[index], group_));
  }
  if (log_ && (!is_primary || log_->get_epoch() != entry.write_epoch)) finish_epoch();
  if (!log_ && is_primary && entry.is_writable()) {
    log_ = std::make_unique<ReplicatedLog>(context_, group_, entry.epoch, links);
    if (entry.epoch > 1) ++context_.metrics.epoch_change_count;
  }
  is_active_ = log_ && !entry.awaits_copy && groups_.is_active(group_, log_->get_epoch());
  if (log_ && !is_active_) {
    // The sealed log no longer grows, and may wait indefinitely for a successor.
    for (UncommittedWrite& write : log_->get_uncommitted()) write.attempt.reservation.reset();
  }
  if (has_waiting_attempts()) processing_.schedule();
}

// Each member of the next writable epoch has the records up to the end index, so they are
// committed.
void WriteOrderer::finish_epoch() {
  const std::unique_ptr<ReplicatedLog> log = std::move(log_);
  markers_.reset();
  tickets_.clear();
  reservations_.clear();
  const std::optional<uint64_t> end_index =
      find_end_index(groups_.get_entry(group_), log->get_epoch());
  const auto first_waiting = waiting_.begin();
  for (UncommittedWrite& write : log->get_uncommitted()) {
    if (end_index && write.record.extent.version.index <= *end_index) {
      hit_probe<"server.tail_acknowledged">();
      answer_committed(write.attempt);
    } else if (write.attempt.completion) {
      write.attempt.completion->set_value(make_refusal(
          Refusal::kInterrupted, "epoch {} of group {} has ended", log->get_epoch(), group_));
    } else if (!end_index) {
      write.attempt.send_error(make_refusal(Refusal::kInterrupted,
                                            "epoch {} of group {} has no known end index",
                                            log->get_epoch(), group_));
    } else {
      hit_probe<"server.tail_discarded">();
      waiting_.insert(first_waiting, std::move(write.attempt));
    }
  }
}

void WriteOrderer::release_memory() {
  const bool is_available = is_active_ && groups_.is_complete(group_);
  const TimePoint now = context_.now();
  remove_attempts([&](const WriteAttempt& attempt) {
    // The transaction's own messages may need the memory.
    if (!attempt.waits_for_transaction &&
        (is_available || now - attempt.arrival_time < kMinMemoryHoldTime)) {
      return false;
    }
    hit_probe<"server.waiting_write_released">();
    attempt.send_error(make_refusal(Refusal::kBusy, "group {} is not writable", group_));
    return true;
  });
}

void WriteOrderer::remove_attempts(absl::FunctionRef<bool(WriteAttempt&)> predicate) {
  waiting_.remove_if(predicate);
  bulk_queue_.remove_if(predicate);
}

void WriteOrderer::process_waiting() {
  const size_t initial_count = waiting_.size();
  auto position = waiting_.begin();
  while (position != waiting_.end()) {
    const Outcome outcome = try_order(*position);
    if (outcome == Outcome::kBlocked) break;
    position = outcome == Outcome::kDone ? waiting_.erase(position) : std::next(position);
  }
  // An append may have consumed the ticket that an earlier attempt in the list was waiting behind.
  if (!waiting_.empty() && waiting_.size() < initial_count) processing_.schedule();
  if (position == waiting_.end()) process_bulk_queue();
  if (has_waiting_attempts()) schedule_timer(context_.now() + kPollInterval);
}

void WriteOrderer::process_bulk_queue() {
  while (!bulk_queue_.empty() && (!is_active_ || log_->has_bulk_room())) {
    const Outcome outcome = try_order(bulk_queue_.front());
    if (outcome == Outcome::kBlocked) return;
    if (outcome == Outcome::kDeferred) waiting_.push_back(std::move(bulk_queue_.front()));
    bulk_queue_.pop_front();
  }
}

void WriteOrderer::schedule_timer(TimePoint deadline) {
  if (timer_.is_pending() && timer_deadline_ <= deadline) return;
  timer_deadline_ = deadline;
  timer_.start(deadline - context_.now(), [this] { handle_timer(); });
}

void WriteOrderer::handle_timer() {
  const TimePoint now = context_.now();
  remove_attempts([&](const WriteAttempt& attempt) { return attempt.drop_if_abandoned(now); });
  process_waiting();
  context_.metrics.refused_stale_write_count += tickets_.remove_expired(now);
  if (!tickets_.empty()) schedule_timer(now + kTicketLifetime);
}

WriteOrderer::Outcome WriteOrderer::try_order(WriteAttempt& attempt) {
  if (attempt.drop_if_abandoned(context_.now())) return Outcome::kDone;
  const StatusOr<bool> can_serve = groups_.can_serve(group_, attempt.target.inode);
  if (!can_serve.ok()) {
    attempt.send_error(can_serve.status());
    return Outcome::kDone;
  }
  if (!*can_serve || !is_active_) return Outcome::kBlocked;
  if (attempt.staging_transaction != 0) return try_stage_append(attempt);
  if (const std::optional<Outcome> outcome = wait_for_transaction(attempt)) return *outcome;
  if (attempt.append_condition) return try_order_at_end(attempt);
  if (!try_load_markers()) return start_index_load(attempt);

  context_.metrics.refused_stale_write_count += tickets_.remove_expired(context_.now());
  if (const Ticket* ticket = find_ticket(attempt);
      ticket && !attempt.request.requires_fence && wait_for_priority(attempt.target, ticket))
    return Outcome::kDeferred;
  const std::optional<NewerRecords> newer = find_records_above_fence(attempt, attempt.target);
  if (!newer) return start_index_load(attempt);
  if (attempt.is_resend_reservation) {
    reserve_resend(attempt, *newer);
    return Outcome::kDone;
  }
  if (newer->has_own_uncommitted) return Outcome::kDeferred;
  // A record's version is above its own fence, so a piece without newer records is no duplicate.
  if (!newer->versions.empty() && answer_resend(attempt)) return Outcome::kDone;
  if (attempt.request.accepts_equal_bytes) return try_order_if_equal(attempt, newer->versions);
  return resolve_tickets(attempt, newer->versions);
}

std::optional<WriteOrderer::Outcome> WriteOrderer::wait_for_transaction(WriteAttempt& attempt) {
  if (attempt.is_resend_reservation) return std::nullopt;
  const InodeId inode = attempt.target.inode;
  const std::optional<bool> is_prepared = find_is_prepared(context_.store, group_, inode);
  if (!is_prepared) return start_index_load(attempt);
  attempt.waits_for_transaction = *is_prepared || log_->has_uncommitted_register(inode);
  if (!attempt.waits_for_transaction) return std::nullopt;
  hit_probe<"server.write_waits_for_transaction">();
  const Status status = *is_prepared
                            ? owner_.handle_prepared_file(group_, attempt.request.capability.layout)
                            : OkStatus();
  if (status.ok()) return Outcome::kDeferred;
  attempt.send_error(status);
  return Outcome::kDone;
}

std::optional<Version> WriteOrderer::find_applied_version(const WriteAttempt& attempt) const {
  const std::optional<Version> version = context_.store.find_applied(group_, attempt.write_id);
  if (version || attempt.request.combined_number == 0) return version;
  return context_.store.find_applied(group_, attempt.get_combined_id());
}

bool WriteOrderer::answer_resend(WriteAttempt& attempt) {
  const std::optional<Version> version = find_applied_version(attempt);
  if (!version) return false;
  attempt.record_version = *version;
  hit_probe<"server.duplicate_write">();
  ++context_.metrics.duplicate_write_count;
  send_reply(attempt, std::nullopt);
  return true;
}

bool WriteOrderer::may_have_expired(const WriteRequest& request) const {
  if (!request.has_unanswered_attempt ||
      request.fence >= context_.store.get_expired_version(group_)) {
    return false;
  }
  hit_probe<"server.write_id_expired">();
  return true;
}

std::optional<std::vector<Version>> WriteOrderer::find_newer_versions(InodeId inode,
                                                                      const RangeList& ranges,
                                                                      Version fence) const {
  auto versions = context_.store.find_newer_versions(group_, inode, ranges, fence);
  if (!versions || !markers_ || is_system_inode(inode)) return versions;
  if (const Version marker = markers_->get_version(inode); marker > fence)
    versions->insert(std::ranges::upper_bound(*versions, marker), marker);
  return versions;
}

std::optional<WriteOrderer::NewerRecords> WriteOrderer::find_records_above_fence(
    const WriteAttempt& attempt, const FileRange& target) {
  const Version fence = attempt.request.fence;
  auto committed = find_newer_versions(target.inode, target.get_ranges(), fence);
  if (!committed) return std::nullopt;
  NewerRecords newer{std::move(*committed)};
  for (const UncommittedWrite& write : log_->get_uncommitted()) {
    if (!write.attempt.target.overlaps(target)) continue;
    if (write.record.extent.version > fence) newer.versions.push_back(write.record.extent.version);
    if (attempt.is_written_by(write.record.write_id)) newer.has_own_uncommitted = true;
  }
  return newer;
}

bool WriteOrderer::wait_for_priority(const FileRange& target, const Ticket* ticket) {
  const auto deadline = tickets_.find_priority_deadline(target, ticket, context_.now());
  if (deadline) schedule_timer(*deadline);
  return deadline.has_value();
}

WriteOrderer::Outcome WriteOrderer::try_append(WriteAttempt& attempt, const Ticket* ticket) {
  const auto shadow = find_shadow_reference(context_.store, group_, attempt.target.inode);
  if (!shadow) return start_index_load(attempt);
  if (const Status status = check_encoding_generation(attempt.request.capability, *shadow);
      !status.ok()) {
    attempt.send_error(status);
    return Outcome::kDone;
  }
  if (!context_.quota_guard.admit_write(attempt.request.capability)) {
    hit_probe<"server.over_quota">();
    ++context_.metrics.over_quota_count;
    attempt.send_error(make_error(
        EDQUOT, "the file's owner or directory has reached its quota; see `ldfs quota show`"));
    return Outcome::kDone;
  }
  if (!reservations_.admit_append(attempt.write_id, attempt.target, context_.now())) {
    // A waiting attempt would hold request memory that the resend may need.
    hit_probe<"server.write_delayed_for_resend">();
    attempt.send_error(make_refusal(Refusal::kBusy, "the range is reserved for a resend"));
    return Outcome::kDone;
  }
  const Admission admission = log_->request_admission(attempt);
  if (no_space_policy_.record_admission(admission, attempt, context_.now()))
    return send_no_space_error(attempt);
  if (admission != Admission::kAdmitted) return Outcome::kBlocked;

  // A delay of the resend must not make it look younger than the calls that have waited for it.
  attempt.max_start_time =
      std::min(attempt.get_start_time(), reservations_.get_start_time(attempt.write_id));
  reservations_.remove_write(attempt.write_id);
  append_record(std::move(attempt), ticket);
  return Outcome::kDone;
}

void WriteOrderer::append_record(WriteAttempt&& attempt, const Ticket* ticket) {
  LDFS_CHECK(groups_.is_primary(group_) && groups_.is_active(group_, log_->get_epoch()),
             "group {} orders a record outside its active epoch", group_);
  tickets_.consume(attempt.target, ticket);
  const TimePoint start_time = attempt.max_start_time;
  attempt.record_version = {log_->get_epoch(), log_->get_last_version().index + 1};
  WriteAges& ages = groups_.get_state(group_).ages;
  ages.add_piece_starts(attempt.record_version, std::move(attempt.request.timing.piece_starts));
  log_->append(std::move(attempt));
  const Record& record = log_->get_uncommitted().back().record;
  ages.add_record(record.extent.version, record.write_id, start_time, context_.now(),
                  record.extent);
}

WriteOrderer::Outcome WriteOrderer::send_no_space_error(const WriteAttempt& attempt) {
  hit_probe<"server.no_space">();
  ++context_.metrics.no_space_count;
  attempt.send_error(make_error(ENOSPC, "a server of group {} has no space for {} bytes", group_,
                                attempt.request.payload.data.size()));
  return Outcome::kDone;
}

WriteOrderer::Outcome WriteOrderer::start_index_load(WriteAttempt& attempt) {
  tasks_.spawn(load_index(std::move(attempt)));
  return Outcome::kDone;
}

Task<> WriteOrderer::load_index(WriteAttempt attempt) {
  hit_probe<"server.index_load">();
  Store& store = context_.store;
  const InodeId inode = attempt.target.inode;
  const RangeList ranges = attempt.target.get_ranges();
  Status status;
  if (!markers_) status = (co_await store.get_file_size(group_, kTruncateMarkerInode)).status();
  if (is_active_ && groups_.can_serve(group_, inode).value_or(false)) try_load_markers();
  if (status.ok()) status = co_await store.load_index(group_, inode, ranges);
  if (status.ok() && (attempt.is_append() || !find_is_prepared(store, group_, inode) ||
                      !find_shadow_reference(store, group_, inode))) {
    status = co_await load_file_pages(store, group_, inode, ranges);
  }
  // An unreadable index shrinks the coverage, and the attempt then waits for the backfill.
  if (!status.ok()) co_await sleep_for(context_.runtime.clock, kPollInterval);
  waiting_.push_back(std::move(attempt));
  processing_.schedule();
}

}  // namespace ldfs
