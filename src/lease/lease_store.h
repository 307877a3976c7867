#pragma once

#include <functional>
#include <map>

#include "common/interval_set.h"
#include "namespace/transaction_batcher.h"
#include "protocol/lease_messages.h"
#include "protocol/manager_history.h"
#include "runtime/runtime.h"

namespace ldfs {

// The value of kLongestLeaseKey, which the servers record. The defaults apply while that key is
// absent.
struct LongestLease {
  Duration duration = kDefaultLeaseDuration;  // No stored lease is longer.
  // The servers' record has at least this `duration`, so a recovery waits at least this long.
  Duration copied_duration = kDefaultLeaseDuration;
};

// Stands for the leases of a store that was lost. It has the duration of the longest, and no client
// reclaims it, so the next term starts with a whole grace period.
inline constexpr LeaseId kPlaceholderLease = 0;
Transaction::Put make_placeholder_lease(Duration duration);
// Stands for the leases without locks that the store lacks if all managers have restarted from
// older data. Each run of the managers starts with it, and no file is deleted until it expires.
inline constexpr LeaseId kRestartLease = 2;

struct LeaseRecord {
  Duration duration{};
  bool may_have_locks = false;  // Stored before the lease gets its first lock.
  Duration silence{};           // For how long earlier terms have served without its reclaim.
};

// One term's access to the stored leases and deletions; see docs/internals/etcd-format.md. A
// call fails with RequestOutcome::kUnknown while the store is unavailable, and with ESTALE
// once another term has started.
class LeaseStore {
 public:
  LeaseStore(Clock& clock, KeyValueStore& store, TermId term);

  TermId get_term() const { return term_; }
  bool is_superseded() const { return is_superseded_; }
  // No other term had started by this time.
  TimePoint get_confirmation_time() const { return confirmation_time_; }

  // Ends the previous term, and returns its leases. `ballot` identifies the run of the managers.
  Task<StatusOr<std::map<LeaseId, LeaseRecord>>> start_term(Ballot ballot, Duration lease_duration);
  Task<Status> confirm_term();
  // Valid after start_term().
  const LongestLease& get_longest_lease() const { return longest_lease_; }
  Task<Status> store_longest_lease(LongestLease longest_lease);
  // Consecutive leases share a key, so that the start of a job writes few keys.
  LeaseId generate_lease_id(Random& random);
  Task<Status> store_lease(LeaseId lease, LeaseRecord record);
  // Sets LeaseRecord::silence. Each attempt calls `get_silence`, so concurrent calls need no order.
  Task<Status> store_silence(LeaseId lease, std::function<Duration()> get_silence);
  Task<Status> remove_lease(LeaseId lease);

  // The files that this term or an earlier one has last decided to delete. That is irrevocable, but
  // they may still be in the namespace. Valid after start_term().
  const InodeSet& get_deletion_batch() const { return deletion_batch_; }
  // The previous batch must have left the namespace.
  Task<Status> store_deletion_batch(InodeSet inodes);

 private:
  // Runs `operation` in a transaction that commits only in this term.
  Task<Status> run_in_term(absl::AnyInvocable<Status(StoreView&)> operation);
  Task<Status> start_run(Ballot ballot, Duration lease_duration);
  Task<StatusOr<std::map<LeaseId, Duration>>> read_leases(const char* prefix);
  // Returns the keys that consist of `prefix` and a hexadecimal number, by that number.
  Task<StatusOr<std::map<uint64_t, KeyValue>>> read_numbered_keys(std::string prefix);

  Clock& clock_;
  TermId term_;
  uint64_t generated_id_count_ = 0;
  bool is_superseded_ = false;
  TimePoint confirmation_time_;
  LongestLease longest_lease_;
  InodeSet deletion_batch_;
  TransactionBatcher batcher_;
};

}  // namespace ldfs
