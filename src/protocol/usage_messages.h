// Usage and quotas; see docs/internals/usage.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/file_usage.h"
#include "protocol/namespace_messages.h"

namespace ldfs {

inline constexpr uint64_t kMaxQuotaCount = 16384;

// Of a user, or of everything below a directory. A file with several names counts once.
struct Usage {
  uint64_t byte_count = 0;  // One copy, without holes.
  uint64_t file_count = 0;  // Regular files and symbolic links.
  uint64_t directory_count = 0;

  bool operator==(const Usage&) const = default;
  uint64_t count_inodes() const { return file_count + directory_count; }
};

// 0 means no limit.
struct QuotaLimits {
  uint64_t byte_limit = 0;
  uint64_t file_limit = 0;  // On Usage::count_inodes().

  bool operator==(const QuotaLimits&) const = default;
};

struct QuotaEntry {
  std::optional<uint32_t> uid;  // Empty for a directory.
  InodeId inode = 0;            // These two are those of a directory.
  std::string path;
  Usage usage;
  QuotaLimits limits;
};

// Needs read permission on a directory. Its usage does not count the directory itself.
struct GetUsageRequest {
  static constexpr MessageType kType = MessageType::kGetUsage;
  using Reply = Usage;

  std::optional<User> user;
  Location location;
};

// From an administrator. An empty limit stays as it is.
struct SetQuotaRequest {
  static constexpr MessageType kType = MessageType::kSetQuota;
  using Reply = EmptyReply;

  MutationId id;
  std::optional<uint32_t> uid;
  Location location;  // Without `uid`: a directory.
  std::optional<uint64_t> byte_limit;
  std::optional<uint64_t> file_limit;
};

struct ListQuotasReply {
  std::vector<QuotaEntry> entries;
  std::string next_cursor;  // Empty on the last page.
};

// Lists the users that have files or limits, and then the directories that have limits. A user
// credential gets only its own uid, and the directories that it may read.
struct ListQuotasRequest {
  static constexpr MessageType kType = MessageType::kListQuotas;
  using Reply = ListQuotasReply;

  std::string cursor;
};

struct SyncUsageReply {
  bool is_current = false;  // False if a group has not answered, or a count is still in progress.
};

// Waits up to 3 s until the usage includes all earlier writes, and the servers enforce it.
struct SyncUsageRequest {
  static constexpr MessageType kType = MessageType::kSyncUsage;
  using Reply = SyncUsageReply;
};

// The writes that fail with EDQUOT. Each list is sorted, and all are normally empty.
struct BlockedWriters {
  std::vector<uint32_t> uids;
  std::vector<InodeId> directories;
  // Files whose capabilities may name an outdated owner or outdated directories.
  std::vector<InodeId> blocked_files;
  std::vector<InodeId> exempt_files;

  bool operator==(const BlockedWriters&) const = default;
  bool empty() const { return uids.empty() && directories.empty(); }
};

struct GroupUsageQuery {
  GroupId group = 0;
  Version min_version;
  InodeId first_inode = 0;
};

struct GroupUsage {
  GroupId group = 0;
  Version end_version;  // `changes` shows all records below it.
  ChangedFiles changes;
};

struct PollUsageReply {
  std::vector<GroupUsage> groups;      // Those of which the server is a complete primary.
  std::vector<InodeId> refused_files;  // Some of those that got EDQUOT since the last request.
};

// From the leading manager. Lists the files that have records from `min_version` on.
struct PollUsageRequest {
  static constexpr MessageType kType = MessageType::kPollUsage;
  using Reply = PollUsageReply;

  BlockedWriters blocked_writers;
  std::vector<GroupUsageQuery> groups;
  uint32_t max_file_count = 0;  // For each group.
};

}  // namespace ldfs
