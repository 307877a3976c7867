#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <climits>

namespace ldfs {

// How a process divides its limit on open files, so that clients cannot take the descriptors that
// its disks and its peers need.
struct DescriptorBudget {
  int client_connection_count = 0;
  int cached_file_count = 0;
  // A listener refuses connections while this many descriptors of any kind are open.
  int accept_limit = 0;
};

inline DescriptorBudget get_descriptor_budget() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const int eighth = static_cast<int>(std::min<rlim_t>(limit.rlim_cur, INT_MAX) / 8);
  return {.client_connection_count = 5 * eighth,
          .cached_file_count = eighth,
          .accept_limit = 7 * eighth};
}

}  // namespace ldfs
