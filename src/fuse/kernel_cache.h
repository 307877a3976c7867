#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>

#include "runtime/worker_pool.h"

namespace ldfs {

// Tracks and corrects what the kernel caches about regular files.
//
// Despite direct I/O and zero timeouts, the kernel keeps each file's size. It ends copies and
// asynchronous reads there, appends there, and returns it from lseek(SEEK_END). It takes the size
// from a reply only if it has taken no other since it sent the request, and does not say which.
class KernelCache {
 public:
  // `device` is the descriptor of /dev/fuse.
  KernelCache(EventLoop& loop, int device)
      : clock_(loop.get_runtime().clock),
        device_(device),
        notifier_(loop, /*max_thread_count=*/1) {}

  // Each reply with an entry adds a reference to its inode, until a FORGET request removes it.
  void add_reference(InodeId inode);
  void remove_references(InodeId inode, uint64_t count);

  void record_reported_size(InodeId inode, uint64_t size);
  // For a successful write of the kernel, which then raises the cached size to `end`.
  void record_write(InodeId inode, uint64_t end);
  // The size as of the last reply or local write.
  uint64_t get_last_size(InodeId inode);
  // A lower bound of the cached size.
  uint64_t get_min_size(InodeId inode);

  // Makes the cached size at least `size`.
  Task<> raise_size(InodeId inode, uint64_t size);
  // For a write of the kernel that may have extended the cached size, before its reply. The kernel
  // runs such writes one at a time, so once several threads make them, this sets the cached size
  // far beyond `end`. stat does not return the cached size, and lseek cannot run during the write.
  Task<> allow_parallel_writes(InodeId inode, uint64_t end, pid_t thread_id);
  // Makes the cached size `size`, or that of a later reply, while `thread_id` waits in lseek.
  Task<> set_size(InodeId inode, uint64_t size, pid_t thread_id);
  // Whether set_size() sent a GETATTR request. Answer it at once with get_last_size().
  bool is_own_thread(pid_t thread_id) const { return thread_id == own_thread_id_; }

  // Call it before the kernel gets a handle that can read.
  void record_reader(InodeId inode) { readable_inodes_.insert(inode); }
  void record_last_release(InodeId inode) { readable_inodes_.erase(inode); }
  void record_page_read(InodeId inode);
  // Removes the pages that mappings have read from the page cache, where sendfile could find them.
  Task<> drop_pages(InodeId inode);

 private:
  struct Entry {
    uint64_t reference_count = 0;
    uint64_t last_size = 0;
    uint64_t min_size = UINT64_MAX;
    uint64_t max_reported_size = 0;  // Of the replies that the kernel may still take.
    uint64_t report_count = 0;
    pid_t extending_thread_id = 0;
    bool has_pages = false;
  };

  // Returns null unless the kernel has a reference to `inode`.
  Entry* find_entry(InodeId inode);
  Task<> notify_size(InodeId inode, uint64_t size);

  Clock& clock_;
  int device_;
  std::atomic<pid_t> own_thread_id_ = -1;
  absl::flat_hash_map<InodeId, Entry> entries_;
  // A notification locks a page, whose holder may be waiting for the reply to a read. So those for
  // these inodes need another thread.
  absl::flat_hash_set<InodeId> readable_inodes_;
  WorkerPool notifier_;
};

}  // namespace ldfs
