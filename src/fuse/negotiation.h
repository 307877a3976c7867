#pragma once

#include <string_view>

#include "common/status.h"
#include "common/types.h"

namespace ldfs {

inline constexpr size_t kMaxFuseWriteSize = kMiB;

// Answers the kernel's INIT `request` on the descriptor `device`. libfuse 3.14 drops some of the
// flags, so call this before libfuse processes `request`; the kernel ignores its reply.
Status answer_init_request(int device, std::string_view request);

}  // namespace ldfs
