#pragma once

#include "storage/store.h"

namespace ldfs {

// Decides HeartbeatReply::is_full, with hysteresis.
class FullDetector {
 public:
  // See ServerContext::has_expiring_copy. Its writes wait for that space.
  bool is_full(const StoreSpace& space, bool has_expiring_copy, TimePoint now) {
    // Reclamation makes no progress on a file system that another program has filled.
    constexpr Duration kReclamationTimeout = 2s;
    const uint64_t min_bytes = std::min(space.capacity_bytes / 32, uint64_t{4} * kMaxStripeSize);
    // Backfill may leave a little less than twice that. A server that then stayed full would never
    // get its groups back from spares that have no room for them.
    if (space.available_bytes >= min_bytes + (is_full_ ? min_bytes / 2 : 0)) {
      is_full_ = false;
      shortage_start_.reset();
    } else if (!has_expiring_copy) {
      shortage_start_ = shortage_start_.value_or(now);
      is_full_ |= !space.is_reclaiming || now - *shortage_start_ >= kReclamationTimeout;
    }
    return is_full_;
  }

 private:
  bool is_full_ = false;
  std::optional<TimePoint> shortage_start_;
};

}  // namespace ldfs
