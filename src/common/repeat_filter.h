#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>

#include "common/types.h"

namespace ldfs {

// Bounds the log of a process whose retries keep failing.
class RepeatFilter {
 public:
  static constexpr Duration kInterval = 1min;
  // In one interval: of each message, and of distinct messages.
  static constexpr uint64_t kMaxRepeatCount = 5;
  static constexpr size_t kMaxMessageCount = 1000;

  bool should_log(std::string_view message, TimePoint now) {
    if (now >= interval_end_) {
      interval_end_ = now + kInterval;
      counts_.clear();
    }
    return counts_.size() < kMaxMessageCount && ++counts_[std::string(message)] <= kMaxRepeatCount;
  }

 private:
  TimePoint interval_end_;
  absl::flat_hash_map<std::string, uint64_t> counts_;
};

}  // namespace ldfs
