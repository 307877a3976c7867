// One round of the balancer: moves roles off the servers that have more than their capacity's
// share.
#pragma once

#include "control/capacity_estimator.h"
#include "control/role_assignment.h"

namespace ldfs {

// Both are indexed by GroupId.
struct GroupPlacement {
  std::span<const GroupEntry> groups;
  std::span<const std::vector<ServerId>> targets;
};

// What a server stores of groups whose target it is not must leave room for its own groups.
struct BorrowedSpace {
  // Those bytes, less what it lacks of its own groups, as a fraction of their limit.
  double limit_fraction = 0;
  uint64_t urgent_bytes = 0;  // Their copying cannot wait for the end of the busy period.
};

// A backup's role costs 1, and a primary's kForwardingCost more for each backup.
class RoleMover {
 public:
  // `estimates` is indexed by ServerId, and `assignments` by GroupId.
  RoleMover(GroupPlacement placement, const ClusterView& view,
            std::span<const CapacityEstimate> estimates, std::span<RoleAssignment> assignments);

  // Whether a server is saturated, or is known to be too slow for its part of the present rate.
  bool has_overloaded_server(std::span<const LoadSample> samples) const;
  // Updates the assignments, and returns the server that each moved role was taken from.
  // `cluster_rate` is CapacityEstimator::get_cluster_rate().
  std::vector<ServerId> move_roles(double cluster_rate);
  // Call it after move_roles(). For the servers that hold up the job with groups that cannot leave
  // them, lets the other targets of those groups catch up. Returns the bytes that those will copy,
  // which are at most `max_bytes`.
  uint64_t start_catching_up(uint64_t max_bytes);
  // Gives the role of `server` in `group` to another substitute, however high its load is. Returns
  // false if the relieved server is the best choice, or the group cannot move.
  bool replace_substitute(GroupId group, ServerId server);

 private:
  struct ServerRoles {
    double load = 0;
    int backup_count = 0;
    // The groups that cannot leave it, because it is their only complete member.
    int fixed_group_count = 0;
    int copying_group_count = 0;  // Those of them whose other target is catching up.
    std::vector<GroupId> movable_groups;
    bool can_substitute = false;
    double borrowed_fraction = 0;  // BorrowedSpace::limit_fraction.
  };

  void add_group(const GroupEntry& group);
  void add_load(std::span<const ServerId> members, int sign);
  // Returns the ratio of load to capacity, after adding `extra_load`.
  double get_load_ratio(ServerId server, double extra_load = 0) const;
  double compute_mean_ratio(double max_total_rate) const;
  size_t count_pending_moves() const;

  // Each moves one role of `server` to another whose ratio stays below `max_ratio`, if it can.
  bool move_primary(ServerId server, double max_ratio);
  bool move_membership(ServerId server, double max_ratio);
  uint64_t release_fixed_groups(ServerId server, uint64_t max_bytes);
  std::optional<ServerId> find_substitute(GroupId group, ServerId server, double max_ratio) const;
  void replace_member(GroupId group, ServerId server, ServerId substitute);
  void set_members(GroupId group, std::vector<ServerId> members);

  GroupPlacement placement_;
  const ClusterView& view_;
  std::span<const CapacityEstimate> estimates_;
  std::span<RoleAssignment> assignments_;
  double mean_ratio_ = 0;                       // Of the last move_roles().
  std::vector<ServerRoles> servers_;            // Indexed by ServerId.
  std::vector<std::vector<ServerId>> members_;  // As assigned, of the movable groups.
};

// Returns how `members` differs from `target`, which has the same size.
std::optional<RoleAssignment::Substitution> find_substitution(std::span<const ServerId> target,
                                                              std::span<const ServerId> members);
// The result is indexed by ServerId.
std::vector<BorrowedSpace> compute_borrowed_space(GroupPlacement placement,
                                                  const ClusterView& view);

}  // namespace ldfs
