#pragma once

#include "storage/group_store.h"

namespace ldfs::storage {

// Rebuilds `context` and `groups` from `snapshot` and the log after it, which it makes durable.
// `listing` is the contents of the data directory. Returns the highest sequence number in use, and
// fills `replayed_writes`.
Task<StatusOr<uint64_t>> recover_state(StoreContext& context, GroupMap& groups,
                                       StoreSnapshot snapshot, std::vector<FileEntry> listing,
                                       std::vector<ReplayedWrite>& replayed_writes);

}  // namespace ldfs::storage
