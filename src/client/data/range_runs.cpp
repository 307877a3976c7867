#include "client/data/range_runs.h"

#include <absl/container/btree_map.h>

namespace ldfs {
namespace {

bool has_bytes(const IoRange& range) { return !range.bytes.empty(); }

size_t count_ascending(std::span<const IoRange> ranges) {
  size_t count = std::min<size_t>(ranges.size(), 1);
  while (count < ranges.size() && ranges[count - 1].get_range().end <= ranges[count].offset)
    ++count;
  return count;
}

// Sorts `ranges` by their depth, and then by offset. The depth of a range exceeds those of the
// earlier ranges that it overlaps.
void sort_by_depth(std::vector<IoRange>& ranges) {
  absl::btree_map<uint64_t, size_t> depths{{0, 0}};  // Each holds from its offset to the next.
  std::vector<std::pair<size_t, IoRange>> sorted;
  sorted.reserve(ranges.size());
  for (const IoRange& range : ranges) {
    const auto [begin, end] = range.get_range();
    for (const uint64_t offset : {begin, end}) {
      const size_t depth = std::prev(depths.upper_bound(offset))->second;
      depths.emplace(offset, depth);
    }
    size_t depth = 0;
    for (auto next = depths.find(begin); next->first < end; next = depths.erase(next))
      depth = std::max(depth, next->second + 1);
    depths.emplace(begin, depth);
    sorted.emplace_back(depth, range);
  }
  std::ranges::sort(sorted, {},
                    [](const auto& entry) { return std::pair(entry.first, entry.second.offset); });
  std::ranges::transform(sorted, ranges.begin(), [](const auto& entry) { return entry.second; });
}

}  // namespace

RangeRuns::RangeRuns(std::span<const IoRange> ranges) : remaining_(ranges) {
  if (count_ascending(ranges) == ranges.size() && std::ranges::all_of(ranges, has_bytes)) return;
  std::ranges::copy_if(ranges, std::back_inserter(copy_), has_bytes);
  std::ranges::sort(copy_, {}, &IoRange::offset);
  if (count_ascending(copy_) < copy_.size()) {
    std::ranges::copy_if(ranges, copy_.begin(), has_bytes);
    sort_by_depth(copy_);
  }
  remaining_ = copy_;
}

std::span<const IoRange> RangeRuns::take_run() {
  const std::span<const IoRange> run = remaining_.first(count_ascending(remaining_));
  remaining_ = remaining_.subspan(run.size());
  return run;
}

Duration RunDeadline::start_run(std::span<const IoRange> run) {
  uint64_t byte_count = 0;
  for (const IoRange& range : run) byte_count += range.bytes.size();
  if (!usage_.has_room(byte_count)) usage_.clear();
  if (usage_.empty()) deadline_ = clock_.now() + timeout_;
  usage_.add_operation(byte_count);
  return deadline_ - clock_.now();
}

}  // namespace ldfs
