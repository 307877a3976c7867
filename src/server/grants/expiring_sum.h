#pragma once

#include <map>

#include "common/types.h"

namespace ldfs {

// A sum of amounts that each count from their start time until they are removed or expire.
class ExpiringSum {
 public:
  uint64_t get_total() const { return total_; }

  void add_amount(TimePoint start_time, uint64_t amount) {
    amounts_[round_time(start_time)] += amount;
    total_ += amount;
  }
  // Removes all or a part of an amount, unless it has expired.
  void remove_amount(TimePoint start_time, uint64_t amount) {
    const auto found = amounts_.find(round_time(start_time));
    if (found == amounts_.end()) return;
    amount = std::min(amount, found->second);
    found->second -= amount;
    total_ -= amount;
  }
  void expire_amounts(TimePoint min_start_time) {
    while (!amounts_.empty() && amounts_.begin()->first < round_time(min_start_time)) {
      total_ -= amounts_.extract(amounts_.begin()).mapped();
    }
  }

 private:
  static TimePoint round_time(TimePoint time) { return time - time.time_since_epoch() % 2ms; }

  std::map<TimePoint, uint64_t> amounts_;
  uint64_t total_ = 0;
};

}  // namespace ldfs
