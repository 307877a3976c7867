#pragma once

#include "common/buffer.h"

namespace ldfs {

// Returns the concatenation of `parts` in aligned memory, for a direct write. A large result
// bypasses the CPU's caches, since only the device reads it.
Buffer copy_for_device(std::span<const Buffer> parts);

}  // namespace ldfs
