#pragma once

#include "server/grants/expiring_sum.h"

namespace ldfs {

// Bounds a group's uncommitted bulk bytes by what the group has recently committed. Grants alone
// would let the windows of all its primaries queue in the network of a slow backup, ahead of other
// jobs' writes and of its heartbeats. journal/replication-window.md has the measurements.
class ReplicationWindow {
 public:
  explicit ReplicationWindow(uint64_t min_bytes) : min_bytes_(min_bytes) {}

  // A record then waits for about `window_time` behind the others.
  bool has_room(Duration window_time, TimePoint now) {
    committed_bytes_.expire_amounts(now - window_time);
    return uncommitted_bytes_ < committed_bytes_.get_total() + min_bytes_;
  }
  void add_record(uint64_t byte_count) { uncommitted_bytes_ += byte_count; }
  void commit_record(uint64_t byte_count, TimePoint now) {
    uncommitted_bytes_ -= byte_count;
    committed_bytes_.add_amount(now, byte_count);
  }

 private:
  uint64_t min_bytes_;
  uint64_t uncommitted_bytes_ = 0;
  ExpiringSum committed_bytes_;
};

}  // namespace ldfs
