// Offline access to the write-ahead log in an etcd data directory.
#pragma once

#include <compare>
#include <filesystem>

#include "common/status.h"

namespace ldfs::etcd {

// The last entry of a log, ordered as Raft orders logs in an election. An empty log has index 0.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

// The log ends before its first invalid record. It is durable up to the returned position.
StatusOr<LogPosition> read_log_position(const std::filesystem::path& member_directory);

// Prepares the log of a stopped member for `etcd --force-new-cluster`, which discards the entries
// above the stored commit index even if they were acknowledged. Commits every entry, makes the
// member a voter, and raises its term above that of any log that took no part in the recovery.
Status prepare_forced_start(const std::filesystem::path& member_directory);

}  // namespace ldfs::etcd
