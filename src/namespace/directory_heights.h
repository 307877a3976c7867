// The height of a directory is the number of levels of directories below it. A move checks the
// depth limit with it, without visiting the subtree.
#pragma once

#include <map>
#include <optional>

#include "namespace/records.h"

namespace ldfs {

// A key of KeyKind::kHeights holds, for each height, how many subdirectories of its directory have
// it. The last count is not 0, so the length is the height of that directory. The root and a
// directory of height 0 have no key.
using HeightCounts = NumberList;

StatusOr<size_t> read_height(NamespaceView& view, InodeId directory);

// Records that a subdirectory of `parent` has changed its height. An empty height stands for a
// subdirectory that `parent` does not have.
Status update_heights(NamespaceView& view, InodeId parent, std::optional<size_t> old_height,
                      std::optional<size_t> new_height);

// Returns the keys for the directories that `parents` maps to their parents.
std::vector<Transaction::Put> encode_heights(const std::map<InodeId, InodeId>& parents);

}  // namespace ldfs
