#include "client/routing/server_clock.h"

#include <algorithm>

namespace ldfs {
namespace {

// A sample is dropped if its neighbors are at most this far apart, or a fraction of its age.
constexpr Duration kMinSampleDistance = 250ms;
constexpr int kSampleDistanceDivisor = 4;
constexpr size_t kMaxSamples = 128;

}  // namespace

void ServerClock::record_reply(Interval<TimePoint> call, ServerTime reading) {
  if (clock_id_ != reading.clock_id) {
    previous_clock_id_ = clock_id_;
    std::swap(previous_lower_samples_, lower_samples_);
  }
  if (clock_id_ != reading.clock_id || reading.time > get_upper_bound(call.end) ||
      reading.time < get_lower_bound(call.begin)) {
    upper_samples_.clear();
    lower_samples_.clear();
  }
  clock_id_ = reading.clock_id;
  upper_samples_.add_sample(call.begin, reading.time);
  lower_samples_.add_sample(call.end, reading.time);
}

std::optional<Duration> ServerClock::find_lower_bound(ClockId clock_id, TimePoint time) const {
  if (clock_id == clock_id_) return get_lower_bound(time);
  if (clock_id == previous_clock_id_) return previous_lower_samples_.extrapolate(time);
  return std::nullopt;
}

void ServerClock::SampleHistory::add_sample(TimePoint client_time, Duration server_time) {
  if (!samples_.empty() && sign_ * (server_time - extrapolate(client_time)) >= 0s) return;
  // Without the samples that the new one outdoes, the two neighbors of a time give its best bound.
  const Sample sample{client_time, server_time};
  const auto is_outdone = [&](const Sample& other) {
    return sign_ * (other.server_time - extrapolate(sample, other.client_time)) >= 0s;
  };
  auto end = std::ranges::upper_bound(samples_, client_time, {}, &Sample::client_time);
  auto begin = end;
  while (begin != samples_.begin() && is_outdone(*std::prev(begin))) --begin;
  while (end != samples_.end() && is_outdone(*end)) ++end;
  samples_.insert(samples_.erase(begin, end), sample);
  if (samples_.size() <= kMaxSamples) return;

  size_t count = 1;
  for (size_t index = 1; index + 1 < samples_.size(); ++index) {
    const Duration age = samples_.back().client_time - samples_[index].client_time;
    if (samples_[index + 1].client_time - samples_[count - 1].client_time >
        std::max(age / kSampleDistanceDivisor, kMinSampleDistance)) {
      samples_[count++] = samples_[index];
    }
  }
  samples_[count++] = samples_.back();
  samples_.resize(count);
  if (count > kMaxSamples * 3 / 4)
    samples_.erase(samples_.begin(), samples_.end() - (kMaxSamples * 3 / 4));
}

Duration ServerClock::SampleHistory::extrapolate(TimePoint time) const {
  if (time >= samples_.back().client_time) return extrapolate(samples_.back(), time);
  const auto next = std::ranges::upper_bound(samples_, time, {}, &Sample::client_time);
  const Duration bound = extrapolate(*next, time);
  if (next == samples_.begin()) return bound;
  return sign_ * std::min(sign_ * bound, sign_ * extrapolate(*std::prev(next), time));
}

Duration ServerClock::SampleHistory::extrapolate(const Sample& sample, TimePoint time) const {
  const Duration elapsed = time - sample.client_time;
  return sample.server_time + elapsed + (sign_ * std::chrono::abs(elapsed) / kClockDriftDivisor);
}

}  // namespace ldfs
