#pragma once

#include "config/client_config.h"

namespace ldfs {

class IoLoops;

struct ClientOptions {
  ClientConfig config;
  // Optional. The client runs on its main loop, and must not outlive it.
  IoLoops* io_loops = nullptr;

  // A request that has waited this long starts the polling of routes, and keepalives.
  Duration stall_threshold = 100ms;
  // A connection that has been silent for this long despite keepalives is dead.
  Duration keepalive_timeout = 10s;
  // The longest that opening a file for writing waits for fences.
  Duration fence_refresh_timeout = 100ms;
  // Limits the pieces that one call has in flight. A call always gets at least one.
  uint64_t call_window_bytes = 32 * kMiB;
};

}  // namespace ldfs
