#pragma once

#include <optional>

#include "replication/credit.h"
#include "server/write/write_attempt.h"

namespace ldfs {

// Decides when the writes of one group stop waiting for space, and fail with ENOSPC.
class NoSpacePolicy {
 public:
  // Call it with each answer to a request for admission. Returns whether `attempt` should fail.
  bool record_admission(Admission admission, const WriteAttempt& attempt, TimePoint now);

 private:
  // Since when a member has had neither space nor reclamation under way.
  std::optional<TimePoint> full_since_;
  std::optional<TimePoint> reclaiming_since_;
};

}  // namespace ldfs
