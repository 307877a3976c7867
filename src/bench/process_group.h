#pragma once

#include <absl/functional/function_ref.h>

#include "common/status.h"

namespace ldfs::bench {

// Forks `process_count` processes, which call `run_process` with their index once all of them
// exist, and exit once all calls have returned. Calls `on_poll` periodically meanwhile. They die
// with the calling process, which must have no other thread. Fails if a process crashed.
Status run_process_group(uint32_t process_count, absl::FunctionRef<void(uint32_t)> run_process,
                         absl::FunctionRef<void()> on_poll);

}  // namespace ldfs::bench
