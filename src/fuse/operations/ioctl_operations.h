// The ioctls of preload/protocol.h.
#pragma once

#include "fuse/file_system.h"

namespace ldfs {

Task<Status> serve_ioctl(FileSystem& file_system, FuseRequest& request, uint64_t handle,
                         unsigned command, std::string input);

}  // namespace ldfs
