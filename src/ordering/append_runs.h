#pragma once

#include <map>

#include "protocol/transaction_messages.h"

namespace ldfs {

// For each file, the last contiguous range that a primary has filled with appends. An append may
// move past such a range, but past no other data: a positional write there may have followed one
// at a higher offset in another group. A forgotten range only sends appends through a transaction.
class AppendRuns {
 public:
  // A run ends with either of these.
  struct Period {
    Epoch epoch = 0;
    TransactionNumber generation = 0;

    bool operator==(const Period&) const = default;
  };

  // Returns an empty range if there is none.
  ByteRange find_run(InodeId inode, Period period) const {
    const auto found = runs_.find(inode);
    return found != runs_.end() && found->second.period == period ? found->second.range
                                                                  : ByteRange{};
  }

  void add_record(InodeId inode, Period period, ByteRange range) {
    if (const ByteRange run = find_run(inode, period); run.end == range.begin)
      range.begin = run.begin;
    if (runs_.size() >= kMaxFileCount && !runs_.contains(inode)) runs_.erase(runs_.begin());
    runs_[inode] = {period, range};
  }

  // A read has returned zeros past the group's data of `inode`, so the file ends in another group.
  // `fence` is the group's last committed version.
  void record_hole_read(InodeId inode, Version fence) {
    runs_.erase(inode);
    hole_read_fence_ = fence;
  }
  // Whether such a read of any file may have followed the size query that returned `fence`.
  bool may_precede_hole_read(Version fence, Epoch current_epoch) const {
    return fence.epoch != current_epoch || fence <= hole_read_fence_;
  }

 private:
  static constexpr size_t kMaxFileCount = 1024;

  struct Run {
    Period period;
    ByteRange range;
  };

  std::map<InodeId, Run> runs_;
  Version hole_read_fence_;
};

}  // namespace ldfs
