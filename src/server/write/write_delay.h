// How long the work for a record may wait for that of others. `age` is the time since its call
// started. Each limit is a small part of it, so only calls that already queue are affected. See
// journal/server-wakeups.md.
#pragma once

#include <algorithm>

#include "common/types.h"

namespace ldfs {

inline Duration get_max_commit_notice_delay(bool is_bulk, Duration age) {
  constexpr Duration kMinAge = 16ms;
  constexpr Duration kMaxDelay = 100ms;
  return is_bulk && age >= kMinAge ? std::min(age / 8, kMaxDelay) : 0s;
}

// Shorter, because the reply waits for the disk write. A read's confirmation has the same limit.
inline Duration get_max_write_delay(bool is_bulk, Duration age) {
  constexpr Duration kMaxDelay = 10ms;
  return std::min(get_max_commit_notice_delay(is_bulk, age), kMaxDelay);
}

}  // namespace ldfs
