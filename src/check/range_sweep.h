// Offline maximum queries over byte ranges and time, in O(n log n).
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "common/types.h"

namespace ldfs::check {

struct SweepEntry {
  ByteRange range;
  Duration time{};
  Duration value{};
  uint32_t owner = 0;
};

// Matches the entries that overlap `range`, have a lower `time` and another owner.
struct SweepQuery {
  ByteRange range;
  Duration time{};
  std::optional<uint32_t> excluded_owner;
};

// Returns for each query the index of its matching entry with the highest value, if any.
std::vector<std::optional<uint32_t>> find_maxima(const std::vector<SweepEntry>& entries,
                                                 const std::vector<SweepQuery>& queries);

// Returns the indexes of `elements` in ascending order of `get_time(element)`.
template <typename T, typename Projection>
std::vector<uint32_t> sort_indexes(const std::vector<T>& elements, Projection get_time) {
  std::vector<std::pair<Duration::rep, uint32_t>> keys;
  keys.reserve(elements.size());
  for (const T& element : elements) {
    keys.emplace_back(std::invoke(get_time, element).count(), keys.size());
  }
  std::ranges::sort(keys);
  std::vector<uint32_t> indexes;
  indexes.reserve(keys.size());
  for (const auto& key : keys) indexes.push_back(key.second);
  return indexes;
}

}  // namespace ldfs::check
