// What /proc shows about the thread that waits for a FUSE request.
#pragma once

#include <sys/types.h>

#include <array>
#include <string>

#include "runtime/clock.h"
#include "runtime/task.h"

namespace ldfs {

struct SystemCall {
  long number = -1;  // A SYS_* constant, or -1 in a page fault or if it is unknown.
  std::array<uint64_t, 6> arguments{};
};

// The call is unknown if the thread is in another pid namespace, or this process may not trace it.
Task<SystemCall> read_system_call(Clock& clock, pid_t thread_id);

// Whether the thread's write at `offset` has RWF_APPEND, which the kernel does not pass on.
bool has_append_flag(const SystemCall& call, pid_t thread_id, uint64_t offset);

// Whether the thread opens a path that ends in `name`, with O_CREAT and without O_EXCL.
Task<bool> is_opening_with_create(Clock& clock, pid_t thread_id, std::string name);

constexpr uint64_t get_signal_bit(int signal_number) { return uint64_t{1} << (signal_number - 1); }
// Returns the bits of the signals that the thread will receive when its call returns. The kernel
// turns a fatal signal without a core dump into SIGKILL.
uint64_t read_pending_signals(pid_t thread_id);

}  // namespace ldfs
