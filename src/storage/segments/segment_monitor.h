#pragma once

#include "storage/compaction/compactor.h"

namespace ldfs::storage {

// Passes the segments whose file is missing or short to `compactor`, and returns their live bytes.
// Reads do not reveal the deletion or replacement of an open file, whose data would be lost at the
// next restart. So it also has the other files reopened.
Task<StatusOr<uint64_t>> verify_segment_files(StoreContext& context, Compactor& compactor);
// Calls verify_segment_files() periodically.
Task<> monitor_segment_files(StoreContext& context, Compactor& compactor);

}  // namespace ldfs::storage
