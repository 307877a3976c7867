#pragma once

#include <vector>

#include "protocol/usage_messages.h"

namespace ldfs {

// How an inode counts for its owner and its ancestors. The values are part of the stored format.
enum class ChargeKind : uint8_t {
  kNone = 0,  // A user, the root directory, or an inode that has not been counted yet.
  kFile = 1,
  kDirectory = 2,
  kUnlinkedFile = 3,      // Only its bytes count.
  kRemovedDirectory = 4,  // It passes on the bytes of its unlinked files.
};

// The account of a user or an inode.
struct AccountRecord {
  // The next three say where the inode is counted. They follow its inode record.
  ChargeKind kind = ChargeKind::kNone;
  uint32_t uid = 0;
  InodeId parent = 0;
  Usage usage;  // A file has only its bytes here.
  uint64_t unlinked_file_count = 0;
  QuotaLimits limits;
  std::vector<uint64_t> group_runs;  // Of a file; see group_runs.h.

  bool operator==(const AccountRecord&) const = default;
  bool has_limits() const { return limits != QuotaLimits{}; }
  bool is_full() const { return limits.byte_limit != 0 && usage.byte_count >= limits.byte_limit; }
};

}  // namespace ldfs
