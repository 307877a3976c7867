#pragma once

#include <array>
#include <functional>

#include "lease/expiry_marker.h"
#include "lease/lease_limits.h"
#include "lease/lease_store.h"
#include "lease/lock_table.h"
#include "lease/open_file_table.h"
#include "namespace/namespace_store.h"
#include "protocol/credential_quota.h"
#include "protocol/recovery_messages.h"
#include "runtime/runtime.h"

namespace ldfs {

struct LeaseOptions {
  const ClusterKey& cluster_key;
  std::map<std::string, std::string> manager_addresses;  // By name. Not empty.
  Duration lease_duration{};
  // How long a request waits for a leader before its client is sent to another manager.
  Duration leader_timeout{};
  LeaseLimits limits;
  std::function<bool()> is_marker_discarded;  // See ExpiryMarker.
};

struct DeletionHooks {
  // Waits until the servers have the committed changes of the namespace, unless they are full.
  std::function<Task<Status>()> flush_namespace;
  // Returns the files to keep after that flush, because the servers lack a rename of or onto them.
  std::function<InodeSet(const InodeSet& inodes)> select_unstored_replacements;
  // Waits until servers have the revision of the earlier changes, and so refuse older data.
  std::function<Task<>(RecordLevel)> record_revision;
  // Runs when the namespace has new deletion records.
  std::function<void()> on_files_deleted;
};

// Keeps all leases for one term, and deletes the unlinked files that none of them has open.
//
// The store has only the ids of the leases. Their files and locks are in memory, so a term starts
// with a grace period: no lock is granted and no file is deleted until each lease of the previous
// term has been reclaimed by its client or has expired. The time until that expiry adds up over the
// terms.
class LeaseAuthority {
 public:
  LeaseAuthority(Runtime runtime, KeyValueStore& store, NamespaceStore& names,
                 const LeaseOptions& options, DeletionHooks hooks, Ballot ballot);

  Ballot get_ballot() const { return ballot_; }
  bool is_superseded() const { return store_.is_superseded(); }
  // Ends the background work, and answers the WatchLocksRequests.
  void stop();

  // The caller has verified the capabilities, and keeps this object alive. After ESTALE or an
  // outcome that is not final, it may repeat the request, in this term or the next.
  Task<StatusOr<UpdateLeaseReply>> handle_request(const UpdateLeaseRequest& request);
  Task<StatusOr<EmptyReply>> handle_request(EndLeaseRequest request);
  Task<StatusOr<WatchLocksReply>> handle_request(WatchLocksRequest request);
  Task<StatusOr<TestLockReply>> handle_request(TestLockRequest request);

  void report_unlinked_files(const std::vector<UnlinkedFile>& files);

 private:
  struct Lease {
    Duration duration{};
    Duration renewal_time{};  // On the scale of `serving_time_`.
    Condition lock_event;
    // Empty until the first request in this term. The lease has no files or locks then.
    std::optional<uint64_t> credential_id;
    uint64_t sequence_number = 0;
    std::set<InodeId> open_inodes;
    std::set<LockKey> lock_keys;
    // Those of `lock_keys` that were granted or left undecided since their last update.
    std::set<LockKey> changed_keys;
    std::map<LockKey, LockUpdate> undecided_updates;  // They wait for the end of the grace period.
    bool may_have_locks = false;                      // The store says so.
    bool awaits_flush = false;  // It gets no new lock until finish_lease_flush() ends.
    bool is_ending = false;
    bool is_stored = true;  // False during an adoption.
    // From the start of the term to the last request of the reclaim.
    bool is_silent = false;
    Duration stored_silence{};  // An upper bound on its LeaseRecord::silence.
    // Set by the first change of the marker since the renewal. Until then the client may rely on
    // the previous value.
    std::optional<TimePoint> marker_expiry_time;
  };

  Task<> run_term();
  Task<> record_longest_lease(Duration duration);
  Task<> expire_leases();
  Task<> record_silence(LeaseId id);
  Task<Status> store_silence(LeaseId id);
  Task<Status> clear_silence(const UpdateLeaseRequest& request);
  Task<> maintain_marker();
  Task<> find_unlinked_files();
  Task<> delete_unused_files();
  Task<> finish_deletion(std::vector<InodeId> inodes);
  void mark_unlinked(const UnlinkedFile& file);
  Task<> release_new_file(InodeId inode, Duration delay);

  Status check_serving() const;
  bool is_in_grace_period() const { return !unreclaimed_leases_.empty(); }
  bool can_delete_files() const;
  // Returns the part of the lease's duration for which a recovery of the managers would wait.
  Duration get_recoverable_duration(const Lease& lease) const;
  bool may_hold_locks(LeaseId id, const Lease& lease) const;
  // Whether the client may still rely on a lock because the marker is unchanged.
  bool needs_marker_change(LeaseId id, const Lease& lease) const;
  // Returns null if the lease has ended or is ending.
  Lease* find_lease(LeaseId id);
  Task<StatusOr<LeaseId>> create_lease(uint64_t credential_id);
  // Takes over a lease of a store that was lost, if its client proves that it kept its locks.
  Task<Status> adopt_lease(const UpdateLeaseRequest& request);
  Task<Status> allow_locks(const UpdateLeaseRequest& request);
  void start_lease_flush(LeaseId id, Lease& lease);
  Task<> finish_lease_flush(LeaseId id);
  Task<> expire_lease(LeaseId id, Lease& lease);
  Task<> end_lease(LeaseId id);
  void release_files(Lease& lease);
  void release_locks(LeaseId id, Lease& lease);
  void finish_reclaim(LeaseId id);
  void queue_undecided_updates();
  // A reclaim may exceed the share that the other credentials now leave.
  bool can_acquire(const CredentialQuota& quota, LeaseId id, uint64_t credential_id) const;

  UpdateLeaseReply apply_update(LeaseId id, const UpdateLeaseRequest& request);
  void update_file(LeaseId id, Lease& lease, const FileUpdate& update, UpdateLeaseReply& reply);
  LockReply update_lock(LeaseId id, Lease& lease, const LockUpdate& update);

  Runtime runtime_;
  Ballot ballot_;
  Duration lease_duration_;
  Duration shortest_duration_ = lease_duration_;  // Leases of earlier terms keep their durations.
  Duration adoption_duration_ = lease_duration_;  // That of the placeholder.
  Duration copied_duration_{};                    // As in LongestLease.
  DeletionHooks hooks_;
  LeaseStore store_;
  NamespaceStore& names_;
  bool is_serving_ = false;
  // Advances only while this process runs and reaches the store, so an outage expires no lease.
  Duration serving_time_{};
  std::map<LeaseId, Lease> leases_;
  std::set<LeaseId> unreclaimed_leases_;
  CredentialQuota lease_quota_;
  CredentialQuota file_quota_;
  CredentialQuota lock_quota_;
  OpenFileTable open_files_;
  // The files that their creators have registered since the last two scans for unlinked files.
  std::array<absl::flat_hash_set<InodeId>, 2> created_inodes_;
  LockTable locks_;
  Condition deletion_due_;
  ExpiryMarker marker_;
  Condition marker_change_due_;
  bool is_marker_read_ = false;
  std::optional<uint64_t> initial_marker_value_;
  TaskGroup tasks_;
};

}  // namespace ldfs
