#pragma once

#include "config/client_config.h"

namespace ldfs {

struct ClientOptions {
  ClientConfig config;

  // A request that has waited this long starts the polling of routes, and keepalives.
  Duration stall_threshold = 200ms;
  // A connection that has been silent for this long despite keepalives is dead.
  Duration keepalive_timeout = 10s;
  // The longest that opening a file for writing waits for fences.
  Duration fence_refresh_timeout = 100ms;
  // The window of pieces in flight, over all calls. At least kMaxStripeSize.
  uint64_t window_bytes = 128 * kMiB;
  // The part of the window that one call may use. It always gets at least one piece.
  uint64_t call_window_bytes = 32 * kMiB;
};

}  // namespace ldfs
