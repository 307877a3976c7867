// Converts readings of a process's clock to bounds on the reference clock.
//
// The lower bound extrapolates forwards from the previous sample, and the upper bound backwards
// from the next. The only assumption is that the local clock gains at most 0.1% on the reference
// clock. It may have any offset, run slow, or stop while its machine is suspended.
#pragma once

#include <vector>

#include "recorder/log_format.h"

namespace ldfs::check {

// `samples` are in the order in which they were taken. Without a sample on the relevant side of
// `local_time`, the bounds are 0 and kNever.
Duration get_lower_bound(const std::vector<ClockSample>& samples, Duration local_time);
Duration get_upper_bound(const std::vector<ClockSample>& samples, Duration local_time);

// Fails if two consecutive samples contradict the assumption.
Status validate_clock_rate(const std::vector<ClockSample>& samples);

}  // namespace ldfs::check
