#pragma once

#include "common/status.h"
#include "common/types.h"

namespace ldfs {

struct ScaleOptions {
  uint64_t seed = 1;
  uint32_t server_count = 256;
  uint32_t disks_per_server = 1;
  uint32_t rack_count = 0;  // With 0, each server is a failure domain.
  uint32_t client_count = 4'000;
  uint32_t writers_per_client = 8;
  uint32_t records_per_writer = 16;
  bool is_verbose = false;
};

// Writes a shrunk checkpoint with default placement and timeouts, overwrites it while a failure
// domain loses power, restores it, and opens it again, also with O_TRUNC. Prints one line of
// figures for each phase. Fails on a failed call, a wrong byte, or manager traffic that grows with
// the number of writes.
Status run_scale_test(const ScaleOptions& options);

}  // namespace ldfs
