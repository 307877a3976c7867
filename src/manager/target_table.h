// The balanced assignment of groups to servers that the cluster converges to while all are healthy.
#pragma once

#include <string>
#include <vector>

#include "common/types.h"

namespace ldfs {

// Keeps the whole map within one etcd reply and one frame.
inline constexpr uint32_t kMaxGroupCount = 8192;

inline constexpr uint32_t kFullWeight = 1000;

struct TargetServer {
  ServerId id = 0;
  std::string failure_domain;
  // From 1 to kFullWeight. The server's number of groups is proportional to it.
  uint32_t weight = kFullWeight;

  bool operator==(const TargetServer&) const = default;
};

struct TargetParameters {
  std::vector<TargetServer> servers;  // Sorted by id.
  uint32_t replicas = 0;
  uint32_t groups_per_server = 0;

  bool operator==(const TargetParameters&) const = default;
  size_t count_failure_domains() const;
};

struct TargetTable {
  Revision revision = 0;  // Of the map when the table was stored.
  TargetParameters parameters;
  // Every group count that a file may have, ascending. A file uses a prefix of the groups.
  std::vector<uint32_t> group_counts;
  // Each group's servers, the primary first: `replicas` of them, or one for each failure domain.
  std::vector<std::vector<ServerId>> groups;
};

// Returns a table in which every prefix is balanced over `parameters.servers`, which is not empty,
// with as few servers of `table` replaced as that needs. Groups are added but never removed.
TargetTable balance_targets(TargetTable table, const TargetParameters& parameters);

}  // namespace ldfs
