// What /proc shows about the thread that waits for a FUSE request.
#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "runtime/clock.h"
#include "runtime/task.h"

namespace ldfs {

struct SystemCall {
  long number = -1;  // A SYS_* constant, or -1 in a page fault or if it is unknown.
  std::array<uint64_t, 6> arguments{};
};

// The call is unknown if the thread is in another pid namespace, or this process may not trace it.
Task<SystemCall> read_system_call(Clock& clock, pid_t thread_id);

// What the kernel does not pass on about a write.
struct CallerWrite {
  int flags = 0;               // Those of pwritev2().
  std::vector<iovec> vectors;  // In the caller's memory. Empty if they are unknown.
  bool uses_file_offset = false;

  size_t count_bytes() const;
};

// Returns the call that has sent a WRITE request for `offset`, unless it is unknown.
Task<std::optional<CallerWrite>> read_write_call(Clock& clock, pid_t thread_id, uint64_t offset);

// Returns the byte count. It waits for the pages of mapped files.
size_t read_thread_memory(pid_t thread_id, std::span<const iovec> sources,
                          std::span<char> destination);

// These three return "", 0 or false if /proc does not show the thread.
std::string read_thread_file(pid_t thread_id, std::string_view name);
int read_status_flags(pid_t thread_id, int descriptor);
bool has_file_size_limit(pid_t thread_id);

// Whether the thread opens a path that ends in `name`, with O_CREAT and without O_EXCL.
Task<bool> is_opening_with_create(Clock& clock, pid_t thread_id, std::string name);

constexpr uint64_t get_signal_bit(int signal_number) { return uint64_t{1} << (signal_number - 1); }
// Returns the bits of the signals that the thread will receive when its call returns. The kernel
// turns a fatal signal without a core dump into SIGKILL.
uint64_t read_pending_signals(pid_t thread_id);
// Returns 0 for a thread in another pid namespace.
uint32_t read_process_id(pid_t thread_id);

}  // namespace ldfs
