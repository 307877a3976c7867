#pragma once

#include <absl/functional/function_ref.h>

#include "bench/result.h"
#include "bench/workload.h"
#include "config/client_config.h"

namespace ldfs::bench {

struct Job {
  bool is_checkpoint = false;  // Otherwise a restore.
  std::string path;
  Workload workload;
  // Ranks after the workload's, which read during a checkpoint with Pattern::kZipf.
  uint32_t concurrent_reader_count = 0;
  // No rank starts a call after this time. Pattern::kZipf has no other end.
  std::optional<Duration> time_limit;
  // Records in one list call, which blocks a process for each rank. 0 makes plain calls.
  uint32_t list_length = 0;
  // Whether each file gets its final size before the measurement.
  bool presizes = false;
  // If not empty, ranks use system calls on `path` under these directories in turn, not `config`.
  std::vector<std::string> mount_points;
  ClientConfig config;
  // For lists without `mount_points`.
  std::string config_path;
  std::string library_path;

  Interval<uint32_t> local_ranks;  // Those that this host runs.
  uint32_t process_count = 0;      // 0 derives it from the cores and the open-file limit.
  std::chrono::system_clock::time_point start_time;  // No rank opens its file earlier.
};

// Gets the number of bytes done, and the total or 0 if that is unknown.
using ProgressHandler = absl::FunctionRef<void(uint64_t, uint64_t)>;

// Runs the local ranks in child processes. A rank stops at its first error, which the result
// counts. The calling process must have no other thread.
StatusOr<Result> run_job(const Job& job, ProgressHandler on_progress);

}  // namespace ldfs::bench
