#include "recorder/clock_bounds.h"

namespace ldfs::check {
namespace {

// NTP adjusts the rate of each of the two clocks by at most 500 ppm.
Duration get_minimum_reference_duration(Duration local_duration) {
  return local_duration - local_duration / 1000;
}

Duration extrapolate_forwards(const ClockSample& sample, Duration local_time) {
  return sample.reference_time + get_minimum_reference_duration(local_time - sample.received_time);
}

bool is_local_reference(const std::vector<ClockSample>& samples) {
  return !samples.empty() && samples.front().is_local_reference;
}

}  // namespace

Duration get_lower_bound(const std::vector<ClockSample>& samples, Duration local_time) {
  if (is_local_reference(samples)) return local_time;
  const auto next = std::ranges::upper_bound(samples, local_time, {}, &ClockSample::received_time);
  return next == samples.begin() ? 0ns : extrapolate_forwards(*std::prev(next), local_time);
}

Duration get_upper_bound(const std::vector<ClockSample>& samples, Duration local_time) {
  if (is_local_reference(samples)) return local_time;
  const auto next = std::ranges::lower_bound(samples, local_time, {}, &ClockSample::sent_time);
  if (next == samples.end()) return kNever;
  return next->reference_time - get_minimum_reference_duration(next->sent_time - local_time);
}

Status validate_clock_rate(const std::vector<ClockSample>& samples) {
  for (size_t index = 1; index < samples.size(); ++index) {
    const ClockSample& sample = samples[index];
    const Duration excess =
        extrapolate_forwards(samples[index - 1], sample.sent_time) - sample.reference_time;
    if (excess > 0ns) {
      return make_error(EINVAL, "its clock gained {} ns more than 0.1% on the reference clock",
                        excess.count());
    }
  }
  return OkStatus();
}

}  // namespace ldfs::check
