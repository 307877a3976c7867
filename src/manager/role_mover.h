// Chooses which roles leave a server or return to it, and which servers take them.
#pragma once

#include <span>

#include "manager/cluster_view.h"
#include "manager/placement_store.h"
#include "manager/role_assignment.h"

namespace ldfs {

// A membership is one role, and being the primary is another, since it sends each record on.
class RoleMover {
 public:
  // `latencies` is indexed by ServerId, and `assignments` by GroupId.
  RoleMover(const PlacementState& state, const ClusterView& view,
            std::span<const Duration> latencies, std::span<RoleAssignment> assignments);

  int get_member_count(ServerId server) const { return servers_[server].member_count; }

  // Each moves up to `max_count` roles, and returns how many it moved.
  int move_primaries(ServerId server, int max_count);
  // Unlike a primary, a membership costs a later copy of what the server misses.
  int move_memberships(ServerId server, int max_count);
  int return_roles(ServerId server, int max_count);

 private:
  struct ServerRoles {
    Duration latency{};
    int member_count = 0;
    // The roles that it has taken from others.
    int extra_primary_count = 0;
    int extra_member_count = 0;
  };

  // Whether the group is as assigned, on healthy servers, and `server` is one of them.
  bool can_change(const GroupEntry& group, ServerId server) const;
  std::optional<ServerId> find_substitute(const GroupEntry& group, ServerId server) const;
  std::optional<ServerId> find_primary(const GroupEntry& group) const;
  // Whether the queue of `candidate` is clearly shorter than that of `server`.
  bool is_less_loaded(ServerId candidate, ServerId server) const;
  double get_primary_cost(ServerId candidate) const;

  const PlacementState& state_;
  const ClusterView& view_;
  std::span<RoleAssignment> assignments_;
  std::vector<ServerRoles> servers_;  // Indexed by ServerId.
};

}  // namespace ldfs
