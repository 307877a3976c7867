#pragma once

#include "manager/encoding/encoding_context.h"

namespace ldfs {

// Raises PlacementState::released, once all groups of the file have released their copies for the
// shadow `generation`. After its success, no copy of a group without that reference is complete.
Task<Status> store_released_versions(EncodingContext& context, FileLayout layout,
                                     uint32_t generation);

}  // namespace ldfs
