#pragma once

#include "storage/group_state.h"

namespace ldfs::storage {

// Rebuilds `context` and `groups` from `checkpoint` and the log after it, which it makes durable.
// `listing` is the contents of the data directory. Returns the highest sequence number in use.
Task<StatusOr<uint64_t>> recover_state(StoreContext& context, GroupMap& groups,
                                       Checkpoint checkpoint, std::vector<FileEntry> listing);

}  // namespace ldfs::storage
