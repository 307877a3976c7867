#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <tuple>
#include <vector>

#include "protocol/namespace_messages.h"
#include "runtime/clock.h"

namespace ldfs {

// A part of a resolved path. A symbolic link at its end is not followed.
struct PathSegment {
  Location location;
  InodeId inode = 0;

  bool operator==(const PathSegment&) const = default;
};

// The lookups with which the kernel has resolved each thread's last path. Its later requests have
// no name, and it handles `..` and the targets of symbolic links by itself.
//
// No request shows where a call starts, so a walk can include lookups of its thread's earlier
// calls. It never does when the kernel repeats a call after take_path().
class PathWalks {
 public:
  // Limits the requests that one verification sends.
  static constexpr size_t kMaxSegmentCount = 16;

  struct Caller {
    pid_t thread_id = 0;
    uid_t uid = 0;
  };

  explicit PathWalks(Clock& clock) : clock_(clock) {}

  // Call it for each entry that the kernel gets. `mode` has the type of `inode`.
  void record_entry(Caller caller, const Location& location, InodeId inode, uint32_t mode);
  void record_failed_lookup(pid_t thread_id, const Location& location);
  // Call it for each request that the kernel does not send while it resolves a path.
  void finish_walk(pid_t thread_id);
  // Removes the thread's walk, and returns its last segments if it has led to `inode`.
  std::vector<PathSegment> take_path(Caller caller, InodeId inode);

 private:
  struct Walk {
    std::vector<PathSegment> components;  // Distinct, the oldest first. A failed one has inode 0.
    bool is_at_last_component = false;
    bool is_finished = false;
    TimePoint update_time;

    bool is_continued_by(const Location& location) const;
  };

  // All threads of other pid namespaces have the id 0, which so has a walk for each inode and user.
  using Key = std::tuple<pid_t, InodeId, uid_t>;
  static Key make_key(Caller caller, InodeId inode) {
    return caller.thread_id == 0 ? Key{0, inode, caller.uid} : Key{caller.thread_id, 0, 0};
  }

  void remove_expired_walks();

  Clock& clock_;
  absl::flat_hash_map<Key, Walk> walks_;
  TimePoint next_removal_time_;
};

}  // namespace ldfs
