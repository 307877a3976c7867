// Calls through io_uring, which /proc/TID/syscall does not show. See
// journal/bugs/N119-io-uring-offsets.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "fuse/compatibility/caller.h"
#include "fuse/compatibility/kernel_probe.h"
#include "fuse/compatibility/size_set.h"

namespace ldfs {

// A READ or WRITE request.
struct IoRequest {
  pid_t thread_id = 0;
  InodeId inode = 0;
  ByteRange range;
  int status_flags = 0;  // Of the description.
};

// Returns the call of a WRITE request with `data`, if the caller's submission queue has a write of
// those bytes at that offset, and no append to the file.
Task<std::optional<CallerWrite>> find_ring_write(CallerReader& callers, IoRequest request,
                                                 std::string_view data);

// On some kernels, asynchronous direct I/O on FUSE does not advance the call's offset. So io_uring
// continues a short read at its original offset, and leaves the file offset unchanged. This refuses
// such requests of one file description. It does nothing if the probe has found no such fault.
class RingGuard {
 public:
  explicit RingGuard(KernelProbe& probe) : probe_(probe) {}

  // Returns the caller's system call, for record_read().
  Task<StatusOr<SystemCall>> check_read(CallerReader& callers, IoRequest request);
  // `count` is 0 after a failure.
  void record_read(const IoRequest& request, const SystemCall& call, size_t count);
  Task<Status> check_write(CallerReader& callers, IoRequest request);

 private:
  // A call that may have returned a short count.
  struct ShortRead {
    pid_t thread_id = 0;
    uint64_t min_offset = 0;  // These two bound the call's offset.
    uint64_t max_offset = 0;
    uint64_t end = 0;
    std::optional<uint64_t> remaining_length;  // Unknown if the kernel may have cut the request.
    bool is_identified = false;
  };

  struct RunningRead {
    ByteRange range;
    bool is_full = false;  // Its last request.
  };

  bool has_offset_fault(const IoRequest& request) const;
  Task<Status> check_file_offset(CallerReader& callers, IoRequest request, bool is_write);
  bool is_ring_thread(pid_t thread_id);
  Task<bool> is_continuation(CallerReader& callers, IoRequest request, SystemCall call);

  KernelProbe& probe_;
  // For each thread, its last requests if they may be the first ones of a running call.
  absl::flat_hash_map<pid_t, RunningRead> running_reads_;
  std::deque<ShortRead> short_reads_;  // The oldest is first.
  SizeSet unidentified_offsets_;       // At which unidentified reads have started.
  absl::flat_hash_map<pid_t, bool> is_ring_thread_;
};

}  // namespace ldfs
