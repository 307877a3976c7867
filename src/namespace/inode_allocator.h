// Inode numbers come from blocks that are stored in etcd and advance in the creating transaction,
// so neither a failed transaction nor a restart wastes any. Managers that use different blocks do
// not conflict.
#pragma once

#include "namespace/store_view.h"

namespace ldfs {

// Holds a vector of the latest StoredInodeRanges that skip_inodes() has left unused.
inline constexpr std::string_view kSkippedInodesKey = "namespace/skipped_inodes";

StatusOr<InodeId> allocate_inode(StoreView& view);
// Returns a number above all that were allocated and below all that will be.
StatusOr<InodeId> discard_inode_blocks(StoreView& view);
// Leaves the rest of each block, and the next `inode_count` numbers, unused.
Status skip_inodes(StoreView& view, uint64_t inode_count);

}  // namespace ldfs
