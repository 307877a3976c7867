// One client of `ldfs check record`: it makes calls through the C API and logs them.
#pragma once

#include "recorder/log_writer.h"
#include "recorder/workload.h"

namespace ldfs::check {

// The workload that reads every file of the directory once.
inline constexpr std::string_view kFinalReadWorkload = "final-read";

struct RecordOptions {
  std::string config_path;  // Empty for the default.
  std::string directory;    // In ldfs.
  LogOptions log;
  WorkloadOptions workload;
  uint32_t first_rank = 0;
  uint32_t client_count = 8;
  Duration duration = 60s;
  Duration call_timeout = 60s;
};

// Runs until the workload ends, read_monotonic_clock() passes `deadline`, or SIGTERM or SIGINT is
// pending. The caller blocks those two signals. Fails if a finite workload did not end.
Status run_recording_client(const RecordOptions& options, const LogHeader& header, LogWriter log,
                            Duration deadline);

}  // namespace ldfs::check
