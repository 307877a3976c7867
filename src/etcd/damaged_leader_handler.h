#pragma once

#include "etcd/membership.h"

namespace ldfs::etcd {

// The leader's database file can be damaged where only a member that loads it notices. A joining
// manager therefore takes its next copy from another voter, and then makes the first one rejoin.
class DamagedLeaderHandler {
 public:
  DamagedLeaderHandler(Clock& clock, Membership& membership)
      : clock_(clock), membership_(membership) {}

  // Call it after receiving a damaged copy. `url` is the client URL of a voter.
  Task<Status> move_leadership(std::string url);
  // Call it after the local member's promotion.
  Task<> remove_former_leader(std::string url);

 private:
  Clock& clock_;
  Membership& membership_;
  TimePoint next_move_time_ = TimePoint::min();
  uint64_t former_leader_id_ = 0;
};

}  // namespace ldfs::etcd
