#include "server/capability_cache.h"

#include "protocol/cryptography.h"

namespace ldfs {

bool CapabilityCache::verify_capability(const ClusterKey& cluster_key, const Identity& holder,
                                        const Capability& capability) {
  const EntryKey key{
      holder.credential_id,  capability.layout.inode, capability.owner.change_time.count(),
      capability.opener_uid, capability.can_read,     capability.can_write};
  if (const auto found = entries_.find(key); found != entries_.end()) {
    const Entry& entry = found->second;
    if (are_keys_equal(entry.signed_part.signature, capability.signature) &&
        entry.holder == holder && entry.signed_part == capability.get_signed_part()) {
      return true;
    }
  }
  if (!ldfs::verify_capability(cluster_key, holder, capability)) return false;
  if (entries_.size() >= kMaxEntryCount) entries_.clear();
  entries_[key] = {holder, capability.get_signed_part()};
  return true;
}

}  // namespace ldfs
