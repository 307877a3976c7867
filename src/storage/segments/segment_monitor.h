#pragma once

#include "storage/compaction/compactor.h"

namespace ldfs::storage {

// Periodically passes the segments whose file is missing or short to `compactor`. Reads do not
// reveal the deletion of an open file, whose data would be lost at the next restart.
Task<> monitor_segment_files(StoreContext& context, Compactor& compactor);

}  // namespace ldfs::storage
