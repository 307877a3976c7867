#include "lease/lease_authority.h"

#include <ranges>

#include "common/hash.h"
#include "common/log.h"
#include "common/probe.h"
#include "namespace/unlinked_files.h"
#include "protocol/data_messages.h"
#include "protocol/request_outcome.h"

namespace ldfs {
namespace {

constexpr int kExpiryChecksPerLease = 20;
// A leader that is cut off sends its clients away while they can still reclaim their leases.
constexpr int kMinConfirmationsPerLease = 8;
// A live client reclaims its lease before the first record of its silence.
constexpr int kSilenceRecordsPerLease = kRenewalsPerLease;
constexpr int kClockDriftDivisor = 100;
constexpr Duration kRetryDelay = 100ms;
// Finds the files that a former leader unlinked during this term.
constexpr Duration kUnlinkedScanInterval = 10s;
// A client registers a file only after it has created it. An unlink meanwhile must not delete it.
constexpr Duration kCreatorRegistrationTime = 5s;
constexpr size_t kMaxDeletionsPerTransaction = 512;
constexpr uint32_t kScanPageSize = 1024;
constexpr size_t kMaxDeletionsPerBatch = 16384;
// Between the background transactions, each of which delays those of opens and unlinks.
constexpr Duration kBatchInterval = 50ms;

// A client stops relying on its locks this long before they can pass to another, so that its write
// tickets have expired by then.
Duration get_validity_margin(Duration lease_duration) {
  return kTicketLifetime + lease_duration / kClockDriftDivisor;
}

// For how long a client relies on one read of the marker.
Duration get_marker_validity(Duration lease_duration) {
  return lease_duration / kRenewalsPerLease + get_validity_margin(lease_duration);
}

// Up to 5% shorter for each lease, so that the clients of one job do not all renew at once.
Duration get_renewal_interval(LeaseId id, Duration lease_duration) {
  const Duration interval = lease_duration / kRenewalsPerLease;
  return interval - Duration(mix_bits(id) % (interval / 20).count());
}

std::vector<std::string> list_addresses(const LeaseOptions& options) {
  const auto addresses = std::views::values(options.manager_addresses);
  return {addresses.begin(), addresses.end()};
}

}  // namespace

LeaseAuthority::LeaseAuthority(Runtime runtime, KeyValueStore& store, NamespaceStore& names,
                               const LeaseOptions& options, DeletionHooks hooks, Ballot ballot)
    : runtime_(runtime),
      ballot_(ballot),
      lease_duration_(options.lease_duration),
      hooks_(std::move(hooks)),
      store_(runtime.clock, store, runtime.random.generate_uint64() | 1U),
      names_(names),
      lease_quota_(options.limits.lease_count),
      file_quota_(options.limits.open_file_count),
      lock_quota_(options.limits.lock_count),
      open_files_(runtime.clock.now()),
      locks_([this](LeaseId id, const LockKey& key) {
        Lease& lease = leases_.at(id);
        lease.changed_keys.insert(key);
        lease.lock_event.notify_all();
      }),
      deletion_due_(runtime.clock),
      marker_(runtime, options.cluster_key, list_addresses(options), options.is_marker_discarded),
      marker_change_due_(runtime.clock) {
  tasks_.spawn(run_term());
}

void LeaseAuthority::stop() {
  is_serving_ = false;
  tasks_.cancel_all();
  for (auto& [id, lease] : leases_) lease.lock_event.notify_all();
}

Task<> LeaseAuthority::run_term() {
  auto records = co_await store_.start_term(ballot_, lease_duration_);
  while (!records.ok()) {
    co_await sleep_for(runtime_.clock, kRetryDelay);
    records = co_await store_.start_term(ballot_, lease_duration_);
  }
  Duration longest_duration = lease_duration_;
  for (const auto& [id, record] : *records) {
    // Otherwise each run would pass a former duration on to the next.
    if (id != kRestartLease) longest_duration = std::max(longest_duration, record.duration);
    if (id == kPlaceholderLease) adoption_duration_ = std::max(lease_duration_, record.duration);
    leases_.emplace(
        id, Lease{.duration = id == kPlaceholderLease ? adoption_duration_ : record.duration,
                  .renewal_time = serving_time_ - record.silence,
                  .lock_event = Condition(runtime_.clock),
                  .may_have_locks = record.may_have_locks,
                  .is_silent = true,
                  .stored_silence = record.silence});
    if (id != kRestartLease) unreclaimed_leases_.insert(id);
    shortest_duration_ = std::min(shortest_duration_, leases_.at(id).duration);
  }
  // The previous term could delete files until now.
  open_files_ = OpenFileTable(runtime_.clock.now());
  copied_duration_ = store_.get_longest_lease().copied_duration;
  is_serving_ = true;
  // The previous term may have ended between a change of the leases and its flush.
  for (auto& [id, lease] : leases_) {
    if (lease.may_have_locks && id != kPlaceholderLease) start_lease_flush(id, lease);
  }
  tasks_.spawn(record_longest_lease(longest_duration));
  tasks_.spawn(maintain_marker());
  tasks_.spawn(delete_unused_files());
  tasks_.spawn(find_unlinked_files());
  co_await expire_leases();
}

Task<> LeaseAuthority::record_longest_lease(Duration duration) {
  copied_duration_ = std::min(copied_duration_, duration);
  while (store_.get_longest_lease().duration != duration) {
    const Status status = co_await store_.store_longest_lease({duration, copied_duration_});
    if (!status.ok()) co_await sleep_for(runtime_.clock, kRetryDelay);
  }
  if (copied_duration_ == duration) co_return;
  co_await hooks_.record_revision(RecordLevel::kEveryQuorum);
  copied_duration_ = duration;
  // So that later terms need no flush.
  while (!(co_await store_.store_longest_lease({duration, duration})).ok()) {
    co_await sleep_for(runtime_.clock, kRetryDelay);
  }
}

Task<> LeaseAuthority::expire_leases() {
  const Duration interval = shortest_duration_ / kExpiryChecksPerLease;
  while (true) {
    co_await sleep_for(runtime_.clock, interval);
    if (leases_.empty() || !(co_await store_.confirm_term()).ok()) continue;
    serving_time_ += interval;
    for (auto& [id, lease] : leases_) {
      const Duration silence = serving_time_ - lease.renewal_time;
      if (silence > lease.duration / 2 && needs_marker_change(id, lease))
        marker_change_due_.notify_all();
      // The first interval after a renewal is partial.
      if (!lease.is_ending && silence >= lease.duration + interval)
        tasks_.spawn(expire_lease(id, lease));
      if (lease.is_silent && !lease.is_ending &&
          silence - lease.stored_silence >= lease.duration / kSilenceRecordsPerLease) {
        lease.stored_silence = silence;
        tasks_.spawn(record_silence(id));
      }
    }
  }
}

// After a failure, the next record has the total.
Task<> LeaseAuthority::record_silence(LeaseId id) {
  hit_probe<"lease.silence_recorded">();
  (co_await store_silence(id)).IgnoreError();
}

Task<Status> LeaseAuthority::store_silence(LeaseId id) {
  return store_.store_silence(id, [this, id] {
    const auto found = leases_.find(id);
    return found != leases_.end() && found->second.is_silent ? found->second.stored_silence : 0s;
  });
}

// Otherwise the next term could end the lease while its client relies on this renewal.
Task<Status> LeaseAuthority::clear_silence(const UpdateLeaseRequest& request) {
  Lease* lease = find_lease(request.lease);
  if (lease == nullptr || request.has_more || request.term != store_.get_term())
    co_return OkStatus();
  lease->is_silent = false;
  if (lease->stored_silence == 0s) co_return OkStatus();
  hit_probe<"lease.silence_cleared">();
  LDFS_CO_RETURN_IF_ERROR(co_await store_silence(request.lease));
  lease = find_lease(request.lease);
  if (lease != nullptr) lease->stored_silence = 0s;
  co_return OkStatus();
}

Task<> LeaseAuthority::maintain_marker() {
  co_await marker_.read_value();
  initial_marker_value_ = marker_.get_value();
  is_marker_read_ = true;
  while (true) {
    co_await marker_change_due_.wait();
    const Duration start_time = serving_time_;
    co_await marker_.change_value();
    for (auto& [id, lease] : leases_) {
      if (lease.renewal_time >= start_time || lease.marker_expiry_time) continue;
      lease.marker_expiry_time = runtime_.clock.now() + get_marker_validity(lease.duration);
    }
    co_await sleep_for(runtime_.clock, get_marker_validity(shortest_duration_));
  }
}

Task<> LeaseAuthority::find_unlinked_files() {
  while (true) {
    for (InodeId last_inode = 0;;) {
      const auto files = co_await names_.execute([&](NamespaceView& view) {
        return list_unlinked_files(view, last_inode, kScanPageSize);
      });
      if (!files.ok()) {
        co_await sleep_for(runtime_.clock, kRetryDelay);
        continue;
      }
      report_unlinked_files(*files);
      if (files->size() < kScanPageSize) break;
      last_inode = files->back().inode;
    }
    co_await sleep_for(runtime_.clock, kUnlinkedScanInterval);
    created_inodes_[1] = std::exchange(created_inodes_[0], {});
  }
}

void LeaseAuthority::mark_unlinked(const UnlinkedFile& file) {
  const Duration now = runtime_.clock.get_wall_time().time_since_epoch();
  const bool is_new = file.access_time > now - kCreatorRegistrationTime &&
                      file.access_time < now + kCreatorRegistrationTime;
  if (is_new && !created_inodes_[0].contains(file.inode) &&
      !created_inodes_[1].contains(file.inode) && open_files_.add_holder(file.inode)) {
    hit_probe<"lease.new_file_kept">();
    tasks_.spawn(release_new_file(file.inode, file.access_time + kCreatorRegistrationTime - now));
  }
  open_files_.mark_unlinked(file.inode);
}

Task<> LeaseAuthority::release_new_file(InodeId inode, Duration delay) {
  co_await sleep_for(runtime_.clock, delay);
  open_files_.remove_holder(inode);
  deletion_due_.notify_all();
}

// A batch commits in this term, so that no later term accepts an open of its files.
Task<> LeaseAuthority::delete_unused_files() {
  // Before the term serves, so this refuses every open of them.
  for (const auto& [begin, end] : store_.get_deletion_batch().intervals) {
    for (InodeId inode = begin; inode < end; ++inode) open_files_.mark_unlinked(inode);
  }
  if (open_files_.has_deletable_files())
    co_await finish_deletion(open_files_.start_deletion(SIZE_MAX));
  while (true) {
    while (!open_files_.has_deletable_files() || !can_delete_files()) {
      co_await deletion_due_.wait();
    }
    std::vector<InodeId> inodes = open_files_.start_deletion(kMaxDeletionsPerBatch);
    InodeSet batch;
    for (const InodeId inode : inodes) batch.insert({inode, inode + 1});
    // A recovery must not bring back the name of a file that refuses opens.
    while (!(co_await hooks_.flush_namespace()).ok()) {
      co_await sleep_for(runtime_.clock, kRetryDelay);
    }
    const bool is_batch_full = inodes.size() == kMaxDeletionsPerBatch;
    // find_unlinked_files() reports these again.
    const InodeSet kept_inodes = hooks_.select_unstored_replacements(batch);
    for (const InodeId inode : inodes) {
      if (kept_inodes.contains_value(inode)) open_files_.cancel_deletion(inode);
    }
    std::erase_if(inodes, [&](InodeId inode) { return kept_inodes.contains_value(inode); });
    if (inodes.empty()) continue;
    batch = batch.subtract(kept_inodes);
    while (!(co_await store_.store_deletion_batch(batch)).ok()) {
      co_await sleep_for(runtime_.clock, kRetryDelay);
    }
    co_await finish_deletion(std::move(inodes));
    if (!is_batch_full) co_await sleep_for(runtime_.clock, kBatchInterval);
  }
}

Task<> LeaseAuthority::finish_deletion(std::vector<InodeId> inodes) {
  for (std::span remainder(inodes); !remainder.empty();) {
    const auto part = remainder.first(std::min(remainder.size(), kMaxDeletionsPerTransaction));
    const Status status = co_await names_.execute([&](NamespaceView& view) {
      for (const InodeId inode : part)
        LDFS_RETURN_IF_ERROR(delete_unlinked_file(view, inode).status());
      return OkStatus();
    });
    if (status.ok()) {
      remainder = remainder.subspan(part.size());
      hooks_.on_files_deleted();
    } else {
      co_await sleep_for(runtime_.clock, kRetryDelay);
    }
  }
  open_files_.finish_deletion(std::move(inodes), runtime_.clock.now());
}

Status LeaseAuthority::check_serving() const {
  if (is_serving_ && !is_superseded()) return OkStatus();
  return make_outcome_error(RequestOutcome::kUnknown,
                            "the leader's term has not started, or has ended");
}

bool LeaseAuthority::can_delete_files() const {
  const auto has_expired = [this](LeaseId id) {
    const auto found = leases_.find(id);
    return found == leases_.end() || found->second.is_ending;
  };
  return has_expired(kRestartLease) && std::ranges::all_of(unreclaimed_leases_, has_expired);
}

Duration LeaseAuthority::get_recoverable_duration(const Lease& lease) const {
  // A recovery without any record of it waits for kDefaultLeaseDuration.
  return std::min({lease.duration, copied_duration_, kDefaultLeaseDuration});
}

bool LeaseAuthority::may_hold_locks(LeaseId id, const Lease& lease) const {
  return !lease.lock_keys.empty() || (lease.may_have_locks && unreclaimed_leases_.contains(id));
}

bool LeaseAuthority::needs_marker_change(LeaseId id, const Lease& lease) const {
  return runtime_.clock.now() < lease.marker_expiry_time.value_or(TimePoint::max()) &&
         may_hold_locks(id, lease);
}

LeaseAuthority::Lease* LeaseAuthority::find_lease(LeaseId id) {
  const auto found = leases_.find(id);
  return id == kPlaceholderLease || id == kRestartLease || found == leases_.end() ||
                 found->second.is_ending
             ? nullptr
             : &found->second;
}

Task<StatusOr<LeaseId>> LeaseAuthority::create_lease(uint64_t credential_id) {
  if (!lease_quota_.can_acquire(credential_id)) {
    co_return make_error(EUSERS, "credential {:016x} has its share of {} leases", credential_id,
                         lease_quota_.get_count(credential_id));
  }
  const LeaseId id = store_.generate_lease_id(runtime_.random);
  lease_quota_.acquire(credential_id);
  const Status status = co_await store_.store_lease(id, {lease_duration_});
  if (!status.ok()) {
    lease_quota_.release(credential_id);
    tasks_.spawn(end_lease(id));
    co_return status;
  }
  leases_.emplace(id,
                  Lease{lease_duration_, serving_time_, Condition(runtime_.clock), credential_id});
  co_return id;
}

// The lost leader changed the marker before it passed any lock of a silent client to another, and
// no lock has been granted since, because the placeholder has prolonged the grace period.
Task<Status> LeaseAuthority::adopt_lease(const UpdateLeaseRequest& request) {
  const LeaseId id = request.lease;
  if (!leases_.contains(id) && request.expiry_marker_size &&
      unreclaimed_leases_.contains(kPlaceholderLease)) {
    if (!is_marker_read_)
      co_return make_outcome_error(RequestOutcome::kUnknown,
                                   "the expiry marker has not been read yet");
    if (request.expiry_marker_size != initial_marker_value_) co_return OkStatus();
    if (!lease_quota_.can_reclaim(request.credential_id)) co_return OkStatus();
    lease_quota_.acquire(request.credential_id);
    hit_probe<"lease.adopted">();
    leases_.emplace(id, Lease{.duration = adoption_duration_,
                              .renewal_time = serving_time_,
                              .lock_event = Condition(runtime_.clock),
                              .credential_id = request.credential_id,
                              .may_have_locks = true,
                              .is_stored = false});
    unreclaimed_leases_.insert(id);
  }
  if (const Lease* lease = find_lease(id); lease == nullptr || lease->is_stored) {
    co_return OkStatus();
  }
  LDFS_CO_RETURN_IF_ERROR(
      co_await store_.store_lease(id, {adoption_duration_, /*may_have_locks=*/true}));
  Lease* lease = find_lease(id);
  if (lease != nullptr && !std::exchange(lease->is_stored, true)) start_lease_flush(id, *lease);
  co_return OkStatus();
}

// So a later term knows which unreclaimed leases can expire without a change of the marker.
Task<Status> LeaseAuthority::allow_locks(const UpdateLeaseRequest& request) {
  Lease* lease = find_lease(request.lease);
  if (lease == nullptr || lease->may_have_locks || request.locks.empty()) co_return OkStatus();
  LDFS_CO_RETURN_IF_ERROR(
      co_await store_.store_lease(request.lease, {lease->duration, /*may_have_locks=*/true}));
  lease = find_lease(request.lease);
  if (lease != nullptr && !std::exchange(lease->may_have_locks, true)) {
    start_lease_flush(request.lease, *lease);
  }
  co_return OkStatus();
}

// No request waits for the flush, because its client would send no renewal meanwhile.
void LeaseAuthority::start_lease_flush(LeaseId id, Lease& lease) {
  lease.awaits_flush = true;
  // Only the tasks of the term may wait in a hook.
  if (is_serving_) tasks_.spawn(finish_lease_flush(id));
}

Task<> LeaseAuthority::finish_lease_flush(LeaseId id) {
  // Older data of the managers would lack the lease, and pass its locks to another.
  co_await hooks_.record_revision(RecordLevel::kOneQuorum);
  if (Lease* lease = find_lease(id)) {
    lease->awaits_flush = false;
    lease->lock_event.notify_all();
  }
}

// Deletion does not wait for the marker, whose group may be waiting for space.
Task<> LeaseAuthority::expire_lease(LeaseId id, Lease& lease) {
  hit_probe<"lease.expired">();
  if (!lease.lock_keys.empty()) {
    log_warning("a lease has expired with {} locks, the first on inode {}", lease.lock_keys.size(),
                lease.lock_keys.begin()->inode);
  }
  lease.is_ending = true;
  release_files(lease);
  while (needs_marker_change(id, lease)) co_await sleep_for(runtime_.clock, kRetryDelay);
  co_await end_lease(id);
}

// A lock passes to another lease only after the removal, so that no later term restores it.
Task<> LeaseAuthority::end_lease(LeaseId id) {
  co_await sleep_for(runtime_.clock,
                     kBatchInterval - runtime_.clock.now().time_since_epoch() % kBatchInterval);
  auto found = leases_.find(id);
  const bool loses_locks = found != leases_.end() && may_hold_locks(id, found->second);
  while (!(co_await store_.remove_lease(id)).ok()) {
    co_await sleep_for(runtime_.clock, kRetryDelay);
  }
  // Older data of the managers would let the client reclaim its locks.
  if (loses_locks) co_await hooks_.record_revision(RecordLevel::kEveryQuorum);
  found = leases_.find(id);
  if (found == leases_.end()) co_return;
  release_locks(id, found->second);
  if (const auto credential_id = found->second.credential_id) lease_quota_.release(*credential_id);
  leases_.erase(found);
}

void LeaseAuthority::release_files(Lease& lease) {
  if (lease.credential_id) file_quota_.release(*lease.credential_id, lease.open_inodes.size());
  for (const InodeId inode : std::exchange(lease.open_inodes, {})) open_files_.remove_holder(inode);
  deletion_due_.notify_all();
}

void LeaseAuthority::release_locks(LeaseId id, Lease& lease) {
  if (lease.credential_id) lock_quota_.release(*lease.credential_id, lease.lock_keys.size());
  for (const LockKey& key : std::exchange(lease.lock_keys, {})) locks_.update_lock(id, {key});
  lease.changed_keys.clear();
  lease.undecided_updates.clear();
  lease.lock_event.notify_all();
  finish_reclaim(id);
}

void LeaseAuthority::finish_reclaim(LeaseId id) {
  if (unreclaimed_leases_.erase(id) == 0 || is_in_grace_period()) return;
  hit_probe<"lease.grace_period_ended">();
  queue_undecided_updates();
  for (auto& [other_id, lease] : leases_) lease.lock_event.notify_all();
}

// The waiters of earlier terms come first. The clients' next updates get the results.
void LeaseAuthority::queue_undecided_updates() {
  std::vector<std::pair<LeaseId, LockUpdate>> updates;
  for (auto& [id, lease] : leases_) {
    for (const auto& [key, update] : std::exchange(lease.undecided_updates, {})) {
      if (!lease.is_ending) updates.emplace_back(id, update);
    }
  }
  std::ranges::sort(updates, {}, [](const auto& entry) {
    const auto& [id, update] = entry;
    return std::tuple(update.waiter_number == 0, update.waiter_number, id, update.key);
  });
  for (const auto& [id, update] : updates) locks_.update_lock(id, update);
}

bool LeaseAuthority::can_acquire(const CredentialQuota& quota, LeaseId id,
                                 uint64_t credential_id) const {
  return unreclaimed_leases_.contains(id) ? quota.can_reclaim(credential_id)
                                          : quota.can_acquire(credential_id);
}

Task<StatusOr<UpdateLeaseReply>> LeaseAuthority::handle_request(const UpdateLeaseRequest& request) {
  LDFS_CO_RETURN_IF_ERROR(check_serving());
  if (request.lease == 0) {
    const StatusOr<LeaseId> id = co_await create_lease(request.credential_id);
    LDFS_CO_RETURN_IF_ERROR(id.status());
    co_return apply_update(*id, request);
  }
  LDFS_CO_RETURN_IF_ERROR(co_await adopt_lease(request));
  LDFS_CO_RETURN_IF_ERROR(co_await allow_locks(request));
  LDFS_CO_RETURN_IF_ERROR(co_await clear_silence(request));
  const Lease* lease = find_lease(request.lease);
  if (lease != nullptr && lease->may_have_locks &&
      get_recoverable_duration(*lease) < lease->duration) {
    // The periodic confirmations can be too far apart for the shortened validity.
    LDFS_CO_RETURN_IF_ERROR(co_await store_.confirm_term());
    lease = find_lease(request.lease);
  }
  if (lease == nullptr || request.term != store_.get_term()) {
    // A former leader must neither end a newer lease nor take a client back to its own term.
    LDFS_CO_RETURN_IF_ERROR(co_await store_.confirm_term());
    const bool has_ended = find_lease(request.lease) == nullptr;
    co_return UpdateLeaseReply{has_ended ? LeaseState::kEnded : LeaseState::kNeedsReclaim,
                               request.lease, store_.get_term()};
  }
  if (runtime_.clock.now() - store_.get_confirmation_time() >
      lease->duration / kMinConfirmationsPerLease) {
    co_return make_outcome_error(RequestOutcome::kUnknown,
                                 "the leader has not reached etcd recently");
  }
  if (request.sequence_number < lease->sequence_number) {
    co_return make_error(EALREADY, "sequence_number {} is below {}", request.sequence_number,
                         lease->sequence_number);
  }
  co_return apply_update(request.lease, request);
}

UpdateLeaseReply LeaseAuthority::apply_update(LeaseId id, const UpdateLeaseRequest& request) {
  const TimePoint now = runtime_.clock.now();
  Lease& lease = leases_.at(id);
  lease.sequence_number = request.sequence_number;
  if (!lease.credential_id)
    lease_quota_.acquire(lease.credential_id.emplace(request.credential_id));
  const Duration history = now - open_files_.get_history_start();
  const Duration duration = get_recoverable_duration(lease);
  // A client relies on one read of the marker for a renewal interval.
  const Duration renewal_interval =
      get_renewal_interval(id, lease.may_have_locks ? duration : lease.duration);
  UpdateLeaseReply reply{.lease = id,
                         .term = store_.get_term(),
                         .renewal_interval = renewal_interval,
                         .deletion_history = history - history / kClockDriftDivisor};
  for (const FileUpdate& file : request.files) update_file(id, lease, file, reply);
  for (const LockUpdate& lock : request.locks) {
    reply.lock_results.push_back(update_lock(id, lease, lock));
  }
  if (!request.has_more) finish_reclaim(id);
  reply.remaining_file_count = file_quota_.get_remaining_count(lease.credential_id.value());
  // A client that never completes its reclaim must not prolong the grace period.
  if (!unreclaimed_leases_.contains(id)) {
    LDFS_CHECK(lease.stored_silence == 0s);
    lease.renewal_time = serving_time_;
    lease.marker_expiry_time.reset();
    if (const auto size = marker_.get_value(); size && !lease.lock_keys.empty()) {
      reply.expiry_marker = {.size = *size};
    }
    // Another term may have started right after the last confirmation.
    reply.validity =
        duration - (now - store_.get_confirmation_time()) - get_validity_margin(duration);
  }
  if (open_files_.has_deletable_files()) deletion_due_.notify_all();
  return reply;
}

// The limits have slack, because a client may send a close after a later open.
void LeaseAuthority::update_file(LeaseId id, Lease& lease, const FileUpdate& update,
                                 UpdateLeaseReply& reply) {
  const InodeId inode = update.capability.layout.inode;
  const uint64_t credential_id = lease.credential_id.value();
  if (update.is_open && update.is_created) created_inodes_[0].insert(inode);
  if (update.is_open == lease.open_inodes.contains(inode)) return;
  if (!update.is_open) {
    lease.open_inodes.erase(inode);
    open_files_.remove_holder(inode);
    file_quota_.release(credential_id);
  } else if (lease.open_inodes.size() >= 2 * kMaxOpenFilesPerLease ||
             (!can_acquire(file_quota_, id, credential_id) &&
              (!update.is_created || !file_quota_.can_exceed_share(credential_id)))) {
    reply.refused_inodes.push_back(inode);
  } else if (open_files_.add_holder(inode)) {
    lease.open_inodes.insert(inode);
    file_quota_.acquire(credential_id);
  } else {
    reply.deleted_inodes.push_back(inode);
  }
}

LockReply LeaseAuthority::update_lock(LeaseId id, Lease& lease, const LockUpdate& update) {
  const LockMode requested = update.requested;
  const uint64_t credential_id = lease.credential_id.value();
  lease.changed_keys.erase(update.key);
  lease.undecided_updates.erase(update.key);
  if (requested == LockMode::kUnlocked) {
    lock_quota_.release(credential_id, lease.lock_keys.erase(update.key));
  } else if (!lease.may_have_locks || !lease.open_inodes.contains(update.key.inode)) {
    return {LockResult::kRefused};
  } else if (!lease.lock_keys.contains(update.key)) {
    if (lease.lock_keys.size() >= 2 * kMaxLocksPerLease ||
        !can_acquire(lock_quota_, id, credential_id)) {
      return {LockResult::kRefused};
    }
    lease.lock_keys.insert(update.key);
    lock_quota_.acquire(credential_id);
  }
  if (unreclaimed_leases_.contains(id)) locks_.reclaim_lock(id, update.key, update.held);
  LockUpdate applied = update;
  applied.waiter_number = 0;
  if (is_in_grace_period() || lease.awaits_flush) applied.requested = update.held;
  const LockReply reply = locks_.update_lock(id, applied);
  if (reply.result != LockResult::kGranted || applied.requested == requested) return reply;
  lease.changed_keys.insert(update.key);
  lease.undecided_updates[update.key] = update;
  return {LockResult::kUndecided, update.waiter_number};
}

Task<StatusOr<EmptyReply>> LeaseAuthority::handle_request(EndLeaseRequest request) {
  LDFS_CO_RETURN_IF_ERROR(check_serving());
  if (Lease* lease = find_lease(request.lease)) {
    // The client will reclaim nothing, so the release need not wait for the store.
    release_files(*lease);
    release_locks(request.lease, *lease);
    lease->is_ending = true;
    tasks_.spawn(end_lease(request.lease));
  }
  co_return EmptyReply{};
}

Task<StatusOr<WatchLocksReply>> LeaseAuthority::handle_request(WatchLocksRequest request) {
  LDFS_CO_RETURN_IF_ERROR(check_serving());
  Lease* lease = find_lease(request.lease);
  if (lease != nullptr && !unreclaimed_leases_.contains(request.lease) &&
      (lease->changed_keys.empty() || is_in_grace_period() || lease->awaits_flush)) {
    co_await lease->lock_event.wait_for(kMaxLockWatchTime);
    lease = find_lease(request.lease);
  }
  WatchLocksReply reply;
  if (lease == nullptr || is_in_grace_period() || lease->awaits_flush) co_return reply;
  std::ranges::copy_n(lease->changed_keys.begin(),
                      std::min<ptrdiff_t>(std::ssize(lease->changed_keys), kMaxLeaseUpdateCount),
                      std::back_inserter(reply.keys));
  co_return reply;
}

Task<StatusOr<TestLockReply>> LeaseAuthority::handle_request(TestLockRequest request) {
  LDFS_CO_RETURN_IF_ERROR(check_serving());
  LDFS_CO_RETURN_IF_ERROR(co_await store_.confirm_term());
  const Lease* lease = find_lease(request.lease);
  if (is_in_grace_period() || lease == nullptr || !lease->open_inodes.contains(request.key.inode)) {
    co_return make_error(EBUSY, "the locks of inode {} are not known yet", request.key.inode);
  }
  co_return TestLockReply{locks_.find_other_mode(request.lease, request.key)};
}

void LeaseAuthority::report_unlinked_files(const std::vector<UnlinkedFile>& files) {
  if (!is_serving_) return;  // A term starts with a scan.
  for (const UnlinkedFile& file : files) mark_unlinked(file);
  deletion_due_.notify_all();
}

}  // namespace ldfs
