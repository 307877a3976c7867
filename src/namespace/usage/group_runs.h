// A file's bytes in each group, as ascending triples: a first group, a count of groups, and the
// bytes in each of them. Consecutive stripes are in consecutive groups, so a file without holes
// has at most five runs, whatever its size.
#pragma once

#include <span>
#include <vector>

#include "common/types.h"

namespace ldfs {

struct GroupBytes {
  GroupId group = 0;
  uint64_t byte_count = 0;
};

// `updates` has distinct ascending groups.
std::vector<uint64_t> update_group_runs(std::span<const uint64_t> runs,
                                        std::span<const GroupBytes> updates);
uint64_t sum_group_runs(std::span<const uint64_t> runs);

}  // namespace ldfs
