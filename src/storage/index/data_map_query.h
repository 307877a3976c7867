#pragma once

#include "common/data_map.h"
#include "storage/index/extent_index.h"

namespace ldfs::storage {

// As Store::map_data().
Task<StatusOr<DataMap>> load_data_map(ExtentIndex& index, InodeId inode, ByteRange range,
                                      size_t max_range_count);

}  // namespace ldfs::storage
