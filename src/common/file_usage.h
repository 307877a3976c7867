#pragma once

#include <optional>
#include <vector>

#include "common/types.h"

namespace ldfs {

// The bytes of one file that are no holes, in one group.
struct FileBytes {
  static constexpr bool kHasFixedLayout = true;

  InodeId inode = 0;
  uint64_t byte_count = 0;

  bool operator==(const FileBytes&) const = default;
};

// One page of a list of files, in the order of their inodes.
struct ChangedFiles {
  std::vector<FileBytes> files;
  std::optional<InodeId> next_inode;  // Empty on the last page.
};

}  // namespace ldfs
