#include "client/lease_client.h"

#include "client/backoff.h"
#include "common/probe.h"

namespace ldfs {
namespace {

// Longer than a manager holds any lease request.
constexpr Duration kRequestTimeout = 30s;
// Long enough for a change of the leading manager.
constexpr Duration kMaxFlushTime = 3s;
// Below the shortest renewal interval.
constexpr Duration kIdleTimeWithoutLease = 500ms;

}  // namespace

LeaseClient::LeaseClient(Clock& clock, ManagerChannel& managers)
    : clock_(clock),
      managers_(managers),
      request_due_(clock),
      reply_applied_(clock),
      locks_(clock, [this] { request_due_.notify_all(); }) {
  tasks_.spawn(send_requests());
  tasks_.spawn(watch_locks());
}

StatusOr<std::shared_ptr<FileDescription>> LeaseClient::add_description(
    const Capability& capability) {
  const InodeId inode = capability.layout.inode;
  if (!files_.contains(inode)) {
    if (files_.size() >= kMaxOpenFilesPerLease) {
      return make_error(EMFILE, "the client has its limit of {} open files", kMaxOpenFilesPerLease);
    }
    files_[inode] = std::make_shared<HeldFile>(capability);
    mark_file_unsent(inode);
  }
  ++files_[inode]->description_count;
  return std::shared_ptr<FileDescription>(
      new FileDescription{files_[inode], ++last_description_number_},
      [client = std::weak_ptr(self_)](FileDescription* description) {
        if (const auto self = client.lock()) (*self)->remove_description(*description);
        delete description;
      });
}

void LeaseClient::remove_description(FileDescription& description) {
  while (!description.lock_keys.empty()) {
    locks_.release_lock(*description.lock_keys.begin()).IgnoreError();
  }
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

Task<Status> LeaseClient::wait_until_registered(const HeldFile& file, TimePoint deadline) {
  while (!file.deletion_history_start || clock_.now() >= overdue_time_) {
    if (clock_.now() >= deadline) {
      co_return make_error(ETIMEDOUT, "the leading manager did not grant a lease{}",
                           last_failure_.ok() ? "" : ": " + get_message(last_failure_));
    }
    co_await reply_applied_.wait_for(deadline - clock_.now());
  }
  co_return OkStatus();
}

Task<> LeaseClient::flush_changes(Duration timeout) {
  const TimePoint deadline = get_flush_deadline(timeout);
  const uint64_t sequence_number = sequence_number_ + (has_unsent_updates() ? 1 : 0);
  while (flushed_sequence_number_ < sequence_number && clock_.now() < deadline) {
    co_await reply_applied_.wait_for(deadline - clock_.now());
  }
}

Task<StatusOr<LockMode>> LeaseClient::test_lock(LockKey key, TimePoint deadline) {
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
  while (unanswered_since_ || is_request_due()) co_await reply_applied_.wait();
  co_return lease_ == 0 ? kIdleTimeWithoutLease : renewal_time_ - clock_.now();
}

Task<> LeaseClient::end_lease(Duration timeout) {
  tasks_.cancel_all();
  locks_.handle_lease_end();
  if (lease_ == 0) co_return;
  const EndLeaseRequest request{std::exchange(lease_, 0)};
  (co_await managers_.call(request, get_flush_deadline(timeout) - clock_.now())).IgnoreError();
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
    if (reply.ok() && reply->state == LeaseState::kValid &&
        reply->lock_results.size() == request.locks.size()) {
      apply_reply(request, *reply, send_time);
      continue;
    }
    restore_updates(request);
    renewal_time_ = send_time;
    if (reply.ok()) start_reclaim(*reply);
    co_await sleep_for(clock_, backoff.record_attempt(clock_.now()));
  }
}

Task<> LeaseClient::watch_locks() {
  while (true) {
    while (!locks_.has_waiting_requests()) co_await reply_applied_.wait();
    (co_await managers_.call(WatchLocksRequest{lease_, lock_event_count_}, kRequestTimeout))
        .IgnoreError();
    locks_.resend_waiting_requests();
  }
}

UpdateLeaseRequest LeaseClient::make_request() {
  UpdateLeaseRequest request{lease_, term_, ++sequence_number_};
  while (request.files.size() < kMaxLeaseUpdateCount && !unsent_inodes_.empty()) {
    const InodeId inode = unsent_inodes_.extract(unsent_inodes_.begin()).value();
    const HeldFile* file = find_file(inode);
    request.files.push_back(file ? FileUpdate{file->capability, true} : FileUpdate{{{inode}}});
  }
  // A lease whose first reply is lost stays until it expires, so it must not get a lock.
  if (lease_ != 0) request.locks = locks_.take_updates(kMaxLeaseUpdateCount - request.files.size());
  request.has_more = has_unsent_updates();
  return request;
}

void LeaseClient::apply_reply(const UpdateLeaseRequest& request, const UpdateLeaseReply& reply,
                              TimePoint send_time) {
  lease_ = reply.lease;
  term_ = reply.term;
  lock_event_count_ = reply.lock_event_count;
  renewal_time_ = send_time + reply.renewal_interval;
  overdue_time_ = renewal_time_ + reply.renewal_interval;
  unanswered_since_.reset();
  if (!request.has_more) flushed_sequence_number_ = request.sequence_number;

  for (const auto& [capability, is_open] : request.files) {
    HeldFile* file = find_file(capability.layout.inode);
    if (is_open && file) file->deletion_history_start = clock_.now() - reply.deletion_history;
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
    locks_.handle_lease_end();
    for (const auto& [inode, file] : files_) file->deletion_history_start.reset();
  }
  for (const auto& [inode, file] : files_) mark_file_unsent(inode);
  locks_.resend_all_locks();
}

}  // namespace ldfs
