#include "client/leases/lease_client.h"

#include <sys/file.h>

#include "client/backoff.h"
#include "client/data/size_querier.h"
#include "common/log.h"
#include "common/probe.h"
#include "protocol/namespace_messages.h"

namespace ldfs {
namespace {

// Longer than a manager holds any lease request.
constexpr Duration kRequestTimeout = 30s;
// Long enough for a change of the leading manager.
constexpr Duration kMaxFlushTime = 3s;
constexpr Duration kEndTimeout = 1s;
// Longer than the kernel takes from the reply to a close until it releases the description.
constexpr Duration kClosingDuration = 250ms;

// The managers refuse a lease to the credential, or to this release.
bool is_final_failure(const Status& status) {
  const int error_number = get_errno(status);
  return error_number == EUSERS || error_number == EACCES || error_number == EIO ||
         error_number == EPROTONOSUPPORT;
}

Status make_quota_error() {
  return make_error(ENFILE, "the credential has its share of the cluster's open files");
}

}  // namespace

StatusOr<LockRequest> make_flock_request(int operation) {
  const bool waits = (operation & LOCK_NB) == 0;
  switch (operation & ~LOCK_NB) {
    case LOCK_SH:
      return LockRequest{LockMode::kShared, waits};
    case LOCK_EX:
      return LockRequest{LockMode::kExclusive, waits};
    case LOCK_UN:
      return LockRequest{};
    default:
      return make_error(EINVAL, "operation is {}, expected LOCK_SH, LOCK_EX or LOCK_UN", operation);
  }
}

LeaseClient::LeaseClient(Clock& clock, ManagerChannel& managers, SizeQuerier& sizes)
    : clock_(clock),
      managers_(managers),
      sizes_(sizes),
      request_due_(clock),
      reply_applied_(clock),
      locks_(clock, [this] { request_due_.notify_all(); }) {
  tasks_.spawn(send_requests());
  tasks_.spawn(watch_locks());
  tasks_.spawn(watch_expiry_marker());
}

Status LeaseClient::check_file_count() const {
  if (files_.size() < kMaxOpenFilesPerLease) return OkStatus();
  return make_error(EMFILE, "the client has its limit of {} open files", kMaxOpenFilesPerLease);
}

Task<Status> LeaseClient::check_open_limits(TimePoint deadline) {
  LDFS_CO_RETURN_IF_ERROR(check_file_count());
  // The credential's other clients may have opened files since the last reply.
  if (lease_ != 0 && remaining_file_count_ >= kMaxOpenFilesPerLease) co_return OkStatus();
  is_renewal_forced_ = true;
  request_due_.notify_all();
  for (const uint64_t number = sequence_number_; flushed_sequence_number_ <= number;) {
    LDFS_CO_RETURN_IF_ERROR(co_await wait_for_reply(deadline));
  }
  co_return remaining_file_count_ != 0 ? OkStatus() : make_quota_error();
}

StatusOr<std::shared_ptr<FileDescription>> LeaseClient::add_description(
    const Capability& capability, bool is_created) {
  const InodeId inode = capability.layout.inode;
  if (!files_.contains(inode)) {
    if (!is_created) LDFS_RETURN_IF_ERROR(check_file_count());
    files_[inode] = std::make_shared<HeldFile>(capability);
    mark_file_unsent(inode);
  } else if (HeldFile& file = *files_[inode]; std::exchange(file.is_refused, false)) {
    file.deletion_history_start.reset();
    mark_file_unsent(inode);
  }
  files_[inode]->is_created |= is_created;
  ++files_[inode]->description_count;
  return std::shared_ptr<FileDescription>(
      new FileDescription{files_[inode], ++last_description_number_},
      [client = std::weak_ptr(self_)](FileDescription* description) {
        if (const auto self = client.lock()) (*self)->remove_description(*description);
        delete description;
      });
}

void LeaseClient::remove_description(FileDescription& description) {
  locks_.release_description(description.lock_keys);
  if (--description.file->description_count > 0) return;
  const InodeId inode = description.file->capability.layout.inode;
  files_.erase(inode);
  mark_file_unsent(inode);
}

void LeaseClient::mark_file_unsent(InodeId inode) {
  unsent_inodes_.insert(inode);
  request_due_.notify_all();
}

HeldFile* LeaseClient::find_file(InodeId inode) {
  const auto found = files_.find(inode);
  return found == files_.end() ? nullptr : found->second.get();
}

TimePoint LeaseClient::get_flush_deadline(Duration timeout) const {
  const TimePoint now = clock_.now();
  return std::min(now + timeout, unanswered_since_.value_or(now) + kMaxFlushTime);
}

Task<Status> LeaseClient::wait_for_reply(TimePoint deadline) {
  if (clock_.now() >= deadline) {
    co_return make_error(ETIMEDOUT, "the leading manager did not grant a lease{}",
                         last_failure_.ok() ? "" : ": " + get_message(last_failure_));
  }
  co_await reply_applied_.wait_for(deadline - clock_.now());
  co_return is_final_failure(last_failure_) ? last_failure_ : OkStatus();
}

Task<Status> LeaseClient::wait_until_registered(const HeldFile& file, TimePoint open_time,
                                                TimePoint deadline) {
  const Status status = co_await verify_registration(file, open_time, deadline);
  if (!file.is_created || get_errno(status) != ENOENT) co_return status;
  co_return make_error(ETIMEDOUT, "inode {} was created, and deleted before the open completed",
                       file.capability.layout.inode);
}

Task<Status> LeaseClient::verify_registration(const HeldFile& file, TimePoint open_time,
                                              TimePoint deadline) {
  while (!file.deletion_history_start || clock_.now() >= overdue_time_) {
    LDFS_CO_RETURN_IF_ERROR(co_await wait_for_reply(deadline));
  }
  if (file.is_refused) co_return make_quota_error();
  const InodeId inode = file.capability.layout.inode;
  if (file.is_deleted) co_return make_error(ENOENT, "inode {} was deleted during the open", inode);
  if (open_time >= file.deletion_history_start) co_return OkStatus();
  hit_probe<"client.open_verified">();
  const auto reply =
      co_await managers_.call(LookupRequest{.location = {.base = inode}}, deadline - clock_.now());
  co_return get_errno(reply.status()) == EACCES ? OkStatus() : reply.status();
}

Task<> LeaseClient::flush_changes(Duration timeout) {
  const TimePoint deadline = get_flush_deadline(timeout);
  const uint64_t sequence_number = sequence_number_ + (has_unsent_updates() ? 1 : 0);
  while (!tasks_.empty() && flushed_sequence_number_ < sequence_number && clock_.now() < deadline) {
    if (!co_await reply_applied_.wait_for(deadline - clock_.now()))
      log_warning("the managers did not confirm a change of the lease or its locks in time");
  }
}

Task<Status> LeaseClient::set_lock(FileDescription& description, LockRequest request,
                                   Duration timeout) {
  const TimePoint deadline = clock_.now() + timeout;
  const LockKey key{description.file->capability.layout.inode,
                    request.fcntl_owner ? LockKind::kFcntl : LockKind::kFlock,
                    request.fcntl_owner.value_or(description.number)};
  if (request.mode != LockMode::kUnlocked) {
    co_return co_await locks_.acquire_lock(description.lock_keys, key, request.mode, request.waits,
                                           deadline);
  }
  if (!locks_.has_lock(key)) co_return OkStatus();
  const LockKeySet keys{key};
  Status status = co_await locks_.confirm_locks(keys, deadline);
  locks_.release_lock(key);
  co_await flush_changes(deadline - clock_.now());
  co_return status;
}

Task<> LeaseClient::prepare_close(const FileDescription& description, uint64_t fcntl_owner,
                                  Duration timeout) {
  const InodeId inode = description.file->capability.layout.inode;
  const LockKey fcntl_key{inode, LockKind::kFcntl, fcntl_owner};
  const LockKey flock_key{inode, LockKind::kFlock, description.number};
  if (!locks_.has_lock(fcntl_key) && !locks_.has_lock(flock_key)) co_return;
  locks_.release_lock(fcntl_key);
  locks_.start_closing(flock_key, TimePoint::max());
  co_await flush_changes(timeout);
  locks_.start_closing(flock_key, clock_.now() + kClosingDuration);
  if (!tasks_.empty()) tasks_.spawn(end_closing(flock_key));
}

Task<> LeaseClient::end_closing(LockKey key) {
  co_await sleep_for(clock_, kClosingDuration);
  locks_.end_closing(key);
}

Task<StatusOr<LockMode>> LeaseClient::test_lock(LockKey key, Duration timeout) {
  const TimePoint deadline = clock_.now() + timeout;
  for (Backoff backoff;;) {
    co_await flush_changes(deadline - clock_.now());
    const auto reply =
        co_await managers_.call(TestLockRequest{lease_, key}, deadline - clock_.now());
    if (reply.ok()) co_return reply->mode;
    if (get_errno(reply.status()) != EBUSY) co_return reply.status();
    co_await sleep_for(clock_, backoff.record_attempt(clock_.now()));
  }
}

Task<Duration> LeaseClient::wait_until_idle() {
  while (!tasks_.empty() && (unanswered_since_ || is_request_due())) co_await reply_applied_.wait();
  co_return lease_ == 0 ? kMinRenewalInterval : renewal_time_ - clock_.now();
}

Task<> LeaseClient::end_lease() {
  tasks_.cancel_all();
  reply_applied_.notify_all();
  locks_.handle_lease_end();
  if (lease_ == 0) co_return;
  const EndLeaseRequest request{std::exchange(lease_, 0)};
  (co_await managers_.call(request, get_flush_deadline(kEndTimeout) - clock_.now())).IgnoreError();
}

Task<> LeaseClient::send_requests() {
  for (Backoff backoff;;) {
    while (!is_request_due()) {
      if (lease_ == 0) {
        co_await request_due_.wait();
      } else {
        co_await request_due_.wait_for(renewal_time_ - clock_.now());
      }
    }
    const UpdateLeaseRequest request = make_request();
    const TimePoint send_time = clock_.now();
    if (!unanswered_since_) unanswered_since_ = send_time;
    const StatusOr<UpdateLeaseReply> reply = co_await managers_.call(request, kRequestTimeout);
    last_failure_ = reply.status();
    locks_.set_credential_status(get_errno(last_failure_) == EACCES ? last_failure_ : OkStatus());
    if (reply.ok() && reply->state == LeaseState::kValid &&
        reply->lock_results.size() == request.locks.size()) {
      apply_reply(request, *reply, send_time);
      continue;
    }
    restore_updates(request);
    renewal_time_ = send_time;
    if (reply.ok()) start_reclaim(*reply);
    if (is_final_failure(last_failure_)) reply_applied_.notify_all();
    co_await sleep_for(clock_, backoff.record_attempt(clock_.now()));
  }
}

Task<> LeaseClient::watch_locks() {
  while (true) {
    while (!locks_.has_waiting_requests()) co_await reply_applied_.wait();
    const auto reply = co_await managers_.call(WatchLocksRequest{lease_}, kRequestTimeout);
    if (reply.ok()) locks_.resend_locks(reply->keys);
    // The renewal also finds a new term. The next watch would repeat the keys until it is applied.
    is_renewal_forced_ = true;
    request_due_.notify_all();
    for (const uint64_t number = sequence_number_; flushed_sequence_number_ <= number;) {
      co_await reply_applied_.wait();
    }
  }
}

Task<> LeaseClient::watch_expiry_marker() {
  while (true) {
    while (!expiry_marker_) co_await reply_applied_.wait();
    const TimePoint start_time = clock_.now();
    if (start_time < overdue_time_) {
      co_await sleep_for(clock_, overdue_time_ - start_time);
      continue;
    }
    const MarkerReference marker = *expiry_marker_;
    const TimePoint validity_end = start_time + renewal_interval_;
    const auto snapshot = co_await sizes_.query_size(marker.capability, validity_end);
    if (snapshot.ok() && (*snapshot)->size == marker.size && expiry_marker_ == marker) {
      hit_probe<"client.locks_confirmed_by_marker">();
      locks_.extend_validity(validity_end);
    }
    co_await sleep_for(clock_, renewal_interval_ / 2);
  }
}

UpdateLeaseRequest LeaseClient::make_request() {
  UpdateLeaseRequest request{lease_, term_, ++sequence_number_};
  is_renewal_forced_ = false;
  while (request.files.size() < kMaxLeaseUpdateCount && !unsent_inodes_.empty()) {
    const InodeId inode = unsent_inodes_.extract(unsent_inodes_.begin()).value();
    const HeldFile* file = find_file(inode);
    request.files.push_back(file ? FileUpdate{file->capability, true, file->is_created}
                                 : FileUpdate{{{inode}}});
  }
  // A lease whose first reply is lost stays until it expires, so it must not get a lock.
  if (lease_ != 0) request.locks = locks_.take_updates(kMaxLeaseUpdateCount - request.files.size());
  request.has_more = has_unsent_updates();
  if (expiry_marker_) request.expiry_marker_size = expiry_marker_->size;
  return request;
}

void LeaseClient::apply_reply(const UpdateLeaseRequest& request, const UpdateLeaseReply& reply,
                              TimePoint send_time) {
  lease_ = reply.lease;
  term_ = reply.term;
  // A new leader has not read the marker yet. The previous value remains a proof until it changes.
  if (reply.expiry_marker || !locks_.has_locks()) expiry_marker_ = reply.expiry_marker;
  renewal_interval_ = reply.renewal_interval;
  renewal_time_ = send_time + reply.renewal_interval;
  overdue_time_ = renewal_time_ + reply.renewal_interval;
  // Without a marker, the locks would not outlast an outage of the managers.
  if (!expiry_marker_ && locks_.has_locks()) {
    renewal_time_ = std::min(renewal_time_, send_time + kMinRenewalInterval);
  }
  unanswered_since_.reset();
  remaining_file_count_ = reply.remaining_file_count;
  if (!request.has_more) flushed_sequence_number_ = request.sequence_number;

  for (const auto& [capability, is_open, is_created] : request.files) {
    HeldFile* file = find_file(capability.layout.inode);
    if (!is_open || !file) continue;
    file->deletion_history_start = clock_.now() - reply.deletion_history;
    file->is_refused = false;
  }
  for (const InodeId inode : reply.refused_inodes) {
    if (HeldFile* file = find_file(inode)) file->is_refused = true;
  }
  for (const InodeId inode : reply.deleted_inodes) {
    if (HeldFile* file = find_file(inode)) file->is_deleted = true;
  }
  for (size_t index = 0; index < request.locks.size(); ++index) {
    locks_.finish_update(request.locks[index], reply.lock_results[index]);
  }
  locks_.extend_validity(send_time + reply.validity);
  reply_applied_.notify_all();
}

void LeaseClient::restore_updates(const UpdateLeaseRequest& request) {
  for (const FileUpdate& file : request.files) mark_file_unsent(file.capability.layout.inode);
  for (const LockUpdate& lock : request.locks) locks_.finish_update(lock, std::nullopt);
}

// After the end of a lease, a new one keeps the files that still exist.
void LeaseClient::start_reclaim(const UpdateLeaseReply& reply) {
  term_ = reply.term;
  if (reply.state == LeaseState::kEnded) {
    hit_probe<"client.lease_lost">();
    lease_ = 0;
    expiry_marker_.reset();
    locks_.handle_lease_end();
    for (const auto& [inode, file] : files_) file->deletion_history_start.reset();
  }
  for (const auto& [inode, file] : files_) mark_file_unsent(inode);
  locks_.resend_all_locks();
}

}  // namespace ldfs
