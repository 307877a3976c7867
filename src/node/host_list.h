#pragma once

#include "node/deployment.h"

namespace ldfs {

// Each entry is HOST[:PORT], and then optionally domain=NAME and data=DIR, separated by commas or
// white space. A server has one data=DIR for each of its disks.
struct HostList {
  std::vector<std::string> entries;
  std::string file;  // If not empty, it has one more entry on each line. "#" starts a comment.
  uint16_t default_port = 0;
};

StatusOr<std::vector<NodePlan>> parse_host_list(const HostList& list);

}  // namespace ldfs
