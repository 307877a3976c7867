#pragma once

#include <optional>

#include "protocol/cluster_map.h"

namespace ldfs {

// An upper bound on the time of one group's last failover, from the entries that a process sees.
class FailoverClock {
 public:
  // An entry that a manager has loaded from etcd overstates `failover_epoch`. So the value can rise
  // to an epoch that this process already knows, and it can fall.
  void record_entry(const GroupEntry& entry, TimePoint now) {
    if (entry.failover_epoch > failover_epoch_) {
      failover_time_ = entry.failover_epoch > epoch_ ? now : epoch_time_;
    }
    failover_epoch_ = entry.failover_epoch;
    if (entry.epoch > epoch_) epoch_time_ = now;
    epoch_ = entry.epoch;
  }

  // Returns a lower bound on the time since the last failover, unless `fence` is more recent.
  std::optional<Duration> find_failover_age(Version fence, TimePoint now) const {
    if (fence.epoch >= failover_epoch_) return std::nullopt;
    return now - failover_time_;
  }

 private:
  Epoch epoch_ = 0;
  Epoch failover_epoch_ = 0;
  TimePoint epoch_time_;
  TimePoint failover_time_;
};

}  // namespace ldfs
