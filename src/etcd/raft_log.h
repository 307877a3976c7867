// Offline access to the write-ahead log in an etcd data directory.
#pragma once

#include <compare>
#include <filesystem>

#include "common/status.h"
#include "common/types.h"

namespace ldfs::etcd {

// The last entry of a log, ordered as Raft orders logs in an election. An empty log has index 0.
struct LogPosition {
  uint64_t term = 0;
  uint64_t index = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct LogSummary {
  LogPosition end;
  LogPosition snapshot;         // The last committed raft snapshot.
  LogPosition committed_write;  // The last commit of an EtcdStore below the stored commit index.
  LogPosition last_write;       // No later entry is a commit of an EtcdStore.
  Revision revision = 0;        // Of the head after all entries; 0 if none of them changes it.

  bool operator==(const LogSummary&) const = default;
};

// The log ends before its first invalid record. It is durable up to that end.
StatusOr<LogSummary> read_log_summary(const std::filesystem::path& member_directory);

// Prepares the log of a stopped member for `etcd --force-new-cluster`, which discards the entries
// above the stored commit index even if they were acknowledged. Commits every entry, makes the
// member a voter, and raises its term above `min_term` and that of any log that took no part in the
// recovery.
Status prepare_forced_start(const std::filesystem::path& member_directory, uint64_t min_term = 0);

}  // namespace ldfs::etcd
