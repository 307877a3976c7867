// Sizes, durations and times as people type them. Units ignore case and may follow a space.
#pragma once

#include <string>
#include <string_view>

#include "common/status.h"
#include "common/types.h"

namespace ldfs {

// Accepts "47008", "47KB" (powers of 1,000) and "1.5GiB" (powers of 1,024). "4G" is ambiguous, and
// fails with EINVAL like any other malformed text.
StatusOr<uint64_t> parse_size(std::string_view text);
// Accepts a number with one of the units ns, us, ms, s, m (or min), h and d, up to 10 years.
StatusOr<Duration> parse_duration(std::string_view text);
// Accepts "2030-06-01T12:00:00+02:00", and "2030-06-01" for 00:00 UTC, in the years 1970 to 2200.
// Returns the whole seconds since the Unix epoch.
StatusOr<Duration> parse_time(std::string_view text);

// Rounded for display: "512 B", "45.9 KiB".
std::string format_size(uint64_t bytes);
// Exact, in the largest unit that divides `duration`: "500ms".
std::string format_duration(Duration duration);
// "2030-06-01T10:00:00Z".
std::string format_time(Duration since_epoch);

}  // namespace ldfs
