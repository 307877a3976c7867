// The expiry of entries of the applied tables, in slices of bounded time.
#pragma once

#include "storage/group_store.h"

namespace ldfs::storage {

// Applies StoreOptions::applied_entry_lifetime.
Task<> expire_applied_entries(StoreContext& context, GroupMap& groups);
// Applies StoreOptions::low_space_applied_entry_lifetime while the tables take a large part of a
// nearly full disk.
Task<> limit_applied_table_space(StoreContext& context, GroupMap& groups);

// Call it after each insertion. Expires the oldest entries of the largest tables until all tables
// fit into a quarter of the memory budget.
void limit_applied_table_memory(const StoreContext& context, GroupMap& groups);

}  // namespace ldfs::storage
