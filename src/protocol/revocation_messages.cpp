#include "protocol/revocation_messages.h"

#include <algorithm>

#include "common/hash.h"

namespace ldfs {

bool RevocationList::insert_all(const std::vector<uint64_t>& credential_ids) {
  if (std::ranges::all_of(credential_ids, [this](uint64_t id) { return contains(id); })) {
    return false;
  }
  ids_.insert(ids_.end(), credential_ids.begin(), credential_ids.end());
  std::ranges::sort(ids_);
  ids_.erase(std::ranges::unique(ids_).begin(), ids_.end());
  digest_ = 0;
  for (const uint64_t id : ids_) digest_ += mix_bits(id);
  return true;
}

bool RevocationList::contains(uint64_t credential_id) const {
  return std::ranges::binary_search(ids_, credential_id);
}

SyncRevocationsReply SyncRevocationsRequest::make_reply(const RevocationList& list,
                                                        const WallTimes& own_times) const {
  if (digest == list.get_digest()) return {digest, {}, own_times};
  return {list.get_digest(), list.get_ids(), own_times};
}

}  // namespace ldfs
