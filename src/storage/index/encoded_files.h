// The index's part of FileRegister::kShadow. These follow the contracts of Store.
#pragma once

#include "storage/index/extent_index.h"

namespace ldfs::storage {

Task<Status> free_encoded_payloads(Clock& clock, ExtentIndex& index, bool includes_all_files);
Task<StatusOr<bool>> has_extent_below(Clock& clock, ExtentIndex& index, InodeId inode,
                                      Version version);

}  // namespace ldfs::storage
