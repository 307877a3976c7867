// Messages about a client's lease, on which it holds its open files and its locks. Any manager
// takes them, and forwards them to the leader. All are idempotent. EAGAIN means that this manager
// reaches no leader.
#pragma once

#include <optional>
#include <vector>

#include "protocol/credential.h"
#include "protocol/message_type.h"

namespace ldfs {

using LeaseId = uint64_t;  // Random, not 0, and known only to its client and the managers.
using TermId = uint64_t;   // Random for each period in which one manager keeps the leases.

inline constexpr Duration kDefaultLeaseDuration = 20s;
inline constexpr Duration kMinLeaseDuration = 4s;
inline constexpr int kRenewalsPerLease = 4;
inline constexpr Duration kMinRenewalInterval = kMinLeaseDuration / kRenewalsPerLease;
inline constexpr size_t kMaxOpenFilesPerLease = 262144;
inline constexpr size_t kMaxLocksPerLease = 65536;
// The limit on the files and locks of one UpdateLeaseRequest together.
inline constexpr size_t kMaxLeaseUpdateCount = 4096;
inline constexpr Duration kMaxLockWatchTime = 5s;

enum class LockMode : uint8_t { kUnlocked, kShared, kExclusive };

constexpr bool are_conflicting(LockMode left, LockMode right) {
  return std::min(left, right) != LockMode::kUnlocked &&
         std::max(left, right) == LockMode::kExclusive;
}

// Locks of different kinds do not conflict, as on a local Linux file system.
enum class LockKind : uint8_t { kFlock, kFcntl };

// One owner's lock on one file. Owners are numbered within a lease.
struct LockKey {
  InodeId inode = 0;
  LockKind kind = LockKind::kFlock;
  uint64_t owner = 0;

  auto operator<=>(const LockKey&) const = default;
  bool is_valid() const { return kind <= LockKind::kFcntl; }
};

struct FileUpdate {
  Capability capability;
  bool is_open = false;
  bool is_created = false;  // By an open of this client.
};

struct LockUpdate {
  LockKey key;
  LockMode held = LockMode::kUnlocked;  // What the owner relies on.
  LockMode requested = LockMode::kUnlocked;
  bool is_closing = false;  // A close() that releases the lock may already have returned.
  bool waits = true;        // Whether a blocking call has requested it.
  // From the last reply that queued the request, or 0. A new leader restores the queue by it.
  uint64_t waiter_number = 0;

  bool is_valid() const {
    return held <= requested && requested <= LockMode::kExclusive && waiter_number <= INT64_MAX;
  }
};

enum class LockResult : uint8_t {
  kGranted,
  kQueued,     // Another owner has a conflicting lock.
  kUndecided,  // Other clients have yet to reclaim their locks.
  kDeadlock,   // Another holder of the shared lock waits for the exclusive one.
  kRefused,    // The lease does not have the `held` lock or its file, or there are too many locks.
  kClosing,    // As kQueued, but each conflicting lock `is_closing`.
};

struct LockReply {
  LockResult result = LockResult::kRefused;
  uint64_t waiter_number = 0;  // The request's position in the queue, or 0.
};

enum class LeaseState : uint8_t {
  kValid,
  kNeedsReclaim,  // The term has changed. Nothing was applied; send all files and locks again.
  kEnded,
};

// If a size query on `capability` returns `size`, the lease keeps its locks for a renewal interval
// from the start of that query.
struct MarkerReference {
  Capability capability;
  uint64_t size = 0;

  bool operator==(const MarkerReference&) const = default;
};

struct UpdateLeaseReply {
  LeaseState state = LeaseState::kValid;
  LeaseId lease = 0;
  TermId term = 0;
  // For this long after the request was sent, no other client gets a lock that this lease has.
  Duration validity{};
  Duration renewal_interval{};
  // Those of the request's open files that were deleted in the last `deletion_history`.
  std::vector<InodeId> deleted_inodes;
  Duration deletion_history{};
  // Those that are not registered, because the credential has its share of the open files.
  std::vector<InodeId> refused_inodes;
  uint64_t remaining_file_count = 0;             // Of that share.
  std::vector<LockReply> lock_results;           // In the order of the request's `locks`.
  std::optional<MarkerReference> expiry_marker;  // Only for a lease that has locks.
};

// Renews a lease, and applies the changes since the last acknowledged request.
struct UpdateLeaseRequest {
  static constexpr MessageType kType = MessageType::kUpdateLease;
  using Reply = UpdateLeaseReply;

  LeaseId lease = 0;  // 0 creates a lease. If the reply is lost, that lease expires unused.
  TermId term = 0;
  uint64_t sequence_number = 0;  // A request that a later one has overtaken is refused.
  std::vector<FileUpdate> files;
  std::vector<LockUpdate> locks;
  bool has_more = false;  // A reclaim ends with the first request in which this is false.
  // From the last reply. After `ldfs manager recover` it proves that the lease has kept its locks.
  std::optional<uint64_t> expiry_marker_size;
  uint64_t credential_id = 0;  // Set by the manager that the client is connected to.

  bool is_valid() const { return files.size() + locks.size() <= kMaxLeaseUpdateCount; }
};

// Releases all files and locks.
struct EndLeaseRequest {
  static constexpr MessageType kType = MessageType::kEndLease;
  using Reply = EmptyReply;

  LeaseId lease = 0;
};

struct WatchLocksReply {
  std::vector<LockKey> keys;  // Empty after the timeout, or if the lease needs an update first.
};

// Returns the queued or undecided locks whose next update has a new result. Waits for one for up to
// kMaxLockWatchTime.
struct WatchLocksRequest {
  static constexpr MessageType kType = MessageType::kWatchLocks;
  using Reply = WatchLocksReply;

  LeaseId lease = 0;
};

struct TestLockReply {
  LockMode mode = LockMode::kUnlocked;  // The strongest lock of any other owner.
};

struct TestLockRequest {
  static constexpr MessageType kType = MessageType::kTestLock;
  using Reply = TestLockReply;

  LeaseId lease = 0;
  LockKey key;
};

struct UnlinkedFile {
  InodeId inode = 0;
  Duration access_time{};  // That of the creation, unless a call has set it.
};

}  // namespace ldfs
