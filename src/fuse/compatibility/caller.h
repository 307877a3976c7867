// What /proc shows about the thread that waits for a FUSE request.
#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <array>
#include <atomic>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/types.h"
#include "fuse/client_thread.h"
#include "fuse/compatibility/proc_files.h"

namespace ldfs {

struct SystemCall {
  long number = -1;  // A SYS_* constant, or -1 in a page fault or if it is unknown.
  std::array<uint64_t, 6> arguments{};
  uint64_t stack_pointer = 0;
  bool is_identified = false;  // Also true in a page fault.
};

// The kernel's O_LARGEFILE, which only the opens of 32-bit programs lack. libc defines it as 0.
#ifdef __aarch64__
inline constexpr int kLargeFileFlag = 0400000;
#else
inline constexpr int kLargeFileFlag = 0100000;
#endif
inline constexpr int kExecuteFlag = 0x20;  // The kernel's __FMODE_EXEC.

bool is_read_call(const SystemCall& call);
// Whether it is an open with O_TRUNC. The kernel removes that flag from the OPEN request.
bool is_truncating_open(const SystemCall& call);
bool is_creating_open(const SystemCall& call);

// What the kernel does not pass on about a write.
struct CallerWrite {
  int flags = 0;               // Those of pwritev2().
  std::vector<iovec> vectors;  // In the caller's memory. Empty if they are unknown.
  bool uses_file_offset = false;
  int descriptor = -1;
  uint64_t offset = 0;  // Unless it uses the file offset.

  size_t count_bytes() const;
};

// Reads a thread's call and memory. Both can wait for this mount, for a page or for a lock of that
// thread's process, so they run on other threads than the event loop's.
class CallerReader {
 public:
  static constexpr Duration kReadTimeout = 5s;

  // `device` is the descriptor of /dev/fuse, which is already mounted at `mount_point`.
  CallerReader(EventLoop& loop, int device, const std::string& mount_point);

  // The call is unknown if the thread is in another pid namespace, if this process may not trace
  // it, and after a timeout.
  Task<SystemCall> read_system_call(pid_t thread_id);
  // Returns when the thread's `call` has started, if it is an open with O_CREAT that the preload
  // library has announced, and otherwise TimePoint::max().
  Task<TimePoint> read_open_start_time(pid_t thread_id, SystemCall call);
  // Returns the call that has sent a WRITE request for `offset`, unless it is unknown.
  Task<std::optional<CallerWrite>> read_write_call(pid_t thread_id, uint64_t offset);
  // Returns the number of write calls that the thread has finished, unless it is unknown. That
  // tells a call's next request from a new call. Unlike the system call, Yama does not hide it.
  Task<std::optional<uint64_t>> count_finished_writes(pid_t thread_id);
  // Returns false if the thread is known to use neither io_submit nor io_uring, which that number
  // leaves out.
  Task<bool> may_write_asynchronously(pid_t thread_id);
  // Returns false if the thread is known to have no readable pipe. Its running call is then no
  // splice(), which that number also leaves out.
  Task<bool> may_splice(pid_t thread_id);
  // Returns the range of `call` if it reads more than `request_length` bytes of `inode`, and
  // otherwise an empty one.
  Task<ByteRange> find_split_read(pid_t thread_id, SystemCall call, InodeId inode,
                                  size_t request_length);
  // Returns `range` of the bytes of `vectors`, or fewer if a page is unreadable.
  Task<Buffer> read_data(pid_t thread_id, std::vector<iovec> vectors, ByteRange range);
  // These two fail as read_proc_file() does, or with ETIMEDOUT.
  Task<StatusOr<std::string>> read_file(pid_t thread_id, std::string name,
                                        Duration timeout = kReadTimeout);
  Task<StatusOr<MemoryMap>> read_memory_map(pid_t thread_id, Duration timeout = kReadTimeout);
  // Returns whether the thread has a descriptor of `inode`, unless /proc does not show that.
  Task<std::optional<bool>> find_descriptor(pid_t thread_id, InodeId inode);
  // Whether `descriptor` is known to refer to `inode` of this mount, in any mount namespace.
  Task<bool> is_descriptor_of(pid_t thread_id, int descriptor, InodeId inode);

 private:
  struct DataReader {
    DataReader(EventLoop& loop, int device) : thread(loop, device) {}

    std::atomic<size_t> read_count = 0;  // Of its unfinished reads.
    ClientThread thread;
  };

  Clock& clock_;
  std::optional<dev_t> mount_device_number_;
  // Separate, because a page fault of the other threads needs read_system_call().
  WorkerPool call_readers_;
  ClientThread memory_reader_;
  std::deque<DataReader> data_readers_;
};

}  // namespace ldfs
