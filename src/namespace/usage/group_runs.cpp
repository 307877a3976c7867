#include "namespace/usage/group_runs.h"

namespace ldfs {
namespace {

constexpr size_t kRunSize = 3;

void append_run(std::vector<uint64_t>& runs, Interval<uint64_t> groups, uint64_t byte_count) {
  if (groups.empty() || byte_count == 0) return;
  if (!runs.empty()) {
    const std::span<uint64_t> last = std::span(runs).last(kRunSize);
    if (last[0] + last[1] == groups.begin && last[2] == byte_count) {
      last[1] += groups.size();
      return;
    }
  }
  runs.insert(runs.end(), {groups.begin, groups.size(), byte_count});
}

}  // namespace

std::vector<uint64_t> update_group_runs(std::span<const uint64_t> runs,
                                        std::span<const GroupBytes> updates) {
  std::vector<uint64_t> result;
  const auto copy_run = [&](Interval<uint64_t> groups, uint64_t byte_count) {
    for (; !updates.empty() && updates.front().group < groups.end; updates = updates.subspan(1)) {
      const uint64_t group = updates.front().group;
      append_run(result, {groups.begin, group}, byte_count);
      append_run(result, {group, group + 1}, updates.front().byte_count);
      groups.begin = std::max(groups.begin, group + 1);
    }
    append_run(result, groups, byte_count);
  };
  for (; runs.size() >= kRunSize; runs = runs.subspan(kRunSize))
    copy_run({runs[0], runs[0] + runs[1]}, runs[2]);
  copy_run({0, UINT64_MAX}, 0);
  return result;
}

uint64_t sum_group_runs(std::span<const uint64_t> runs) {
  uint64_t byte_count = 0;
  for (; runs.size() >= kRunSize; runs = runs.subspan(kRunSize)) byte_count += runs[1] * runs[2];
  return byte_count;
}

}  // namespace ldfs
