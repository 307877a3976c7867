// FUSE operations on the contents of regular files.
#pragma once

#include "fuse/file_system.h"

namespace ldfs {

struct FilePosition {
  uint64_t handle = 0;
  off_t offset = 0;
};

// `flags` are those of open(2).
Task<Status> serve_open(FileSystem& file_system, FuseRequest& request, InodeId inode, int flags);
Task<Status> serve_create(FileSystem& file_system, FuseRequest& request, Location location,
                          int flags, mode_t mode);

Task<Status> serve_read(FileSystem& file_system, FuseRequest& request, FilePosition position,
                        size_t length, int flags);
// For SEEK_DATA and SEEK_HOLE.
Task<Status> serve_seek(FileSystem& file_system, FuseRequest& request, FilePosition start,
                        int whence);
Task<Status> serve_fallocate(FileSystem& file_system, FuseRequest& request, FilePosition start,
                             off_t length, int mode);
Task<Status> serve_copy_file_range(FileSystem& file_system, FuseRequest& request,
                                   FilePosition source, FilePosition target, size_t length);
// The requests of KernelCache's own threads.
Task<Status> serve_own_lookup(FileSystem& file_system, FuseRequest& request, Location location);
Task<Status> serve_own_setattr(FileSystem& file_system, FuseRequest& request, InodeId inode);
// For close and fsync. Every write is durable when it returns, so there is no data to flush.
Task<Status> serve_flush(FileSystem& file_system, FuseRequest& request, uint64_t handle);
Task<Status> serve_fsync(FileSystem& file_system, FuseRequest& request, uint64_t handle);

}  // namespace ldfs
