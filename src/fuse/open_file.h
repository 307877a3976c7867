#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>

#include "agent/write_stream.h"
#include "client/leases/lock_loss.h"
#include "common/buffer.h"
#include "fuse/client_pool.h"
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
  struct PartRead {
    uint64_t end = 0;  // In the file.
    Future<Buffer> bytes;
  };

  std::unique_ptr<WriteStream> stream;
  uint64_t next_offset = 0;
  // For a traceable caller: its memory, the call's range in the file, and the reads of the stream's
  // next parts.
  std::vector<iovec> vectors;
  ByteRange call_range;
  std::list<PartRead> next_parts;
  // For another, whose call may have ended: the results of CallerReader::count_finished_writes()
  // and, once it is known to be false, of may_write_asynchronously().
  std::optional<uint64_t> call_number;
  bool is_synchronous = false;
  // The result of CallerReader::may_splice() during the first request. If it is true, a request
  // from `continuation_deadline` on belongs to a new call.
  bool may_be_splice = false;
  TimePoint continuation_deadline = TimePoint::max();
};

// A call of the preload library, from preload::kAnnounceWrite to its last request. If the mount can
// trace the caller, its first request makes it a SplitWrite.
struct AnnouncedWrite {
  preload::WriteAnnouncement announcement;
  LivenessCheck is_call_running;  // As for WriteStream.
  bool is_traceable = false;
  uint64_t remaining_length = 0;  // The kernel has yet to send these bytes.
  // The kernel counts the bytes below its `next_offset` as written. Empty before the first request.
  SplitWrite split;
  std::vector<Buffer> pending_bytes;  // The start of a piece, which `split.stream` has not got.
  // After a failed request, the number of bytes before it that are not durable, and its error.
  bool has_failed = false;
  uint64_t lost_length = 0;
  int error_number = 0;

  bool has_ended() const { return is_call_running && !is_call_running(); }
};

// Bytes that have been read for a call, although the kernel has yet to ask for them.
struct ReadRemainder {
  ByteRange call_range;
  uint64_t offset = 0;
  Buffer bytes;
  bool is_at_end = false;  // The file ended after them.
};

// An open with O_TRUNC, between its OPEN request and the SETATTR request that follows.
struct TruncatingOpen {
  uint64_t handle = 0;
  TimePoint start_time;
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
  absl::flat_hash_map<pid_t, TruncatingOpen> truncating_opens;  // By thread.
  // When the last successful truncate of such an open started.
  TimePoint open_truncate_time = TimePoint::min();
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
  ClientPool& clients;
  KernelCache& cache;
  int device = -1;  // The descriptor of /dev/fuse.
  Duration timeout{};
};

// An open file description. Errors are those that the application gets.
class OpenFile final : public AgentFile {
 public:
  OpenFile(MountContext mount, FileHandle file, std::shared_ptr<OpenInode> inode)
      : mount_(mount), file_(std::move(file)), inode_(std::move(inode)) {}

  OpenInode& get_inode() const { return *inode_; }
  const Capability& get_capability() const { return file_.capability; }
  const FileLayout& get_layout() const override { return file_.capability.layout; }
  FileDescription& get_description() const { return *file_.description; }
  // The first failed or cancelled write, which fsync and close report again.
  const Status& get_write_error() const { return write_error_; }
  // Why the last READ request of `thread_id` that returned less than its length did so.
  preload::ReadFailure get_read_failure(pid_t thread_id) const;
  void set_read_failure(pid_t thread_id, preload::ReadFailure failure);

  // For a write that arrives in several parts.
  std::shared_ptr<SplitCall> record_call_start(bool may_overlap) const override {
    return std::make_shared<SplitCall>(client_.record_call_start(), may_overlap);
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
  void enable_access_times() { access_time_reader_ = {file_.capability, file_.attributes}; }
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

  // As those of Client. The caller keeps this object alive. The test of whether the caller of a
  // positional write is alive must be thread-safe.
  Task<StatusOr<size_t>> read(std::span<char> destination, uint64_t offset,
                              EarlyReply* early_reply = nullptr);
  Task<Status> write(std::string_view data, uint64_t offset, IoOptions options = {},
                     EarlyReply* early_reply = nullptr);
  Task<StatusOr<uint64_t>> append(std::string_view data,
                                  std::function<bool()> is_caller_alive) override;
  Task<StatusOr<WriteAtEndResult>> write_at_end(std::string_view data, uint64_t offset,
                                                std::function<bool()> is_caller_alive);
  // These two set the timeout. A single range is a plain call, so it counts as a sequential one.
  Task<StatusOr<uint64_t>> read_list(std::span<const IoRange> ranges, IoOptions options,
                                     EarlyReply* early_reply) override;
  Task<Status> write_list(std::span<const IoRange> ranges, IoOptions options, SplitCall* call,
                          EarlyReply* early_reply) override;
  void finish_submissions(bool is_write) override {
    (is_write ? write_stream_ : read_stream_).long_calls.leave_cohort();
  }
  Task<> publish_end_offset(uint64_t end_offset) override {
    return mount_.cache.raise_size(get_layout().inode, end_offset);
  }
  Task<Status> truncate(uint64_t size, IoOptions options = {});
  Task<Status> extend(uint64_t size);
  Task<StatusOr<uint64_t>> seek(uint64_t offset, int whence);
  // Makes the shared mappings of this node read `range` again.
  Task<> refresh_shared_mappings(ByteRange range);

 private:
  enum class ChangeKind : uint8_t { kWrite, kResize };

  LockKeySet get_lock_keys() const;
  // Adds the timeout, and stops a change once the connection has been aborted.
  IoOptions complete_options(IoOptions options) const;
  // Refuses an offset or size that comes from the sentinel.
  Status check_offset(uint64_t offset) const;
  // Runs `change(file, options)` under all locks, and records its outcome, also if it is cancelled.
  template <typename Result, typename Change>
  Task<Result> run_change(ChangeKind kind, IoOptions options, Change change,
                          const EarlyReply* early_reply = nullptr);
  // Whether a successful positional write needs nothing but its reply.
  bool can_reply_early() const;
  void record_min_size(uint64_t size) const;
  static Status report_failure(const Status& status);

  MountContext mount_;
  Client& client_ = mount_.clients.get_main_client();
  FileHandle file_;
  const FileHandle thread_file_{file_.capability};  // For the I/O threads.
  std::shared_ptr<OpenInode> inode_;
  ClientPool::Stream read_stream_;
  ClientPool::Stream write_stream_;
  LockKeySet process_lock_keys_;
  Status write_error_;
  absl::flat_hash_map<pid_t, preload::ReadFailure> read_failures_;
  absl::flat_hash_set<pid_t> refused_writers_;
  absl::flat_hash_set<pid_t> duplicate_closers_;
  absl::flat_hash_map<pid_t, ReadRemainder> read_remainders_;
  FailedWriteGuard write_guard_;
  RingGuard ring_guard_{mount_.cache.get_probe()};
  LockLoss lock_loss_;
  AccessTimes::Reader access_time_reader_;
  pid_t opener_process_id_ = 0;
  pid_t mapper_process_id_ = 0;
  bool may_be_mapped_ = false;
  bool has_mapping_hint_ = false;
  // Their running writes use the other members.
  absl::flat_hash_map<pid_t, SplitWrite> split_writes_;
  absl::flat_hash_map<pid_t, AnnouncedWrite> announced_writes_;
};

}  // namespace ldfs
