#pragma once

#include "common/status.h"
#include "runtime/runtime.h"

namespace ldfs {

inline constexpr const char* kLoopbackHost = "127.0.0.1";

// Returns the first of `count` consecutive free loopback ports outside the ephemeral range.
//
// A node's ports are unbound before it starts and while it is stopped. So all processes of a user
// take ports in rotation, from a cursor in a temporary file.
StatusOr<uint16_t> allocate_loopback_ports(uint16_t count, Random& random);

}  // namespace ldfs
