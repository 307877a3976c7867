// Finds the servers whose links lose packets, with a KeepaliveRace. It sends nothing while no
// request has stalled.
#pragma once

#include <vector>

#include "manager/server_monitor.h"

namespace ldfs {

class LossProber {
 public:
  LossProber(Clock& clock, ServerMonitor& monitor, absl::AnyInvocable<void(ServerId)> on_loss)
      : clock_(clock), monitor_(monitor), on_loss_(std::move(on_loss)) {}

  // Call it once in each heartbeat round. Probes the servers with the longest stalls, beside one
  // with the shortest, unless a probe is running.
  void start_probes();

 private:
  Task<> probe_servers(std::vector<ServerId> suspects, ServerId reference);

  Clock& clock_;
  ServerMonitor& monitor_;
  absl::AnyInvocable<void(ServerId)> on_loss_;
  std::vector<TimePoint> next_probe_times_;  // Indexed by ServerId.
  TaskGroup task_;
};

}  // namespace ldfs
