// Reads of committed payload. The functions that Store also has follow its contract.
#pragma once

#include "storage/index/extent_index.h"
#include "storage/store.h"

namespace ldfs::storage {

enum class CacheMode : uint8_t { kBypass, kUse };

// Returns one verified extent for each of `entries`, which are in `index` at the time of the call.
// Updates the entries whose damage state turns out to differ.
Task<StatusOr<std::vector<Extent>>> read_entries(StoreContext& context, ExtentIndex& index,
                                                 std::vector<IndexEntry> entries,
                                                 CacheMode cache_mode);

Task<StatusOr<RangeContents>> read_range(StoreContext& context, ExtentIndex& index, InodeId inode,
                                         ByteRange range);

Task<StatusOr<ScanPage>> scan_extents(StoreContext& context, ExtentIndex& index,
                                      VersionSet versions, IndexKey cursor, uint64_t max_bytes);

}  // namespace ldfs::storage
