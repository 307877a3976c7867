#include "client/range_runs.h"

namespace ldfs {
namespace {

bool has_bytes(const IoRange& range) { return !range.bytes.empty(); }

size_t count_ascending(std::span<const IoRange> ranges) {
  size_t count = std::min<size_t>(ranges.size(), 1);
  while (count < ranges.size() && ranges[count - 1].get_range().end <= ranges[count].offset)
    ++count;
  return count;
}

}  // namespace

RangeRuns::RangeRuns(std::span<const IoRange> ranges) : remaining_(ranges) {
  if (count_ascending(ranges) == ranges.size() && std::ranges::all_of(ranges, has_bytes)) return;
  std::ranges::copy_if(ranges, std::back_inserter(copy_), has_bytes);
  std::ranges::sort(copy_, {}, &IoRange::offset);
  if (count_ascending(copy_) < copy_.size()) std::ranges::copy_if(ranges, copy_.begin(), has_bytes);
  remaining_ = copy_;
}

std::span<const IoRange> RangeRuns::take_run() {
  const std::span<const IoRange> run = remaining_.first(count_ascending(remaining_));
  remaining_ = remaining_.subspan(run.size());
  return run;
}

}  // namespace ldfs
