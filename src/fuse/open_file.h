#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "client/client.h"
#include "client/leases/lock_loss.h"
#include "common/buffer.h"
#include "fuse/compatibility/failed_write_guard.h"
#include "fuse/compatibility/kernel_cache.h"
#include "fuse/compatibility/ring_guard.h"
#include "fuse/compatibility/truncate_guard.h"
#include "preload/protocol.h"

namespace ldfs {

// A record that has been appended whole, although the kernel has yet to send its `remainder`.
struct SplitAppend {
  pid_t thread_id = 0;
  uint64_t next_offset = 0;
  Buffer remainder;
};

// A positional write of which the kernel has yet to send the requests from `next_offset` on.
struct SplitWrite {
  std::shared_ptr<CallStart> start;
  uint64_t next_offset = 0;
  Buffer remainder;  // The bytes from there on that have been written already.
};

// A call of the preload library, from preload::kAnnounceWrite to its last request.
struct AnnouncedWrite {
  preload::WriteAnnouncement announcement;
  uint64_t remaining_length = 0;     // The kernel has yet to send these bytes.
  std::shared_ptr<CallStart> start;  // Null before the first request.
  uint64_t pending_offset = 0;
  std::string pending_bytes;  // The start of a piece, which the kernel counts as written.
  // After a failed request, the number of pending bytes before it, and its error.
  uint64_t lost_length = 0;
  int error_number = 0;
};

// Bytes that have been read for a call, although the kernel has yet to ask for them.
struct ReadRemainder {
  ByteRange call_range;
  uint64_t offset = 0;
  Buffer bytes;
  bool is_at_end = false;  // The file ended after them.
};

// What the handles of one inode on this mount share.
struct OpenInode {
  // The last that a manager reported. They answer fstat only while no manager does.
  Attributes attributes;
  Capability capability;  // Of any of the handles; for size queries.
  size_t handle_count = 0;
  // The number of writes and size changes, and how many of them the modification time reflects.
  uint64_t change_count = 0;
  uint64_t marked_change_count = 0;
  TimePoint change_time;    // The end of the last of them.
  bool is_created = false;  // By its last open.
  bool has_unprivileged_writer = false;
  absl::flat_hash_set<uint64_t> executing_handles;
  absl::flat_hash_set<uint64_t> locking_handles;  // Some of their locks may have ended.
  size_t mapping_handle_count = 0;                // Each belongs to a shared mapping.
  bool is_polled = false;                         // By poll_shared_mappings().
  TruncateGuard truncate_guard;
  SplitAppend split_append;
  // The handles that a user's thread is about to map. Threads of other pid namespaces share id 0.
  std::multimap<std::pair<uid_t, pid_t>, uint64_t> announced_mappings;
  // For each of the kernel's lock owners, how many closed descriptions have kept a lock under it.
  absl::flat_hash_map<uint64_t, uint64_t> lock_owner_generations;
  // The process that has taken each fcntl lock. Some of the locks may have ended.
  std::map<LockKey, uint32_t> lock_process_ids;
};

// What the open files of one mount share.
struct MountContext {
  Clock& clock;
  Client& client;
  KernelCache& cache;
  int device = -1;  // The descriptor of /dev/fuse.
  Duration timeout{};
};

// An open file description. Errors are those that the application gets.
class OpenFile {
 public:
  OpenFile(MountContext mount, FileHandle file, std::shared_ptr<OpenInode> inode)
      : mount_(mount), file_(std::move(file)), inode_(std::move(inode)) {}

  OpenInode& get_inode() const { return *inode_; }
  const Capability& get_capability() const { return file_.capability; }
  FileDescription& get_description() const { return *file_.description; }
  // The first failed or cancelled write, which fsync and close report again.
  const Status& get_write_error() const { return write_error_; }
  // Why the last READ request of `thread_id` that returned less than its length did so.
  preload::ReadFailure get_read_failure(pid_t thread_id) const;
  void set_read_failure(pid_t thread_id, preload::ReadFailure failure);

