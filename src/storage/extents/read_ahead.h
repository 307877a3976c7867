#pragma once

#include "storage/index/extent_index.h"

namespace ldfs::storage {

// Prefetches what a restore reads after `requested`, the entries of one range, whose pages are
// loaded: the rest of their stripe, and the file's next stripe in this group.
void start_read_ahead(ChunkCache& cache, const ExtentIndex& index,
                      std::span<const IndexEntry> requested);

}  // namespace ldfs::storage
