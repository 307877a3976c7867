// Counts the bytes of files in an extent index. Those that Store also has follow its contract. A
// page that lies within one file is counted from its descriptor, and is not loaded.
#pragma once

#include "common/file_usage.h"
#include "storage/index/extent_index.h"

namespace ldfs::storage {

std::optional<uint64_t> find_file_bytes(ExtentIndex& index, InodeId inode, size_t max_scan_count);
Task<StatusOr<uint64_t>> count_file_bytes(ExtentIndex& index, InodeId inode, size_t max_scan_count);
Task<StatusOr<ChangedFiles>> list_changed_files(ExtentIndex& index, Version min_version,
                                                InodeId first_inode, size_t max_count);

}  // namespace ldfs::storage
