// The ioctls of preload/protocol.h.
#pragma once

#include "fuse/file_system.h"

namespace ldfs {

Task<Status> serve_ioctl(FileSystem& file_system, FuseRequest& request, uint64_t handle,
                         unsigned command, std::string input);
// Whether `command` is preload::kRunQueue, which the next function serves instead.
bool is_queue_step(unsigned command);
Task<Status> serve_queue_step(FileSystem& file_system, FuseRequest& request, uint64_t handle,
                              unsigned command, std::string input);

}  // namespace ldfs
