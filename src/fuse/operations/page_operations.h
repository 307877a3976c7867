// FUSE operations of the page cache, which only mappings use, and none writes. The kernel drops a
// file's pages on each open and mmap.
#pragma once

#include "fuse/operations/file_operations.h"

namespace ldfs {

Task<Status> serve_page_read(FileSystem& file_system, FuseRequest& request, FilePosition position,
                             size_t length, int flags);

// The two steps of preload/mapping_protocol.h. The second returns false for any other open.
Task<Status> serve_mapping_announcement(FileSystem& file_system, FuseRequest& request,
                                        uint64_t handle, bool is_shared);
bool try_open_for_mapping(FileSystem& file_system, FuseRequest& request, InodeId inode, int flags);

// Makes the shared mappings of this node show other nodes' writes, also past the cached size.
Task<Status> refresh_mapped_file(FileSystem& file_system, std::shared_ptr<OpenInode> open_inode);

}  // namespace ldfs
