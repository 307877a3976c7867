#pragma once

#include "config/client_config.h"

namespace ldfs {

// With up to this many primaries, every session connects to all of them.
inline constexpr size_t kSmallClusterSize = 8;

struct ClientOptions {
  ClientConfig config;
  // Lets servers leave the verification of reads to this client, if its credential may read every
  // file. The bytes of a damaged chunk, which may be those of another file, then reach the read's
  // destination before they are replaced. So a client that reads for other users must not set it.
  bool accepts_unverified_reads = false;
  // The session is one of several that divide the primaries of a large cluster among them. There it
  // avoids connections to other servers: it contacts no primary early and no backup, and a read
  // that needs a size query fails with Refusal::kConditionFailed.
  bool serves_some_primaries = false;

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
