#pragma once

#include "preload/attachment.h"
#include "preload/descriptor_lock.h"
#include "preload/memory_cursor.h"

namespace ldfs::preload {

// What a descriptor refers to. Another thread's dup2() can change that between two system calls.
struct DescriptorState {
  uint32_t device = 0;
  uint64_t inode = 0;
  int status_flags = 0;
  bool has_sentinel = false;  // As its cached size.
};

// Returns null unless `descriptor` is a file on a mount, open for `operation`. Otherwise it also
// sets `state`.
Attachment* find_attachment(Operation operation, int descriptor, DescriptorState& state);

// Holds a slot of the shared memory region for the duration of one call.
class Slot {
 public:
  // `attachment` and `state` are the results of find_attachment().
  Slot(Operation operation, int descriptor, Attachment* attachment, const DescriptorState& state);
  Slot(const Slot&) = delete;
  Slot& operator=(const Slot&) = delete;
  ~Slot() { abandon_call(); }

  // Releases everything, also for a JumpGuard. Leaves errno alone.
  void abandon_call();

  // If false, the call is for the kernel.
  bool is_acquired() const { return attachment_ != nullptr; }
  // Those of the descriptor, such as O_APPEND, which the transfers ignore.
  int get_status_flags() const { return state_.status_flags; }
  // Protects a call of several system calls from close(), dup2() and signal handlers. Returns false
  // if the descriptor has been replaced already, so that the call must restart. With
  // `needs_duplicate`, the call continues on a duplicate if a handler that is not deferred replaces
  // it. `length` is that of the call.
  bool isolate_call(size_t length, bool needs_duplicate);
  bool should_restart_call() const { return should_restart_call_; }
  void request_offset_update() { needs_offset_update_ = true; }
  // If requested, sets the file offset to the end of the append. It does so only once, because a
  // handler can reopen the file at the same descriptor.
  void update_file_offset();
  // As ldfs_preload_transfer_list(). An append has one range at offset 0.
  ssize_t transfer_list(std::span<const ListRange> ranges, MemoryCursor memory,
                        bool is_append = false);
  // After a failed transfer, returns whether the kernel should run the call instead. Sets errno
  // to EBADF if the descriptor was replaced after a part of the call.
  bool should_use_kernel();

 private:
  friend void move_interrupted_call(int descriptor);

  // Whether the descriptor has the file and flags that it had at the start. Leaves errno alone.
  bool is_descriptor_unchanged() const;
  // Returns the offset after the last byte that was appended since isolate_call(), or 0.
  uint64_t get_appended_end() const { return get_control().appended_end_offset; }
  void close_duplicate() const;
  QueueControl& get_control() const { return get_queue_control(attachment_->get_slot(index_)); }

  Operation operation_;
  std::atomic<int> descriptor_;  // A signal handler can change it.
  pid_t process_id_ = 0;         // Set while it may do so.
  std::atomic<bool> needs_offset_update_ = false;
  bool needs_duplicate_ = false;
  bool has_duplicate_ = false;
  bool is_single_transfer_ = false;
  DescriptorLock lock_;
  uint64_t deferred_signals_ = 0;  // As in QueueControl.
  DescriptorState state_;
  Attachment* attachment_;
  uint32_t index_ = 0;
  bool should_restart_call_ = false;
  bool has_transferred_ = false;
  bool is_abandoned_ = false;  // The mount may still access it, so it is never reused.
};

}  // namespace ldfs::preload
