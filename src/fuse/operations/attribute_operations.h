// FUSE operations that read or change attributes. As in the other *_operations.h files, an
// operation that returns without a reply is answered with its status.
#pragma once

#include "fuse/file_system.h"

namespace ldfs {

Task<Status> serve_lookup(FileSystem& file_system, FuseRequest& request, Location location);
// `handle` is set if the kernel asks for the size, as for lseek(SEEK_END).
Task<Status> serve_getattr(FileSystem& file_system, FuseRequest& request, InodeId inode,
                           std::optional<uint64_t> handle);
// `field_mask` combines FUSE_SET_ATTR_* flags. `handle` is set for ftruncate.
Task<Status> serve_setattr(FileSystem& file_system, FuseRequest& request, InodeId inode,
                           struct stat values, int field_mask, std::optional<uint64_t> handle);
// It replies as a lookup does.
Task<Status> serve_link(FileSystem& file_system, FuseRequest& request, InodeId inode,
                        Location target);
Task<Status> serve_access(FileSystem& file_system, FuseRequest& request, InodeId inode, int mask);
Task<Status> serve_readlink(FileSystem& file_system, FuseRequest& request, InodeId inode);
Task<Status> serve_statfs(FileSystem& file_system, FuseRequest& request);

// Truncates `file`, to which the caller has got through `path`, if that is known. Fails with ESTALE
// if a segment has changed since then, on which the kernel resolves the path again.
Task<Status> truncate_by_name(FileSystem& file_system, const FuseRequest& request, OpenFile& file,
                              uint64_t size, std::vector<PathSegment> path);

// For a request by inode whose path may have been renamed over since its lookup: turns ENOENT into
// ESTALE, on which the kernel resolves the path again.
Status request_new_lookup_if_deleted(const Status& status);

}  // namespace ldfs
