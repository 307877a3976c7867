#pragma once

#include <algorithm>

#include "common/types.h"

namespace ldfs {

// Returns the delay between two attempts at one manager when none has answered for `outage_time`.
// Each attempt opens a connection, and the managers that all nodes are calling need their CPUs to
// recover. The delay prolongs an outage by at most an eighth, and is well below the shortest lease.
inline Duration compute_outage_delay(Duration outage_time) {
  return std::min<Duration>(outage_time / 8, 1s);
}

}  // namespace ldfs
