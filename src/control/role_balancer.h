// Writers all queue at the server that has the most roles for its capacity. While the cluster is
// busy, the balancer moves roles off such servers and defers the copying that this causes.
// Afterwards it restores the target table.
#pragma once

#include "control/role_mover.h"

namespace ldfs {

class RoleBalancer {
 public:
  RoleBalancer(const ControlOptions& options, const LoadMeter& meter, CapacityEstimator& estimator,
               ClusterView& view)
      : options_(options), meter_(meter), estimator_(estimator), view_(view) {}

  // For a new leader: if the cluster is busy, keeps the roles where its predecessor has put them.
  void adopt_placement(GroupPlacement placement, TimePoint now);
  // Call it once in each heartbeat round. Updates the assignments, ServerView::is_slow and
  // ServerView::relative_capacity, and returns the number of roles that it took from overloaded
  // servers.
  size_t update_assignments(GroupPlacement placement, TimePoint now);
  // Also drops an assignment that a failure or a new target table has made harmful.
  const RoleAssignment& get_assignment(GroupPlacement placement, GroupId group);
  // Call it when the planner has found that `group` needs no change.
  void mark_applied(GroupId group) { assignments_[group].is_pending = false; }

 private:
  void start_busy_period(GroupPlacement placement, TimePoint now);
  // Returns whether the cluster is busy.
  bool update_busy_period(GroupPlacement placement, TimePoint now);
  Duration get_max_deferral(const GroupEntry& group, std::span<const ServerId> target) const;
  void keep_spare(const GroupEntry& group, std::span<const ServerId> target);
  void return_unneeded_roles(GroupPlacement placement);
  void return_borrowed_space(GroupPlacement placement);
  void remove_substitute(RoleMover& mover, GroupId group, bool is_urgent);
  void describe_servers(GroupPlacement placement);

  const ControlOptions& options_;
  const LoadMeter& meter_;
  CapacityEstimator& estimator_;
  ClusterView& view_;
  std::vector<RoleAssignment> assignments_;  // Indexed by GroupId.
  TimePoint busy_period_end_ = TimePoint::min();
  TimePoint busy_period_start_;
  TimePoint now_;
  // These three are of the present busy period.
  double written_bytes_ = 0;
  double copied_bytes_ = 0;
  double planned_copy_bytes_ = 0;  // By RoleMover::start_catching_up().
  TimePoint last_queue_time_;      // When the cluster last had queues, or the busy period started.
};

}  // namespace ldfs
