#include "client/leases/lock_client.h"

#include <absl/cleanup/cleanup.h>

#include "common/probe.h"

namespace ldfs {
namespace {

using enum LockMode;

// The kernel reports the last munmap() of a file to the mount only after it has returned, so a
// conflicting lock may be one whose release is still on its way.
constexpr Duration kConflictDelay = 50ms;
// A nonblocking request waits this long for the outcome of a holder's close().
constexpr Duration kMaxClosingDelay = 5s;

Status make_lost_error() { return make_error(ENOLCK, "the lock was lost when the lease expired"); }

Status make_timeout_error() { return make_error(ETIMEDOUT, "no manager confirmed the lock"); }

Status check_result(LockResult result, bool waits) {
  if (result == LockResult::kRefused) {
    return make_error(
        ENOLCK, "the managers refused the lock; the credential may have its share of all locks");
  }
  if (result != LockResult::kDeadlock) return OkStatus();
  return make_error(waits ? EDEADLK : EAGAIN, "another holder waits to upgrade its lock");
}

}  // namespace

Task<Status> LockClient::acquire_lock(LockKeySet& description, LockKey key, LockMode mode,
                                      bool waits, TimePoint deadline) {
  // The upgrade below releases the shared lock, which would hide its loss.
  if (key.kind == LockKind::kFlock && description.contains(key) && locks_.at(key).held < mode) {
    const LockKeySet keys{key};
    LDFS_CO_RETURN_IF_ERROR(co_await confirm_locks(keys, deadline));
  }
  if (locks_.size() >= kMaxLocksPerLease && !has_lock(key)) {
    co_return make_error(ENOLCK, "the client has its limit of {} locks", kMaxLocksPerLease);
  }
  Lock& lock = locks_.try_emplace(key, Lock{Condition(clock_)}).first->second;
  if (lock.is_lost) co_return make_lost_error();
  // As flock(2) does, so that two upgrades cannot deadlock.
  if (key.kind == LockKind::kFlock && lock.held < mode) clear_lock(key, lock);
  const LockMode previous_mode = lock.held;
  const auto request = lock.requested_modes.emplace(mode, waits);
  bool is_granted = false;
  const absl::Cleanup finish_request = [&] {
    lock.requested_modes.erase(request);
    if (lock.requested_modes.empty()) lock.waiter_number = 0;
    if (is_granted) return;
    if (lock.requested_modes.empty()) lock.held = std::min(lock.held, lock.reported_mode);
    mark_unsent(key);
    erase_if_unused(key);
  };
  if (previous_mode < mode) {
    lock.result = LockResult::kUndecided;
    mark_unsent(key);
  }
  LDFS_CO_RETURN_IF_ERROR(co_await wait_for_grant(key, mode, waits, deadline));
  is_granted = true;
  if (previous_mode > mode) {
    lock.held = mode;
    mark_unsent(key);
  }
  lock.reported_mode = lock.held;
  if (description.insert(key).second) lock.descriptions.push_back(&description);
  co_return OkStatus();
}

Task<Status> LockClient::wait_for_grant(LockKey key, LockMode mode, bool waits,
                                        TimePoint deadline) {
  const Lock& lock = locks_.at(key);
  while (!lock.is_lost) {
    const TimePoint now = clock_.now();
    if (lock.held >= mode && now < validity_end_) co_return OkStatus();
    LDFS_CO_RETURN_IF_ERROR(check_result(lock.result, waits));
    LDFS_CO_RETURN_IF_ERROR(credential_status_);
    const bool is_closing = lock.result == LockResult::kClosing;
    const bool has_conflict = is_closing || lock.result == LockResult::kQueued;
    if (has_conflict && !waits) {
      deadline = std::min(deadline, now + (is_closing ? kMaxClosingDelay : kConflictDelay));
    }
    if (now >= deadline) {
      if (!has_conflict) co_return make_timeout_error();
      co_return make_error(waits ? ETIMEDOUT : EAGAIN, "another owner has a conflicting lock");
    }
    co_await (is_closing && !waits ? poll_closing_lock(key, deadline)
                                   : wait_for_change(key, deadline));
  }
  co_return make_lost_error();
}

Task<> LockClient::wait_for_change(LockKey key, TimePoint deadline) {
  co_await locks_.at(key).changed.wait_for(deadline - clock_.now());
}

// The managers report a grant, but not that a holder has kept its lock.
Task<> LockClient::poll_closing_lock(LockKey key, TimePoint deadline) {
  hit_probe<"client.lock_close_awaited">();
  const Lock& lock = locks_.at(key);
  deadline = std::min(deadline, clock_.now() + kConflictDelay);
  while (lock.result == LockResult::kClosing && clock_.now() < deadline)
    co_await wait_for_change(key, deadline);
  if (lock.result == LockResult::kClosing && waiting_keys_.contains(key)) mark_unsent(key);
}

void LockClient::release_lock(LockKey key) {
  const auto found = locks_.find(key);
  if (found == locks_.end()) return;
  clear_lock(key, found->second);
  found->second.changed.notify_all();
  mark_unsent(key);
  erase_if_unused(key);
  changed_.notify_all();
}

// The kernel reuses the owner id of a description's lock before the mount learns of its close.
void LockClient::release_description(LockKeySet& description) {
  for (const LockKey& key : std::exchange(description, {})) {
    std::vector<LockKeySet*>& descriptions = locks_.at(key).descriptions;
    std::erase(descriptions, &description);
    if (descriptions.empty()) release_lock(key);
  }
}

void LockClient::start_closing(const LockKey& key, TimePoint end_time) {
  const auto found = locks_.find(key);
  if (found != locks_.end() && !std::exchange(found->second.closing_end_time, end_time)) {
    mark_unsent(key);
  }
}

void LockClient::end_closing(const LockKey& key) {
  const auto found = locks_.find(key);
  if (found == locks_.end()) return;
  std::optional<TimePoint>& end_time = found->second.closing_end_time;
  if (!end_time || clock_.now() < *end_time) return;
  end_time.reset();
  mark_unsent(key);
}

bool LockClient::are_locks_valid(const LockKeySet& keys) const {
  return keys.empty() || (clock_.now() < validity_end_ && !has_lost_lock(keys));
}

Task<Status> LockClient::confirm_locks(const LockKeySet& keys, TimePoint deadline) {
  while (!are_locks_valid(keys)) {
    if (has_lost_lock(keys)) co_return make_lost_error();
    LDFS_CO_RETURN_IF_ERROR(credential_status_);
    if (clock_.now() >= deadline) co_return make_timeout_error();
    hit_probe<"client.lease_renewal_awaited">();
    co_await changed_.wait_for(deadline - clock_.now());
  }
  co_return OkStatus();
}

std::vector<LockUpdate> LockClient::take_updates(size_t max_count) {
  std::vector<LockUpdate> updates;
  while (updates.size() < max_count && has_unsent_updates()) {
    LockUpdate update{unsent_keys_.extract(unsent_keys_.begin()).value()};
    if (const auto found = locks_.find(update.key); found != locks_.end()) {
      const Lock& lock = found->second;
      update.held = update.requested = lock.held;
      update.is_closing = lock.closing_end_time.has_value();
      if (!lock.requested_modes.empty()) {
        const auto [mode, waits] = *lock.requested_modes.rbegin();
        update.requested = std::max(lock.held, mode);
        update.waits = waits;
        update.waiter_number = lock.waiter_number;
      }
    }
    updates.push_back(update);
  }
  return updates;
}

void LockClient::finish_update(const LockUpdate& update, std::optional<LockReply> reply) {
  if (!reply) mark_unsent(update.key);
  // The result of a lock that has changed since says nothing about it.
  if (!reply || unsent_keys_.contains(update.key) || !has_lock(update.key)) return;
  Lock& lock = locks_.at(update.key);
  const LockResult result = lock.result = reply->result;
  lock.waiter_number = reply->waiter_number;
  if (result == LockResult::kGranted) lock.held = update.requested;
  if (result == LockResult::kRefused) mark_lost(lock);
  if (result == LockResult::kQueued || result == LockResult::kClosing ||
      result == LockResult::kUndecided) {
    waiting_keys_.insert(update.key);
  }
  lock.changed.notify_all();
  changed_.notify_all();
}

void LockClient::resend_locks(const std::vector<LockKey>& keys) {
  for (const LockKey& key : keys) mark_unsent(key);
}

void LockClient::resend_all_locks() {
  for (const auto& [key, lock] : locks_) mark_unsent(key);
}

void LockClient::extend_validity(TimePoint end_time) {
  // No call waits for an extension of locks that are still valid.
  if (clock_.now() >= validity_end_) notify_all_calls();
  validity_end_ = std::max(validity_end_, end_time);
}

void LockClient::handle_lease_end() {
  validity_end_ = TimePoint::min();
  for (auto& [key, lock] : locks_) mark_lost(lock);
  notify_all_calls();
}

void LockClient::set_credential_status(Status status) {
  credential_status_ = std::move(status);
  if (!credential_status_.ok()) notify_all_calls();
}

void LockClient::mark_unsent(const LockKey& key) {
  unsent_keys_.insert(key);
  waiting_keys_.erase(key);
  on_change_();
}

void LockClient::notify_all_calls() {
  changed_.notify_all();
  for (auto& [key, lock] : locks_) lock.changed.notify_all();
}

void LockClient::erase_if_unused(const LockKey& key) {
  const Lock& lock = locks_.at(key);
  if (lock.requested_modes.empty() && lock.descriptions.empty()) locks_.erase(key);
}

bool LockClient::has_lost_lock(const LockKeySet& keys) const {
  return std::ranges::any_of(keys, [this](const LockKey& key) {
    const auto found = locks_.find(key);
    return found != locks_.end() && found->second.is_lost;
  });
}

void LockClient::clear_lock(const LockKey& key, Lock& lock) {
  for (LockKeySet* description : std::exchange(lock.descriptions, {})) description->erase(key);
  lock.held = lock.reported_mode = kUnlocked;
  lock.is_lost = false;
}

// A grant that no call has returned yet is just requested again.
void LockClient::mark_lost(Lock& lock) {
  lock.held = kUnlocked;
  lock.is_lost = lock.reported_mode != kUnlocked;
  if (lock.is_lost) hit_probe<"client.lock_lost">();
}

}  // namespace ldfs
