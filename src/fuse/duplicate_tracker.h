#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "preload/protocol.h"

namespace ldfs {

// The preload library's duplicates of one inode's descriptors; see preload::kAnnounceDuplicate.
//
// execve() and close_range() close a duplicate without an announcement, which must not release an
// fcntl lock that the process has taken meanwhile. That FLUSH request equals the one of the
// program's own descriptor, so the tracker can only count.
//
// Invariant: a handle releases an owner's lock exactly when the owner exits, or when its
// unannounced closes since its last lock call outnumber the duplicates that they could have closed.
// A duplicate counts until the library ends it or its thread is gone. No other close ends it.
class DuplicateTracker {
 public:
  enum class CloseKind : uint8_t { kNormal, kIgnored, kKeepsLock, kOnlyUnlocks };

  void add_duplicate(uint64_t handle, pid_t thread_id);
  // Returns the owner of a lock that must be released now.
  std::optional<uint64_t> end_duplicate(uint64_t handle, pid_t thread_id,
                                        preload::DuplicateEnd end);
  // Both before and after `thread_id` changes the fcntl lock of `lock_owner`.
  void record_lock(pid_t thread_id, uint64_t lock_owner);
  // For each FLUSH request.
  CloseKind record_close(uint64_t handle, pid_t thread_id, uint64_t lock_owner);
  void remove_handle(uint64_t handle);

 private:
  struct Duplicate {
    uint64_t handle = 0;
    pid_t thread_id = 0;             // Of its announcement.
    size_t close_count = 0;          // The unannounced closes that can have been its own.
    std::set<uint64_t> lock_owners;  // Of its process's lock calls since the announcement.
  };

  std::vector<Duplicate>::iterator find_duplicate(uint64_t handle, uint32_t announcement_id);
  bool has_excess_close(uint64_t handle, uint64_t lock_owner) const;
  void record_release(uint64_t handle, uint64_t lock_owner);

  std::vector<Duplicate> duplicates_;
  // By handle and lock owner: the unannounced closes since that owner's last lock call.
  std::multiset<std::pair<uint64_t, uint64_t>> deferred_closes_;
  // By handle, thread and descriptor. A signal handler can add one, and a longjmp() repeat one.
  // The value is the announcement.
  std::map<std::tuple<uint64_t, pid_t, int>, uint32_t> ignored_closes_;
};

}  // namespace ldfs
