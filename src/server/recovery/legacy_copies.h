// The files in which releases up to 0.4.0 kept copies of the namespace. A recovery needs them until
// that namespace has a snapshot. Their contents are opaque to the server.
#pragma once

#include <vector>

#include "protocol/recovery_format.h"
#include "runtime/disk.h"

namespace ldfs {

// Returns the complete copies.
Task<StatusOr<std::vector<NamespaceCopyId>>> list_legacy_copies(Disk& disk);
// The result is short only at the end.
Task<StatusOr<Buffer>> read_legacy_copy(Disk& disk, NamespaceCopyId id, uint64_t offset,
                                        size_t length);
Task<Status> remove_legacy_copies(Disk& disk);

}  // namespace ldfs
