#include "server/write/no_space_policy.h"

#include "common/probe.h"
#include "common/system_inode.h"

namespace ldfs {
namespace {

// A deletion may be on its way from the managers, so ENOSPC is reported only after this delay.
constexpr Duration kNoSpaceDelay = 500ms;
// Longer than a silent primary can keep its credit.
constexpr Duration kMinReclamationTime = 6s;

}  // namespace

bool NoSpacePolicy::record_admission(Admission admission, const WriteAttempt& attempt,
                                     TimePoint now) {
  // The namespace journal uses the reserve, so its admission shows no space for the other writes.
  if (admission == Admission::kAdmitted && is_system_inode(attempt.target.inode)) return false;
  const auto get_wait_time = [&](std::optional<TimePoint>& since) {
    if (!since) since = now;
    return now - std::max(*since, attempt.arrival_time);
  };
  if (admission == Admission::kFull) return get_wait_time(full_since_) >= kNoSpaceDelay;
  full_since_.reset();
  if (admission == Admission::kAdmitted) reclaiming_since_.reset();
  // A backup's credit waits for the same slow disk, and does not say so at first.
  if (admission == Admission::kWaiting && !reclaiming_since_) reclaiming_since_ = now;
  if (admission != Admission::kReclaiming) return false;

  // ENOSPC names the cause, which the timeout that is about to follow would not.
  const TimePoint deadline = attempt.arrival_time + clamp_duration(attempt.request.timeout);
  if (get_wait_time(reclaiming_since_) < kMinReclamationTime || deadline - now > kNoSpaceDelay) {
    return false;
  }
  hit_probe<"server.reclamation_too_slow">();
  return true;
}

}  // namespace ldfs
