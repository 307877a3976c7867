#pragma once

#include <sys/types.h>

#include <optional>

#include "common/types.h"

namespace ldfs {

// Returns when the thread's running open of the path at `path_address` has started, if the preload
// library has announced that. It can block, as any read of a caller's memory.
std::optional<TimePoint> read_announced_start_time(pid_t thread_id, uint64_t stack_pointer,
                                                   uint64_t path_address);

}  // namespace ldfs
