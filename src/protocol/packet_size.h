#pragma once

#include "common/types.h"

namespace ldfs {

inline constexpr uint64_t kMaxPacketSize = 9000;  // The MTU with jumbo frames.
// A probe of this size fills a packet, so it fails on a link whose MTU is wrong.
inline constexpr uint64_t kLargeProbeSize = 9 * kKiB;

}  // namespace ldfs
