#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>

namespace ldfs {

// A set of file sizes in bounded memory. It may gain sizes that were never added, but loses none.
class SizeSet {
 public:
  // Returns UINT64_MAX if the set is empty.
  uint64_t get_min() const { return intervals_.empty() ? UINT64_MAX : intervals_.front().min; }

  // Returns 0 if the set is empty.
  uint64_t get_max() const {
    return intervals_.empty() ? 0 : std::ranges::max(intervals_, {}, &Interval::max).max;
  }

  bool contains(uint64_t size) const {
    return std::ranges::any_of(intervals_, [size](const Interval& interval) {
      return interval.min <= size && size <= interval.max;
    });
  }

  void assign(uint64_t size) { intervals_ = {{size, size}}; }

  // Adds the sizes from `min` to `max`, both included.
  void add(uint64_t min, uint64_t max) {
    const auto covers = [&](const Interval& other) { return other.min <= min && max <= other.max; };
    if (std::ranges::any_of(intervals_, covers)) return;
    intervals_.insert(std::ranges::upper_bound(intervals_, min, {}, &Interval::min), {min, max});
    if (intervals_.size() <= kMaxIntervalCount) return;
    intervals_[0].max = std::max(intervals_[0].max, intervals_[1].max);
    intervals_.erase(intervals_.begin() + 1);
  }

  // Replaces each smaller size with `size`.
  void raise_to(uint64_t size) {
    if (get_min() >= size) return;
    uint64_t max = size;
    auto end = intervals_.begin();
    for (; end != intervals_.end() && end->min <= size; ++end) max = std::max(max, end->max);
    intervals_.front() = {size, max};
    intervals_.erase(intervals_.begin() + 1, end);
  }

 private:
  struct Interval {
    uint64_t min = 0;
    uint64_t max = 0;
  };

  static constexpr size_t kMaxIntervalCount = 16;

  absl::InlinedVector<Interval, 1> intervals_;  // Sorted by `min`. They may overlap.
};

}  // namespace ldfs
