#pragma once

#include <map>
#include <string>

#include "common/status.h"
#include "common/types.h"

namespace ldfs::bench {

inline constexpr uint64_t kSecondNs = 1'000'000'000;
// In seconds. A longer run adds the rest of its bytes to the last one.
inline constexpr uint64_t kMaxSeriesLength = 86'400;

// The measurements of some ranks of one job. Bytes and latencies are those of successful calls, and
// leave out the concurrent readers of a checkpoint.
struct Result {
  std::string job;          // A description of the parameters that all hosts share.
  uint32_t rank_count = 0;  // Of the whole job, without concurrent readers.
  uint64_t start_unix_ns = 0;
  uint64_t last_open_unix_ns = 0;  // When the last open returned.
  uint64_t last_call_unix_ns = 0;  // When the last read or write returned.
  uint64_t end_unix_ns = 0;
  uint64_t bytes = 0;
  uint64_t compared_records = 0;
  uint64_t wrong_bytes = 0;
  uint64_t errors = 0;
  std::string first_error;
  uint64_t max_latency_ns = 0;
  uint64_t allocation_cpu_ns = 0;  // For the ranks' buffers, before the measurement.
  // From the inclusive upper bound of a bucket to its number of calls.
  std::map<uint64_t, uint64_t> latency_histogram_ns;
  std::map<uint32_t, uint64_t> records_by_rank;
  // Each call's bytes are spread evenly over its duration. Seconds without bytes are left out.
  std::map<uint64_t, uint64_t> bytes_by_unix_second;
};

// Adds `part` to `total`. Fails if they are of different jobs or have a rank in common.
Status merge_result(Result& total, const Result& part);
// Fails if there was an error or a wrong byte.
Status check_result(const Result& result);

std::string format_result_text(const Result& result);
// Includes derived figures, such as percentiles.
std::string format_result_json(const Result& result);
StatusOr<Result> parse_result_json(const std::string& text);

}  // namespace ldfs::bench
