// FUSE operations of the page cache, which only mappings use. The kernel drops a file's pages on
// each open and mmap.
#pragma once

#include "fuse/file_operations.h"

namespace ldfs {

Task<Status> serve_page_read(FileSystem& file_system, FuseRequest& request, FilePosition position,
                             size_t length);
// Writes only the bytes of `data` that have changed since the kernel read or last wrote them.
Task<Status> serve_page_write(FileSystem& file_system, FuseRequest& request, FilePosition position,
                              Buffer data);

}  // namespace ldfs
