#pragma once

#include <sys/statvfs.h>

#include "client/metadata/manager_channel.h"

namespace ldfs {

// The cluster's space for statfs. MPI-IO calls statfs up to four times per rank and open, and each
// status request polls every server, so callers share one request and its result for a while.
class SpaceCache {
 public:
  SpaceCache(Clock& clock, ManagerChannel& channel);

  // Counts file bytes, not copies. Returns the last known values if no manager answers.
  Task<struct statvfs> query_space();

 private:
  Task<> refresh_space();

  Clock& clock_;
  ManagerChannel& channel_;
  struct statvfs space_{};
  TimePoint expiration_time_ = TimePoint::min();
  Condition refreshed_;
  TaskGroup refresh_task_;
};

}  // namespace ldfs
