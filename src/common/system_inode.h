// System inodes hold the files of ldfs itself: the namespace journal and its snapshots. They have
// no name, and may use a part of the servers' reserve. This is part of the disk format.
#pragma once

#include "common/types.h"

namespace ldfs {

inline constexpr InodeId kFirstSystemInode = InodeId{1} << 59U;

constexpr bool is_system_inode(InodeId inode) {
  return inode >= kFirstSystemInode && inode < 2 * kFirstSystemInode;
}

}  // namespace ldfs
