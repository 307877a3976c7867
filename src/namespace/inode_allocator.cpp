#include "namespace/inode_allocator.h"

#include <algorithm>

#include "namespace/entries.h"

namespace ldfs {
namespace {

// Returns the first of the numbers.
StatusOr<InodeId> take_inodes(NamespaceView& view, uint64_t inode_count) {
  StatusOr<NamespaceCounters> counters = read_counters(view);
  LDFS_RETURN_IF_ERROR(counters.status());
  const InodeId inode = std::max(counters->next_inode, kRootInode + 1);
  counters->next_inode = inode + inode_count;
  if (inode_count != 0) write_counters(view, *counters);
  return inode;
}

}  // namespace

StatusOr<InodeId> allocate_inode(NamespaceView& view) { return take_inodes(view, 1); }

Status skip_inodes(NamespaceView& view, uint64_t inode_count) {
  return take_inodes(view, inode_count).status();
}

StatusOr<InodeId> read_next_inode(NamespaceView& view) { return take_inodes(view, 0); }

}  // namespace ldfs
