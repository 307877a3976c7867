#pragma once

#include "client/leases/lock_client.h"
#include "client/metadata/manager_channel.h"

namespace ldfs {

class SizeQuerier;

// What a client's open file descriptions of one inode share.
struct HeldFile {
  Capability capability;
  size_t description_count = 0;
  // Set once the leader knows the file as open. If it was deleted since this time, `is_deleted`
  // says so.
  std::optional<TimePoint> deletion_history_start;
  bool is_created = false;
  bool is_deleted = false;
  bool is_refused = false;  // See UpdateLeaseReply::refused_inodes.
};

// One open of a file. Its destruction releases its locks and closes the file.
struct FileDescription {
  std::shared_ptr<HeldFile> file;
  uint64_t number = 0;  // The owner of its flock lock.
  LockKeySet lock_keys;
};

struct LockRequest {
  LockMode mode = LockMode::kUnlocked;
  bool waits = false;
  std::optional<uint64_t> fcntl_owner;  // Empty for flock.
};

// Converts the `operation` of flock(2). Fails with EINVAL.
StatusOr<LockRequest> make_flock_request(int operation);

// Keeps a client's lease, from its first open until end_lease(), and tells the managers which files
// and locks it has. One request is in flight at a time, and changes meanwhile share the next.
class LeaseClient {
 public:
  LeaseClient(Clock& clock, ManagerChannel& managers, SizeQuerier& sizes);
  LeaseClient(const LeaseClient&) = delete;
  LeaseClient& operator=(const LeaseClient&) = delete;

  LockClient& get_locks() { return locks_; }

  // Call it before an open that may create its file, so that a limit refuses it without an effect.
  // Fails with EMFILE, and as wait_until_registered().
  Task<Status> check_open_limits(TimePoint deadline);
  // Starts to register the file. The result may outlive this object. Fails with EMFILE, unless the
  // open has created the file.
  StatusOr<std::shared_ptr<FileDescription>> add_description(const Capability& capability,
                                                             bool is_created);
  // Waits until the leader knows `file` as open, on a recently renewed lease. Fails with ETIMEDOUT,
  // with ENOENT if the file has been deleted since `open_time`, and with EUSERS or ENFILE if the
  // credential has its share of the leases or open files. A created file gives ETIMEDOUT instead of
  // ENOENT, after which the caller would create it again.
  Task<Status> wait_until_registered(const HeldFile& file, TimePoint open_time, TimePoint deadline);
  // Waits until the leader has all earlier changes. It gives up after `timeout`, or earlier if the
  // managers are down; the changes are then sent later.
  Task<> flush_changes(Duration timeout);
  // As LockClient::acquire_lock(). An unlock always takes effect, and fails unless the lock was
  // held until then.
  Task<Status> set_lock(FileDescription& description, LockRequest request, Duration timeout);
  // For a close() of a descriptor on a mount, before it returns. Releases the lock of
  // `fcntl_owner`. The kernel tells only afterwards whether that close has ended `description`, so
  // for a while its flock lock makes conflicting nonblocking requests wait instead of fail.
  Task<> prepare_close(const FileDescription& description, uint64_t fcntl_owner, Duration timeout);
  // Returns the strongest lock of the owners other than that of `key`.
  Task<StatusOr<LockMode>> test_lock(LockKey key, Duration timeout);
  // For an event loop that runs only during calls. Waits for a renewal that is due, and returns
  // the time after which to call it again.
  Task<Duration> wait_until_idle();
  // Releases all files and locks. The client must not be used afterwards.
  Task<> end_lease();

 private:
  Status check_file_count() const;
  Task<Status> wait_for_reply(TimePoint deadline);
  Task<Status> verify_registration(const HeldFile& file, TimePoint open_time, TimePoint deadline);
  void remove_description(FileDescription& description);
  // Returns null unless `inode` is open.
  HeldFile* find_file(InodeId inode);
  void mark_file_unsent(InodeId inode);
  bool has_unsent_updates() const { return !unsent_inodes_.empty() || locks_.has_unsent_updates(); }
  bool is_request_due() const {
    return has_unsent_updates() || is_renewal_forced_ || clock_.now() >= renewal_time_;
  }
  TimePoint get_flush_deadline(Duration timeout) const;

  Task<> end_closing(LockKey key);
  Task<> send_requests();
  Task<> watch_locks();
  // Keeps the locks valid while no manager answers.
  Task<> watch_expiry_marker();
  UpdateLeaseRequest make_request();
  void apply_reply(const UpdateLeaseRequest& request, const UpdateLeaseReply& reply,
                   TimePoint send_time);
  void restore_updates(const UpdateLeaseRequest& request);
  void start_reclaim(const UpdateLeaseReply& reply);

  Clock& clock_;
  ManagerChannel& managers_;
  SizeQuerier& sizes_;
  LeaseId lease_ = 0;
  TermId term_ = 0;
  std::optional<MarkerReference> expiry_marker_;
  uint64_t sequence_number_ = 0;
  // Of the last applied request that left no change unsent.
  uint64_t flushed_sequence_number_ = 0;
  Duration renewal_interval_{};
  TimePoint renewal_time_ = TimePoint::max();
  TimePoint overdue_time_;  // A whole renewal interval after that.
  bool is_renewal_forced_ = false;
  uint64_t remaining_file_count_ = 0;  // From the last reply.
  Status last_failure_;
  // When the first request since the last applied one was sent.
  std::optional<TimePoint> unanswered_since_;

  std::map<InodeId, std::shared_ptr<HeldFile>> files_;
  std::set<InodeId> unsent_inodes_;
  uint64_t last_description_number_ = 0;
  Condition request_due_;
  Condition reply_applied_;
  LockClient locks_;
  std::shared_ptr<LeaseClient*> self_ = std::make_shared<LeaseClient*>(this);
  TaskGroup tasks_;
};

}  // namespace ldfs
