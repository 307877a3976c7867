#pragma once

#include <sys/types.h>

#include <set>

namespace ldfs {

// Distinguishes an application's ftruncate from the kernel's own.
//
// When an asynchronous direct write beyond the cached size fails, the kernel truncates the file to
// that size (fuse_direct_IO), which would destroy what other nodes wrote. Its request looks like
// that of ftruncate, and the write may have failed before it reached this process. /proc shows the
// real call, except for io_uring and for a thread that this process may not trace. For those, a
// real truncate is announced by the same thread's request for the size of "security.capability"
// (do_truncate). fallocate and copy_file_range send that request too, so they consume it.
class TruncateGuard {
 public:
  // All threads of other pid namespaces have id 0, so their announcements accumulate.
  void announce_truncate(pid_t thread_id) {
    if (thread_id == 0 || !thread_ids_.contains(thread_id)) thread_ids_.insert(thread_id);
  }

  // Returns whether there was an announcement.
  bool consume_announcement(pid_t thread_id) { return !thread_ids_.extract(thread_id).empty(); }
  void discard_announcements(pid_t thread_id) { thread_ids_.erase(thread_id); }

 private:
  std::multiset<pid_t> thread_ids_;
};

}  // namespace ldfs
