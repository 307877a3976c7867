#pragma once

#include "storage/index/extent_index.h"
#include "storage/store.h"

namespace ldfs::storage {

// Implements Store::scan().
Task<StatusOr<ScanPage>> scan_extents(StoreContext& context, ExtentIndex& index,
                                      VersionSet versions, IndexKey cursor, uint64_t max_cost);

}  // namespace ldfs::storage
