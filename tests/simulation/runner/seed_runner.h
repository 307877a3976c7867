#pragma once

#include <cstdint>

namespace ldfs {

struct SeedRunnerOptions {
  uint64_t first_seed = 0;
  uint64_t seed_count = 1;
  uint32_t job_count = 1;
  uint32_t repeat_interval = 32;
  bool needs_planned_changes = false;  // Seeds of the other modes are skipped, and do not count.
  bool encodes_files = false;
  bool is_verbose = false;
  bool prints_probes = false;
};

// Runs each seed in a child process, so that a crash or an endless loop fails only that seed.
// Prints the failures and a summary, and returns whether all seeds passed.
bool run_seeds(const SeedRunnerOptions& options);

}  // namespace ldfs
