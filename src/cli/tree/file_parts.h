// Copies or compares one part of a regular file.
#pragma once

#include "cli/tree/tree.h"

namespace ldfs::cli {

inline constexpr uint64_t kPartSize = 4 * kMiB;

// `range` starts at a multiple of kBlockSize. Blocks of zeros stay holes in `target`, which is new.
Status copy_part(TreeFile& source, TreeFile& target, ByteRange range);
// Fails with EBADMSG if the bytes differ.
Status compare_part(TreeFile& source, TreeFile& target, ByteRange range);

}  // namespace ldfs::cli
