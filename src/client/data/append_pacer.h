#pragma once

#include <map>

#include "common/types.h"

namespace ldfs {

// Only one stripe's worth of appends succeeds at a time, and the others start again. If only they
// waited, a few clients that just succeeded would keep winning. So a client delays its next appends
// to a file by about as long as its recent ones had to retry. See journal/append.md.
class AppendPacer {
 public:
  // Returns the mean delay of an append to `inode` that starts now.
  Duration get_delay(InodeId inode, TimePoint now) const {
    const auto found = files_.find(inode);
    if (found == files_.end()) return 0s;
    return std::max(found->second.end_time + found->second.delay - now, 0ns);
  }

  // `retry_time` is how long an append that ends now has spent after its first repetition.
  void record_append(InodeId inode, Duration retry_time, TimePoint now) {
    if (retry_time == 0s && !files_.contains(inode)) return;
    File& file = files_[inode];
    file = {now, std::min((file.delay * 7 / 8) + retry_time, kMaxDelay)};
    if (files_.size() > kMaxFileCount) {
      files_.erase(std::ranges::min_element(
          files_, {}, [](const auto& entry) { return entry.second.end_time; }));
    } else if (file.delay < kMinDelay) {
      files_.erase(inode);
    }
  }

 private:
  static constexpr Duration kMinDelay = 100us;
  static constexpr Duration kMaxDelay = 30s;
  static constexpr size_t kMaxFileCount = 64;

  struct File {
    TimePoint end_time;
    Duration delay{};
  };

  std::map<InodeId, File> files_;
};

}  // namespace ldfs
