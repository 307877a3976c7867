#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "preload/protocol.h"

namespace ldfs {

// The preload library's duplicates of one inode's descriptors; see preload::kAnnounceDuplicate.
//
// execve() and close_range() close a duplicate without an announcement, which must not release an
// fcntl lock that the process has taken meanwhile. That FLUSH request equals the one of the
// program's own descriptor, so it releases the lock only when the announced close follows.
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
    pid_t thread_id = 0;                 // Of its announcement.
    std::optional<uint64_t> lock_owner;  // Set once its process has taken a lock.
    bool has_deferred_unlock = false;
  };

  std::vector<Duplicate> duplicates_;
  // By handle, thread and descriptor. A signal handler can add one, and a longjmp() repeat one.
  // The value is the announcement.
  std::map<std::tuple<uint64_t, pid_t, int>, uint32_t> ignored_closes_;
};

}  // namespace ldfs
