// Each transaction that changes durable namespace state also writes one key with those changes. The
// leading manager moves these keys to the servers' copy of the namespace.
#pragma once

#include "namespace/etcd_format.h"

namespace ldfs {

inline constexpr std::string_view kChangeLogPrefix = "namespace/changes/";
inline constexpr std::string_view kRevokedCredentialsKey = "credentials/revoked";
inline constexpr std::string_view kLongestLeaseKey = "leases/longest";
// All other keys of the namespace are temporary, or can be derived from these.
inline constexpr std::array kCopiedKeyPrefixes{
    kEntryKeyPrefix,  kTimesKeyPrefix,   kInodeCounterKey,     kRevokedCredentialsKey,
    kLongestLeaseKey, kSessionKeyPrefix, kRemovedLogsKeyPrefix};

bool is_copied_key(std::string_view key);

// A change log key holds a vector of these.
struct StoredChange {
  std::string key;
  std::optional<std::string> value;  // Empty for a removal.
};

// Adds the change log key for `writes` to `transaction`, unless they change no copied key.
// `transaction` compares keys with their revisions in `cache`.
void log_changes(const WriteSet& writes, const KeyCache& cache, Transaction& transaction);

}  // namespace ldfs
