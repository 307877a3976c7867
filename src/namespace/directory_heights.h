// The height of a directory is the number of levels of directories below it. A move checks the
// depth limit with it, without visiting the subtree.
#pragma once

#include "namespace/etcd_format.h"

namespace ldfs {

// Holds, for each height, how many subdirectories of `directory` have it. The last count is not 0,
// so the length is the height of `directory`. The root and a directory of height 0 have no key.
std::string make_heights_key(InodeId directory);
using HeightCounts = std::vector<uint64_t>;

StatusOr<size_t> read_height(StoreView& view, InodeId directory);

// Records that a subdirectory of `parent` has changed its height. An empty height stands for a
// subdirectory that `parent` does not have.
Status update_heights(StoreView& view, InodeId parent, std::optional<size_t> old_height,
                      std::optional<size_t> new_height);

// Returns the keys for the directories that `parents` maps to their parents.
std::vector<Transaction::Put> encode_heights(const std::map<InodeId, InodeId>& parents);

}  // namespace ldfs
