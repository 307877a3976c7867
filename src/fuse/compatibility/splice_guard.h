#pragma once

#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "common/file_descriptor.h"
#include "fuse/client_thread.h"

namespace ldfs {

// Keeps sendfile and splice from returning the pages of a mapping, which some kernels do without a
// FUSE request.
//
// A read of a mapped file waits for this process to answer a fanotify permission event. Receiving
// the event opens the file, and each open drops its pages. It does nothing without CAP_SYS_ADMIN.
class SpliceGuard {
 public:
  // The handle for the OPEN and OPENDIR requests of its own threads.
  static constexpr uint64_t kOwnHandle = 0;

  // `device` is the descriptor of /dev/fuse.
  SpliceGuard(EventLoop& loop, int device, std::string mount_point);

  // Call it before the kernel gets a page of `inode`.
  Task<> add_inode(InodeId inode);
  // Call it once `inode` is no longer open.
  void remove_inode(InodeId inode);
  const std::string& get_mount_point() const { return mount_point_; }
  bool is_own_thread(pid_t thread_id) const {
    return thread_id == mark_thread_.get_thread_id() || thread_id == event_thread_.get_thread_id();
  }

 private:
  Task<> serve_events();
  // These two run on the threads.
  Status mark_inode(InodeId inode);
  bool answer_event();

  std::string mount_point_;
  FileDescriptor enabling_group_;
  FileDescriptor event_group_;
  std::unique_ptr<Watch> watch_;  // Null if fanotify is unavailable.
  std::mutex mutex_;
  absl::flat_hash_set<InodeId> inodes_;  // Guarded by `mutex_`. Each has a mark.
  // Separate, because an open waits for the page whose read waits for its mark.
  ClientThread mark_thread_;
  ClientThread event_thread_;
  TaskGroup tasks_;
};

}  // namespace ldfs
