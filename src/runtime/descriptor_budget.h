#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <climits>

#include "common/status.h"

namespace ldfs {

// For its connections to other servers, with 48 groups of three copies.
inline constexpr size_t kDescriptorsPerDisk = 512;

// How a process divides its limit on open files, so that clients cannot take the descriptors that
// its disks and its peers need.
struct DescriptorBudget {
  int client_connection_count = 0;
  int cached_file_count = 0;
  // A listener refuses connections while this many descriptors of any kind are open.
  int accept_limit = 0;
};

inline size_t get_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::min<rlim_t>(limit.rlim_cur, INT_MAX);
}

// The peers of the first disk use the part of the budget that is not assigned.
inline DescriptorBudget get_descriptor_budget(size_t disk_count = 1) {
  const size_t limit = get_descriptor_limit();
  const size_t reserved_count = std::min(limit, (disk_count - 1) * kDescriptorsPerDisk);
  const int eighth = static_cast<int>((limit - reserved_count) / 8);
  return {.client_connection_count = 5 * eighth,
          .cached_file_count = static_cast<int>(limit / 8),
          .accept_limit = static_cast<int>(limit / 8 * 7)};
}

// With a lower limit, connections between servers would fail under load.
inline Status check_descriptor_limit(size_t disk_count) {
  const size_t required_count = disk_count * kDescriptorsPerDisk;
  if (disk_count == 1 || get_descriptor_limit() >= required_count) return OkStatus();
  return make_error(EMFILE,
                    "the hard limit on open files is {}, and {} disks need at least {}; raise it "
                    "with `ulimit -n` or LimitNOFILE",
                    get_descriptor_limit(), disk_count, required_count);
}

}  // namespace ldfs
