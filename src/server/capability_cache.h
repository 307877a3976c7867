#pragma once

#include <absl/container/flat_hash_map.h>

#include <tuple>

#include "protocol/credential.h"

namespace ldfs {

// The capabilities that a shard has verified. The ranks of a job have equal ones, so neither the
// verifications nor their memory grow with the connections.
class CapabilityCache {
 public:
  static constexpr size_t kMaxEntryCount = 16'384;

  // As verify_capability(). All calls have the same `cluster_key`.
  bool verify_capability(const ClusterKey& cluster_key, const Identity& holder,
                         const Capability& capability);
  size_t size() const { return entries_.size(); }

 private:
  struct Entry {
    Identity holder;
    Capability signed_part;
  };
  // A credential id, an inode, its change time, the opener's uid, `can_read` and `can_write`. It
  // has no signature, since the duration of a lookup would reveal its bytes.
  using EntryKey = std::tuple<uint64_t, InodeId, Duration::rep, uint32_t, bool, bool>;

  absl::flat_hash_map<EntryKey, Entry> entries_;
};

}  // namespace ldfs
