#include "client/data/range_runs.h"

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

Duration RunDeadline::start_run(std::span<const IoRange> run) {
  uint64_t byte_count = 0;
  for (const IoRange& range : run) byte_count += range.bytes.size();
  if (!usage_.has_room(byte_count)) usage_.clear();
  if (usage_.empty()) deadline_ = clock_.now() + timeout_;
  usage_.add_operation(byte_count);
  return deadline_ - clock_.now();
}

}  // namespace ldfs
