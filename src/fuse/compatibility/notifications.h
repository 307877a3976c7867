// Messages about the kernel's cache that need no request. `device` is the descriptor of /dev/fuse.
#pragma once

#include "common/types.h"

namespace ldfs {

// Raises the cached size of `inode` to `size`. It can wait for the lock of the last page.
void send_size_notification(int device, InodeId inode, uint64_t size);
// Outdates the cached attributes, and returns false on failure. It never blocks.
bool invalidate_attributes(int device, InodeId inode);
// Also drops the pages that overlap `range`, which must not be empty. It waits for their locks.
void invalidate_pages(int device, InodeId inode, ByteRange range);

}  // namespace ldfs
