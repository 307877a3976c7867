// The FUSE WRITE request, which says neither whether its call appends nor how long that call is.
#pragma once

#include "fuse/operations/file_operations.h"

namespace ldfs {

// `flags` are the descriptor's current status flags.
Task<Status> serve_write(FileSystem& file_system, FuseRequest& request, FilePosition position,
                         Buffer data, int flags);

}  // namespace ldfs
