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

 private:
  static constexpr size_t kMaxFileCount = 1024;

  struct Run {
    Period period;
    ByteRange range;
  };

  std::map<InodeId, Run> runs_;
};

}  // namespace ldfs