  // For the IoOptions::call_start of a call that arrives in several parts.
  std::shared_ptr<CallStart> record_call_start() const {
    return std::make_shared<CallStart>(mount_.client.record_call_start());
  }
  void set_split_write(pid_t thread_id, SplitWrite write);
  std::optional<SplitWrite> take_split_write(pid_t thread_id);
  absl::flat_hash_map<pid_t, AnnouncedWrite>& get_announced_writes() { return announced_writes_; }
  void set_read_remainder(pid_t thread_id, ReadRemainder remainder);
  std::optional<ReadRemainder> take_read_remainder(pid_t thread_id);
  FailedWriteGuard& get_write_guard() { return write_guard_; }
  // Whether the read of a memory map for an unidentified page read has timed out.
  bool may_be_mapped() const { return may_be_mapped_; }
  void mark_as_mapped() { may_be_mapped_ = true; }
  // Whether the preload library has announced a mapping, or an ELF header has been read, as the
  // dynamic loader does before its mmap(). That outlasts munmap(), so a memory map has precedence.
  bool has_mapping_hint() const { return has_mapping_hint_; }
  void record_mapping_hint() { has_mapping_hint_ = true; }
  pid_t get_opener_process_id() const { return opener_process_id_; }
  void set_opener_process_id(pid_t process_id) { opener_process_id_ = process_id; }
  // The last process that was found to map the file, or 0.
  pid_t get_mapper_process_id() const { return mapper_process_id_; }
  void set_mapper_process_id(pid_t process_id) { mapper_process_id_ = process_id; }
  RingGuard& get_ring_guard() { return ring_guard_; }
  // See preload::kTakeWriteRefusal.
  void record_write_refusal(pid_t thread_id) { refused_writers_.insert(thread_id); }
  bool take_write_refusal(pid_t thread_id) { return refused_writers_.erase(thread_id) != 0; }
  // See preload::kAnnounceDuplicateClose.
  void announce_duplicate_close(pid_t thread_id) { duplicate_closers_.insert(thread_id); }
  bool take_duplicate_close(pid_t thread_id) { return duplicate_closers_.erase(thread_id) != 0; }

  // Converts the kernel's owner of an fcntl lock to that of LockRequest.
  uint64_t resolve_lock_owner(uint64_t kernel_owner) const;
  // Call it if a mapping keeps this description after the kernel has freed its own. The kernel's
  // owner of an F_OFD_SETLK lock is that address, which another description can now get.
  void retire_lock_owners();

  // An fcntl lock belongs to a process. From now on, changes through this description also depend
  // on the locks that the process of `thread_id` has taken through others.
  void add_process_locks(pid_t thread_id);
  // Call it before anything that can release the lock `key`, of any description.
  void prepare_unlock(const LockKey& key);
  // These three concern the locks of this description, and those of add_process_locks().
  bool are_locks_valid() const;
  // Fails with EIO if one is known to be lost.
  Task<Status> check_locks();
  // Waits until they are known to be held. Fails with EIO if one is lost.
  Task<Status> confirm_locks();

  // As those of Client. The caller keeps this object alive.
  Task<StatusOr<size_t>> read(std::span<char> destination, uint64_t offset,
                              std::vector<DeferredCopy>* deferred_copies = nullptr);
  Task<Status> write(std::string_view data, uint64_t offset, IoOptions options = {});
  Task<StatusOr<uint64_t>> append(std::string_view data, std::function<bool()> is_caller_alive);
  Task<StatusOr<WriteAtEndResult>> write_at_end(std::string_view data, uint64_t offset,
                                                std::function<bool()> is_caller_alive);
  // These two set the timeout. A single range is a plain call, so it counts as a sequential one.
  Task<StatusOr<uint64_t>> read_list(std::span<const IoRange> ranges, IoOptions options);
  Task<Status> write_list(std::span<const IoRange> ranges, IoOptions options);
  Task<Status> truncate(uint64_t size);
  Task<Status> extend(uint64_t size);
  // Makes the shared mappings of this node read `range` again.
  Task<> refresh_shared_mappings(ByteRange range = {0, kMaxFileSize});

 private:
  enum class ChangeKind : uint8_t { kWrite, kResize };

  LockKeySet get_lock_keys() const;
  // Adds the timeout, and stops a change once the connection has been aborted.
  IoOptions complete_options(IoOptions options) const;
  // Refuses an offset or size that comes from the sentinel.
  Status check_offset(uint64_t offset) const;
  // Runs `change(file, options)` under all locks, and records its outcome, also if it is cancelled.
  template <typename Result, typename Change>
  Task<Result> run_change(ChangeKind kind, IoOptions options, Change change);
  void record_min_size(uint64_t size) const;
  static Status report_failure(const Status& status);

  MountContext mount_;
  FileHandle file_;
  std::shared_ptr<OpenInode> inode_;
  LockKeySet process_lock_keys_;
  Status write_error_;
  absl::flat_hash_map<pid_t, preload::ReadFailure> read_failures_;
  absl::flat_hash_set<pid_t> refused_writers_;
  absl::flat_hash_set<pid_t> duplicate_closers_;
  absl::flat_hash_map<pid_t, SplitWrite> split_writes_;
  absl::flat_hash_map<pid_t, AnnouncedWrite> announced_writes_;
  absl::flat_hash_map<pid_t, ReadRemainder> read_remainders_;
  FailedWriteGuard write_guard_;
  RingGuard ring_guard_{mount_.cache.get_probe()};
  LockLoss lock_loss_;
  pid_t opener_process_id_ = 0;
  pid_t mapper_process_id_ = 0;
  bool may_be_mapped_ = false;
  bool has_mapping_hint_ = false;
};

}  // namespace ldfs
