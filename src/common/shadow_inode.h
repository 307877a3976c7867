// A shadow is an immutable, encoded version of a file. Its cells have an inode number that follows
// from the file's, and are in groups of the store that have no log. This is part of the disk
// format.
#pragma once

#include "common/types.h"

namespace ldfs {

inline constexpr InodeId kFirstShadowInode = InodeId{1} << 62U;
// Only lower inodes can be encoded, and only with lower generations.
inline constexpr InodeId kEncodableInodeCount = InodeId{1} << 42U;
inline constexpr uint32_t kEncodingGenerationCount = 1U << 20U;

inline constexpr GroupId kFirstCellGroup = GroupId{1} << 31U;

constexpr InodeId make_shadow_inode(InodeId file, uint32_t generation) {
  return kFirstShadowInode + (file * kEncodingGenerationCount) + generation;
}

constexpr Interval<InodeId> get_shadow_inodes(Interval<InodeId> files) {
  return {make_shadow_inode(std::min(files.begin, kEncodableInodeCount), 0),
          make_shadow_inode(std::min(files.end, kEncodableInodeCount), 0)};
}

constexpr bool is_cell_group(GroupId group) { return group >= kFirstCellGroup; }

}  // namespace ldfs
