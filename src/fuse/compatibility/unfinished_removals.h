#pragma once

#include <absl/container/btree_map.h>
#include <sys/types.h>

#include "common/types.h"
#include "runtime/clock.h"

namespace ldfs {

// The unlink and rename calls that have yet to decrement the kernel's link count of an inode.
//
// The kernel does that after the reply, whichever count it has cached by then, and link() refuses a
// count of 0 without a request. So it must not cache a count that already excludes the name.
// A removal holds the inode's lock, so an inode has at most one.
class UnfinishedRemovals {
 public:
  explicit UnfinishedRemovals(Clock& clock) : clock_(clock) {}

  // These two enclose the request that removes a name of `inode`.
  void start_removal(InodeId inode, pid_t thread_id) {
    removals_[inode] = {thread_id, TimePoint::max()};
  }
  void record_reply(InodeId inode) {
    if (const auto found = removals_.find(inode); found != removals_.end())
      found->second.expiry_time = clock_.now() + kMaxDecrementDelay;
  }
  // A removal has ended by its thread's next request. The threads of other pid namespaces share the
  // id 0.
  void record_request(pid_t thread_id) {
    if (thread_id == 0) return;
    absl::erase_if(removals_, [&](const auto& entry) {
      return entry.second.thread_id == thread_id || entry.second.expiry_time <= clock_.now();
    });
  }
  // For an inode that the kernel has forgotten.
  void remove_inode(InodeId inode) { removals_.erase(inode); }

  bool has_removal(InodeId inode) const {
    const auto found = removals_.find(inode);
    return found != removals_.end() && clock_.now() < found->second.expiry_time;
  }

 private:
  // Applies to a thread that sends no further request.
  static constexpr Duration kMaxDecrementDelay = 1s;

  struct Removal {
    pid_t thread_id = 0;
    TimePoint expiry_time;
  };

  Clock& clock_;
  absl::btree_map<InodeId, Removal> removals_;
};

}  // namespace ldfs
