// The state machine of the size that the kernel caches for one file. It does no I/O: KernelCache
// reports each event to it, and sends the replies and notifications.
//
// Despite direct I/O and zero timeouts, the kernel keeps each file's size. It ends copies and
// asynchronous reads there, appends there, and returns it from lseek(SEEK_END). It takes the size
// from a reply only if it has taken no other since it sent the request, and does not say which.
//
// While a file is open for writing, its cached size is kept at a *sentinel*: a huge random offset.
// An append then shows by its offset, and the kernel runs extending writes in parallel.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>

#include "fuse/compatibility/size_set.h"

namespace ldfs {

// What the offset of a WRITE request shows about its call.
enum class WriteKind : uint8_t {
  kPositional,  // It is not the cached size.
  kAppend,      // It is the sentinel.
  kInvalid,     // It is an earlier sentinel, which an append has left as a file offset.
  kUnknown,     // It may be the cached size.
};

// How a handle was opened.
struct HandleUse {
  bool can_read = false;
  bool can_write = false;
  bool appends = false;         // It has O_APPEND.
  bool has_size_limit = false;  // Its opener has a finite RLIMIT_FSIZE.
};

// How the node has used a file since its first open handle. The default is that of a closed file.
class FileUse {
 public:
  void add_handle(uint64_t handle, HandleUse use);
  // Returns whether the handle had O_APPEND.
  bool remove_handle(uint64_t handle);
  // Gives readers the sentinel too.
  void request_sentinel() { is_sentinel_requested_ = true; }
  void require_exact_size() { is_exact_size_required_ = true; }

  bool is_readable() const { return is_readable_; }
  bool is_writable() const { return is_writable_; }
  bool is_sentinel_requested() const { return is_sentinel_requested_; }
  bool has_writer() const { return !writing_handles_.empty(); }
  bool is_only_writer(uint64_t handle) const {
    return writing_handles_.size() == 1 && writing_handles_.contains(handle);
  }
  bool needs_exact_size() const { return is_exact_size_required_ || !appending_handles_.empty(); }
  bool should_use_sentinel(uint64_t file_size) const;

 private:
  bool is_readable_ = false;
  bool is_writable_ = false;  // It outlasts a writer without O_APPEND.
  bool is_sentinel_requested_ = false;
  bool is_exact_size_required_ = false;
  absl::flat_hash_set<uint64_t> writing_handles_;
  absl::flat_hash_set<uint64_t> appending_handles_;
};

class CachedSize {
 public:
  // Returns the first sentinel of a mount's files.
  static uint64_t make_first_sentinel(uint64_t random_value);
  explicit CachedSize(uint64_t first_sentinel)
      : first_sentinel_(first_sentinel), sentinel_(first_sentinel) {}

  // The file's size as of the last query or local change.
  uint64_t get_file_size() const { return file_size_; }
  void set_file_size(uint64_t size) { file_size_ = size; }

  // Whether the cached size is certainly at least `size`.
  bool is_at_least(uint64_t size) const { return min_size_ >= size; }
  bool may_exceed(uint64_t size) const {
    return may_be_sentinel_ || append_offsets_.get_max() > size;
  }
  // Whether it has been raised to the sentinel since the last SETATTR reply that lowered it.
  bool may_be_sentinel() const { return may_be_sentinel_; }
  // Whether each append that has yet to arrive will have the sentinel as its offset.
  bool is_raised() const { return append_offsets_.get_min() >= sentinel_; }
  // Whether such an append can have an offset below `size`.
  bool may_append_below(uint64_t size) const { return append_offsets_.get_min() < size; }
  uint64_t get_sentinel() const { return sentinel_; }
  // Whether `offset` is or was the sentinel.
  bool is_sentinel(uint64_t offset) const {
    return first_sentinel_ <= offset && offset <= sentinel_;
  }
  WriteKind classify_write(uint64_t offset) const;
  // Whether only a SETATTR reply can make the cached size what `use` needs.
  bool needs_adjustment(const FileUse& use) const;
  // Without a writer, the sentinel has the low 32 bits of the file's size, so FIONREAD is exact.
  bool is_sentinel_aligned(const FileUse& use) const { return get_misalignment(use) == 0; }

  // These two return the sentinel, aligned for `use`. No append may be in progress.
  uint64_t align_sentinel(const FileUse& use);
  // The result exceeds each earlier one, so that a notification of it raises the cached size.
  uint64_t advance_sentinel(const FileUse& use);
  // Returns the size for the reply to a SETATTR request, given the real `size`. The kernel always
  // takes it, under the inode's lock. Call record_reply() next.
  uint64_t choose_changed_size(uint64_t size, const FileUse& use);

  // For a reply with `size` that the kernel may take.
  void record_reply(uint64_t size);
  // A query has shown that the cached size may be above the file's.
  void record_excess() { is_too_large_ = true; }
  // For a successful WRITE request of the `length` bytes before `end`.
  void record_write(uint64_t end, uint64_t length);
  // The cached size is at least `size` for each call that takes the inode's lock from now on.
  void record_raise_under_lock(uint64_t size) { append_offsets_.raise_to(size); }
  // For a successful call that makes the kernel raise the cached size to `end`, under that lock.
  void record_extension(uint64_t end);
  // For anything else that can raise the cached size to `end`.
  void record_possible_extension(uint64_t end);
  // No write is in progress, so none can raise the cached size after a smaller reply.
  void record_end_of_writes();

  // These two enclose a notification of `size`. The first returns `reply_count` for the second.
  uint64_t start_notification(uint64_t size);
  // `size` is 0 if the kernel may have lowered the cached size since for another cause than a
  // reply.
  void finish_notification(uint64_t size, uint64_t reply_count);

 private:
  uint32_t get_misalignment(const FileUse& use) const;

  uint64_t first_sentinel_;
  uint64_t sentinel_;  // Each append there advances it.
  uint64_t file_size_ = 0;
  uint64_t min_size_ = UINT64_MAX;  // A lower bound of the cached size.
  // The cached sizes that a write can have found, if it has its inode lock now or takes it before
  // the next reply. So a raise without the lock removes none.
  SizeSet append_offsets_;
  // The highest real size that a write or a notification may still set after a smaller reply.
  uint64_t max_raised_size_ = 0;
  uint64_t reply_count_ = 0;
  uint32_t notification_count_ = 0;  // Of those in progress.
  bool has_reader_sentinel_ = false;
  bool may_be_sentinel_ = false;
  bool is_too_large_ = false;  // Until the next SETATTR reply.
};

}  // namespace ldfs
