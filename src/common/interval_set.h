#pragma once

#include <algorithm>
#include <vector>

#include "common/types.h"

namespace ldfs {

// A set of values, stored as intervals. It is an aggregate so that common/codec.h encodes it.
template <typename T>
struct IntervalSet {
  // Sorted, non-empty, and neither overlapping nor adjacent. Modify only through the methods.
  std::vector<Interval<T>> intervals;

  bool operator==(const IntervalSet&) const = default;
  bool empty() const { return intervals.empty(); }

  // Checks the invariant of `intervals`; the decoder calls it.
  bool is_valid() const {
    const auto is_unordered = [](const auto& left, const auto& right) {
      return right.begin <= left.end;
    };
    return std::ranges::none_of(intervals, &Interval<T>::empty) &&
           std::ranges::adjacent_find(intervals, is_unordered) == intervals.end();
  }

  bool contains(const Interval<T>& interval) const {
    const auto found = find_first_ending_after(interval.begin);
    return interval.empty() || (found != intervals.end() && found->contains(interval));
  }

  bool overlaps(const Interval<T>& interval) const {
    const auto found = find_first_ending_after(interval.begin);
    return found != intervals.end() && found->overlaps(interval);
  }

  bool contains_value(const T& value) const {
    const auto found = find_first_ending_after(value);
    return found != intervals.end() && found->begin <= value;
  }

  void insert(Interval<T> interval) {
    if (interval.empty()) return;
    const auto first = std::ranges::lower_bound(intervals, interval.begin, {}, &Interval<T>::end);
    const auto last = std::ranges::upper_bound(intervals, interval.end, {}, &Interval<T>::begin);
    if (first == last) {
      intervals.insert(first, interval);
      return;
    }
    *first = {std::min(interval.begin, first->begin), std::max(interval.end, (last - 1)->end)};
    intervals.erase(first + 1, last);
  }

  void erase(const Interval<T>& interval) {
    if (!overlaps(interval)) return;
    const auto first = find_first_ending_after(interval.begin);
    const auto last = std::ranges::lower_bound(intervals, interval.end, {}, &Interval<T>::begin);
    const Interval<T> head{first->begin, interval.begin};
    const Interval<T> tail{interval.end, (last - 1)->end};
    intervals.erase(first, last);
    insert(head);
    insert(tail);
  }

  // Takes linear time.
  void insert_all(const IntervalSet& other) {
    if (other.empty()) return;
    const auto first =
        std::ranges::lower_bound(intervals, other.intervals.front().begin, {}, &Interval<T>::end);
    std::vector<Interval<T>> tail;
    std::ranges::merge(std::ranges::subrange(first, intervals.end()), other.intervals,
                       std::back_inserter(tail), {}, &Interval<T>::begin, &Interval<T>::begin);
    intervals.erase(first, intervals.end());
    for (const Interval<T>& interval : tail) {
      if (empty() || intervals.back().end < interval.begin) intervals.push_back(interval);
      intervals.back().end = std::max(intervals.back().end, interval.end);
    }
  }

  // Visits only those intervals of `other` that overlap this set.
  [[nodiscard]] IntervalSet subtract(const IntervalSet& other) const {
    IntervalSet difference;
    for (Interval<T> remainder : intervals) {
      for (auto next = other.find_first_ending_after(remainder.begin);
           next != other.intervals.end() && next->begin < remainder.end; ++next) {
        if (remainder.begin < next->begin) {
          difference.intervals.push_back({remainder.begin, next->begin});
        }
        remainder.begin = next->end;
      }
      if (!remainder.empty()) difference.intervals.push_back(remainder);
    }
    return difference;
  }

  [[nodiscard]] IntervalSet intersect(const IntervalSet& other) const {
    return subtract(subtract(other));
  }

  // Returns the first `max_count` intervals that overlap `range`, unclipped.
  [[nodiscard]] IntervalSet select_overlapping(const Interval<T>& range, size_t max_count) const {
    const auto first = find_first_ending_after(range.begin);
    const auto last =
        std::ranges::lower_bound(first, intervals.end(), range.end, {}, &Interval<T>::begin);
    return {{first, std::ranges::next(first, static_cast<ptrdiff_t>(max_count), last)}};
  }

 private:
  auto find_first_ending_after(const T& value) const {
    return std::ranges::upper_bound(intervals, value, {}, &Interval<T>::end);
  }
};

using VersionSet = IntervalSet<Version>;
using InodeSet = IntervalSet<InodeId>;

}  // namespace ldfs
