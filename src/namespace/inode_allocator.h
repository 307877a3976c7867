// Inode numbers come from a counter that advances in the creating transaction, so they ascend, and
// neither a failed transaction nor a restart wastes any.
#pragma once

#include "namespace/namespace_store.h"

namespace ldfs {

// Returns a number above all that were allocated and below all that will be.
StatusOr<InodeId> allocate_inode(NamespaceView& view);
// Leaves the next `inode_count` numbers unused.
Status skip_inodes(NamespaceView& view, uint64_t inode_count);
// Returns what allocate_inode() would.
StatusOr<InodeId> read_next_inode(NamespaceView& view);

}  // namespace ldfs
