// Reads of committed payload. The functions that Store also has follow its contract.
#pragma once

#include "storage/index/extent_index.h"
#include "storage/store.h"

namespace ldfs::storage {

enum class CacheMode : uint8_t {
  kBypass,
  kUse,
  kUseForParts,  // As kBypass if all entries are whole chunks.
};

// Returns one extent for each of `entries`, whose segments are referenced at the time of
// the call. With `allows_unverified_data`, whole chunks may stay unverified. Updates the entries of
// `index` whose damage state turns out to differ.
Task<StatusOr<std::vector<Extent>>> read_entries(StoreContext& context, ExtentIndex& index,
                                                 std::span<const IndexEntry> entries,
                                                 CacheMode cache_mode,
                                                 bool allows_unverified_data = false);

Task<StatusOr<RangeContents>> read_ranges(StoreContext& context, ExtentIndex& index, InodeId inode,
                                          RangeList ranges, ReadLimits limits);

}  // namespace ldfs::storage
