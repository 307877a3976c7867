#pragma once

#include "common/status.h"
#include "common/types.h"

namespace ldfs {

struct BalancingOptions {
  uint64_t seed = 1;
  uint32_t server_count = 336;
  uint32_t client_count = 64;
  uint32_t writer_count = 16'000;
  uint32_t list_length = 1;  // The records of one call.
  uint32_t record_size = 4'700;
  // What the average server can receive in a second, if it sends nothing.
  uint32_t records_per_second = 1'000;
  uint32_t checkpoint_seconds = 10;
  bool is_verbose = false;
};

// Runs servers whose speeds differ by up to 4 times and drift, with one in 80 at a tenth of the
// average. Writes a checkpoint, and after an idle period a second one, during which a server is
// killed. Then restarts all servers and the manager, and restores the second checkpoint. Prints
// each second's figures. Fails on a failed call, a wrong byte, an eviction or link exclusion, a
// rate below 0.85 of the ideal, a limit cycle, or copying that competes with the clients.
Status run_balancing_test(const BalancingOptions& options);

}  // namespace ldfs
