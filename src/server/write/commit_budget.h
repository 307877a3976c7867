#pragma once

#include "common/probe.h"
#include "runtime/clock.h"
#include "storage/store.h"

namespace ldfs {

// Bounds the ranges that a shard inserts into its index between two polls of its event loop. The
// lists of all groups can become committable at once, and the heartbeats must not wait for them.
class CommitBudget {
 public:
  // `on_refill` runs after a poll that follows each refusal by can_commit().
  CommitBudget(Clock& clock, const Store& store, Callback on_refill)
      : store_(store), on_refill_(std::move(on_refill)), timer_(clock) {}

  bool can_commit() {
    if (store_.get_committed_range_count() < limit_) return true;
    if (!timer_.is_pending()) {
      hit_probe<"server.commit_deferred">();
      timer_.start(0s, [this] {
        limit_ = store_.get_committed_range_count() + kMaxListRanges;
        on_refill_();
      });
    }
    return false;
  }

 private:
  const Store& store_;
  Callback on_refill_;
  // An iteration that stays below it leaves the rest to the next, which saves a timer for each.
  uint64_t limit_ = store_.get_committed_range_count() + kMaxListRanges;
  Timer timer_;
};

}  // namespace ldfs
