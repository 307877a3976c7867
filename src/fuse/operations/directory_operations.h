// FUSE operations that list or change the entries of a directory.
#pragma once

#include "fuse/file_system.h"

namespace ldfs {

Task<Status> serve_mkdir(FileSystem& file_system, FuseRequest& request, Location location,
                         mode_t mode);
Task<Status> serve_mknod(FileSystem& file_system, FuseRequest& request, Location location,
                         mode_t mode);
Task<Status> serve_symlink(FileSystem& file_system, FuseRequest& request, Location location,
                           std::string link_target);
Task<Status> serve_unlink(FileSystem& file_system, FuseRequest& request, Location location);
Task<Status> serve_rmdir(FileSystem& file_system, FuseRequest& request, Location location);
Task<Status> serve_rename(FileSystem& file_system, FuseRequest& request, Location source,
                          Location target, unsigned flags);

Task<Status> serve_opendir(FileSystem& file_system, FuseRequest& request, InodeId inode);
Task<Status> serve_readdir(FileSystem& file_system, FuseRequest& request, uint64_t handle,
                           off_t offset, size_t max_size);

}  // namespace ldfs
