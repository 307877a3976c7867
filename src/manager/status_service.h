#pragma once

#include <optional>

#include "manager/role_controller.h"

namespace ldfs {

// Combines the reports of a manager's components into its ClusterStatus.
class StatusService {
 public:
  StatusService(ManagerContext& context, RoleController& role) : context_(context), role_(role) {}

  // First refreshes the store and polls the servers.
  Task<StatusOr<ClusterStatus>> handle_request(GetStatusRequest request);
  // As of the latest heartbeats. `store_status` is the result of the latest read of etcd.
  ClusterStatus build_status(const PlacementState& state, const Status& store_status) const;

 private:
  Task<> wait_for_new_leader();
  std::optional<Problem> find_needed_removed_server() const;

  ManagerContext& context_;
  RoleController& role_;
};

}  // namespace ldfs
