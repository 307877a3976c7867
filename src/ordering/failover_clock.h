#pragma once

#include <optional>
#include <utility>

#include "protocol/cluster_map.h"

namespace ldfs {

// An upper bound on the time of one group's last failover, from the entries that a process sees.
class FailoverClock {
 public:
  void record_entry(const GroupEntry& entry, TimePoint now) {
    if (std::exchange(failover_epoch_, entry.failover_epoch) < entry.failover_epoch)
      failover_time_ = now;
  }

  // Returns a lower bound on the time since the last failover, unless `fence` is more recent.
  std::optional<Duration> find_failover_age(Version fence, TimePoint now) const {
    if (fence.epoch >= failover_epoch_) return std::nullopt;
    return now - failover_time_;
  }

 private:
  Epoch failover_epoch_ = 0;
  TimePoint failover_time_;
};

}  // namespace ldfs
