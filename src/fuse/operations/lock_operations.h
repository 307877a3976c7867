// FUSE operations on whole-file locks.
#pragma once

#include "fuse/file_system.h"

namespace ldfs {

// `operation` is that of flock(2).
Task<Status> serve_flock(FileSystem& file_system, FuseRequest& request, uint64_t handle,
                         int operation);
Task<Status> serve_setlk(FileSystem& file_system, FuseRequest& request, fuse_file_info file,
                         struct flock lock, bool waits);
Task<Status> serve_getlk(FileSystem& file_system, FuseRequest& request, fuse_file_info file,
                         struct flock lock);
// As serve_flush(), and makes the release of the locks visible to other nodes.
Task<Status> serve_close(FileSystem& file_system, FuseRequest& request, fuse_file_info file);

}  // namespace ldfs
