#pragma once

#include <string>

#include "common/types.h"

namespace ldfs {

// A reading of a monotonic clock that outlives processes.
struct HostTime {
  std::string clock_id;  // Only readings with the same id, which is not empty, are comparable.
  Duration time{};
};

HostTime read_boot_time();

}  // namespace ldfs
