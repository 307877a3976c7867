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
  // Fails with ENOSPC if `new_bytes` exceeds the free space, or `total_bytes` the capacity. An open
  // file works without the managers, so it succeeds if none answers promptly.
  Task<Status> check_space(uint64_t new_bytes, uint64_t total_bytes);

 private:
  Task<> refresh_space();

  Clock& clock_;
  ManagerChannel& channel_;
  struct statvfs space_{};
  uint64_t expected_free_bytes_ = 0;
  bool has_answer_ = false;  // To the last request.
  TimePoint expiration_time_ = TimePoint::min();
  Condition refreshed_;
  TaskGroup refresh_task_;
};

}  // namespace ldfs
