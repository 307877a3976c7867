// Merges the logs of a recording into one history on the reference clock.
#pragma once

#include "recorder/log_format.h"

namespace ldfs::check {

// Of several copies of one log, uses the longest.
StatusOr<std::map<LogId, Buffer>> read_logs(const std::vector<std::string>& directories);

// Fails if a log is damaged or missing, or if the logs used different reference clocks.
StatusOr<History> merge_logs(const std::map<LogId, Buffer>& logs);

}  // namespace ldfs::check
