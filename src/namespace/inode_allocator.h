// Inode numbers come from blocks that are stored in etcd and advance in the creating transaction,
// so neither a failed transaction nor a restart wastes any. Managers that use different blocks do
// not conflict.
#pragma once

#include "namespace/store_view.h"

namespace ldfs {

// `block_index` is below kInodeBlockCount.
StatusOr<InodeId> allocate_inode(StoreView& view, uint32_t block_index);
// Returns a number above all that were allocated and below all that will be.
StatusOr<InodeId> discard_inode_blocks(StoreView& view);

}  // namespace ldfs
