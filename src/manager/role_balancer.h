// Synchronous writers all queue at the slowest server. The balancer moves roles off a server in
// proportion to its queue, returns them gradually, and restores the target table after the load.
#pragma once

#include "manager/load_meter.h"
#include "manager/manager_options.h"
#include "manager/role_mover.h"

namespace ldfs {

class RoleBalancer {
 public:
  RoleBalancer(const BalancerOptions& options, const LoadMeter& meter, const PlacementState& state,
               ClusterView& view)
      : options_(options), meter_(meter), state_(state), view_(view) {}

  // Updates the assignments and ServerView::is_slow. Returns the number of roles that it took from
  // overloaded servers.
  int update_assignments(const LoadWindow& window, TimePoint now);
  // Also drops an assignment that a failure or a new target table has made harmful.
  const RoleAssignment& get_assignment(const GroupEntry& group);

 private:
  // Sums over a server's consecutive samples above the threshold.
  struct Overload {
    double severity = 0;  // Of the binary logarithms of the latency ratios.
    Duration total_latency{};
    int step_count = 0;
  };

  struct ServerControl {
    Duration last_latency{};
    double tolerance = 0;  // The fraction by which its thresholds are raised.
    Overload overload;
    // The samples show the effect of the last step from this time on.
    TimePoint settle_time;
    TimePoint next_return_time;
    Duration return_delay{};
    bool was_last_step_a_return = false;
  };

  int relieve_server(RoleMover& mover, ServerId server, const LoadSample& sample);
  double get_latency_ratio(const LoadSample& sample) const;
  void return_roles(RoleMover& mover, ServerId server);
  void adopt_spare(const GroupEntry& group);
  void update_load_period(const LoadWindow& window);
  void mark_slow_servers();

  const BalancerOptions& options_;
  const LoadMeter& meter_;
  const PlacementState& state_;
  ClusterView& view_;
  TimePoint now_;
  std::vector<RoleAssignment> assignments_;  // Indexed by GroupId.
  std::vector<ServerControl> controls_;      // Indexed by ServerId.
  TimePoint next_return_time_;
  // Of the current period of load.
  double peak_records_per_second_ = 0;
  TimePoint high_load_time_;
  TimePoint deferral_end_time_;
};

}  // namespace ldfs
