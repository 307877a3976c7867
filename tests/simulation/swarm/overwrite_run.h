#pragma once

#include "common/status.h"
#include "common/types.h"

namespace ldfs {

enum class JobPhase : uint8_t { kOpen, kCheckpoint, kOverwrite };

struct OverwriteOptions {
  uint64_t seed = 1;  // Also selects whether the server is killed, loses power or is paused.
  uint32_t server_count = 32;
  uint32_t client_count = 500;
  uint32_t rank_count = 4'000;
  uint32_t records_per_rank = 8;
  uint64_t link_bytes_per_second = 2 * kMiB;  // Of each server, in each direction.
  // One server fails during this phase, and returns at the start of the next.
  JobPhase failure_phase = JobPhase::kCheckpoint;
  bool is_verbose = false;
};

// All ranks open one file with O_TRUNC, write the same header and their own records, open it again,
// overwrite it with shifted ranks, and restore it. Fails on any failed call or wrong byte.
Status run_overwrite_test(const OverwriteOptions& options);

}  // namespace ldfs
