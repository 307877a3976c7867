// FUSE operations on extended attributes. Only those of the namespace `user.` are stored.
#pragma once

#include "fuse/file_system.h"

namespace ldfs {

// The request also announces a truncate. A `max_size` of 0 asks for the size.
Task<Status> serve_getxattr(FileSystem& file_system, FuseRequest& request, InodeId inode,
                            std::string name, size_t max_size);
Task<Status> serve_listxattr(FileSystem& file_system, FuseRequest& request, InodeId inode,
                             size_t max_size);
// An empty `value` removes the attribute. `flags` are those of setxattr(2).
Task<Status> serve_setxattr(FileSystem& file_system, FuseRequest& request, InodeId inode,
                            std::string name, std::optional<std::string> value, int flags);

}  // namespace ldfs
