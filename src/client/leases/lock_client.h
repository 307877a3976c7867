#pragma once

#include <map>
#include <set>

#include "protocol/lease_messages.h"
#include "runtime/future.h"

namespace ldfs {

// The locks that were taken through one open file description.
using LockKeySet = std::set<LockKey>;

// A client's locks and lock requests. LeaseClient exchanges them with the managers.
class LockClient {
 public:
  // `on_change` runs whenever there is a new update to send.
  LockClient(Clock& clock, Callback on_change)
      : clock_(clock), on_change_(std::move(on_change)), changed_(clock) {}

  // Takes or converts a lock, and adds it to `description`, which must outlive the lock and the
  // task. Fails with EAGAIN on a conflict unless `waits`, and with EACCES, EDEADLK, ENOLCK or
  // ETIMEDOUT.
  Task<Status> acquire_lock(LockKeySet& description, LockKey key, LockMode mode, bool waits,
                            TimePoint deadline);
  void release_lock(LockKey key);
  // Releases the locks of `description`, except those that another description has acquired too.
  void release_description(LockKeySet& description);
  // Reports the lock as LockUpdate::is_closing, until a call of end_closing() after `end_time`.
  void start_closing(const LockKey& key, TimePoint end_time);
  void end_closing(const LockKey& key);
  bool has_locks() const { return !locks_.empty(); }
  bool has_lock(const LockKey& key) const { return locks_.contains(key); }

  // Whether no other client can have a conflicting lock now.
  bool are_locks_valid(const LockKeySet& keys) const;
  // Waits until are_locks_valid(). Fails with ENOLCK if one of them is lost, EACCES or ETIMEDOUT.
  Task<Status> confirm_locks(const LockKeySet& keys, TimePoint deadline);

  bool has_unsent_updates() const { return !unsent_keys_.empty(); }
  std::vector<LockUpdate> take_updates(size_t max_count);
  // Without a `reply`, the update is sent again.
  void finish_update(const LockUpdate& update, std::optional<LockReply> reply);
  bool has_waiting_requests() const { return !waiting_keys_.empty(); }
  void resend_locks(const std::vector<LockKey>& keys);
  void resend_all_locks();
  void extend_validity(TimePoint end_time);
  void handle_lease_end();
  // Unless `status` is OK, the calls that would wait for a manager fail with it.
  void set_credential_status(Status status);

 private:
  struct Lock {
    Condition changed;  // A handover wakes only the calls that wait for this lock.
    LockMode held = LockMode::kUnlocked;
    LockMode reported_mode = LockMode::kUnlocked;  // What the last successful call left.
    // Of the running calls, each with whether it waits.
    std::multiset<std::pair<LockMode, bool>> requested_modes;
    uint64_t waiter_number = 0;
    LockResult result = LockResult::kUndecided;
    std::vector<LockKeySet*> descriptions;
    std::optional<TimePoint> closing_end_time;
    bool is_lost = false;
  };

  Task<Status> wait_for_grant(LockKey key, LockMode mode, bool waits, TimePoint deadline);
  Task<> wait_for_change(LockKey key, TimePoint deadline);
  Task<> poll_closing_lock(LockKey key, TimePoint deadline);
  void mark_unsent(const LockKey& key);
  void notify_all_calls();
  void erase_if_unused(const LockKey& key);
  bool has_lost_lock(const LockKeySet& keys) const;
  static void clear_lock(const LockKey& key, Lock& lock);
  static void mark_lost(Lock& lock);

  Clock& clock_;
  Callback on_change_;
  std::map<LockKey, Lock> locks_;
  std::set<LockKey> unsent_keys_;
  std::set<LockKey> waiting_keys_;  // Whose last result was kQueued, kClosing or kUndecided.
  TimePoint validity_end_ = TimePoint::min();
  Status credential_status_;
  Condition changed_;  // For confirm_locks().
};

}  // namespace ldfs
