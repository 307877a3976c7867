#pragma once

#include <algorithm>

#include "common/types.h"

namespace ldfs {

// Returns how long a record may wait for others to share its disk write. `age` is the time since
// its call started. The limit is a small part of it, so only calls that already queue are delayed.
// See journal/server-wakeups.md.
inline Duration get_max_write_delay(bool is_bulk, Duration age) {
  constexpr Duration kMinAge = 16ms;
  constexpr Duration kMaxDelay = 10ms;
  return is_bulk && age >= kMinAge ? std::min(age / 8, kMaxDelay) : 0s;
}

}  // namespace ldfs
