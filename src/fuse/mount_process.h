// A mount outlives the job script that starts it, and serves other programs. These functions keep
// the descriptors, limits and signals of that script from ending it or making it hang.
#pragma once

#include <functional>

#include "common/status.h"

namespace ldfs {

// Closes the descriptors above standard error that lack FD_CLOEXEC, as inherited ones do. A
// launcher or a pipeline would wait until the unmount for their end of file.
void close_inherited_descriptors();

// Ignores the signals of resource limits, and those with which launchers ask for a checkpoint.
void ignore_job_signals();

// Makes a crash of this process end the connection of `device`, the descriptor of /dev/fuse.
// Otherwise the core dump would wait forever for a ClientThread, whose call waits for this process.
void install_crash_handler(int device);

// Runs `serve` in a detached child, which must call its argument once it can serve requests. This
// process then exits with 0. If `serve` returns earlier, this process returns the same error.
// The child returns the result of `serve`. The process must have only one thread.
using StartHandler = std::function<void()>;
Status run_detached(const std::function<Status(StartHandler)>& serve);

}  // namespace ldfs
