#pragma once

#include "manager/role_controller.h"
#include "manager/server_registry.h"

namespace ldfs {

// Serves an administrator's changes of the cluster.
class AdminService {
 public:
  AdminService(ManagerContext& context, RoleController& role, ServerRegistry& registry,
               RevocationService& revocations)
      : context_(context), role_(role), registry_(registry), revocations_(revocations) {}

  Task<StatusOr<EmptyReply>> handle_request(SetServerModeRequest request);
  Task<StatusOr<RevokeCredentialReply>> handle_request(RevokeCredentialRequest request);
  Task<StatusOr<AcceptDataLossReply>> handle_request(AcceptDataLossRequest request);

 private:
  Task<> update_running_servers();
  bool is_lost_with_servers(const GroupEntry& group, const std::vector<std::string>& names) const;

  ManagerContext& context_;
  RoleController& role_;
  ServerRegistry& registry_;
  RevocationService& revocations_;
};

}  // namespace ldfs
