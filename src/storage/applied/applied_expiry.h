#pragma once

#include "storage/group_store.h"

namespace ldfs::storage {

// Periodically expires the applied entries that no low-water mark drops: a session that has ended
// leaves its last writes in each group. Never returns.
Task<> expire_applied_entries(StoreContext& context, GroupMap& groups);

// Expires entries early while the tables exceed SpaceLimits::applied_table_bytes on a nearly full
// disk. Never returns.
Task<> limit_applied_table_space(StoreContext& context, GroupMap& groups);

}  // namespace ldfs::storage
