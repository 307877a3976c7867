// Adds, drains and removes servers. Any manager may do so; the leader then moves the groups.
#pragma once

#include "manager/server_monitor.h"

namespace ldfs {

inline constexpr size_t kMaxRegisteredDiskCount = 2048;  // Including removed ones.

// Fails with EBUSY if `server` may not enter `request.mode`.
Status check_mode_change(const PlacementState& state, const ClusterView& view, ServerId server,
                         const SetServerModeRequest& request);

class ServerRegistry {
 public:
  ServerRegistry(PlacementStore& store, ServerMonitor& monitor)
      : store_(store), monitor_(monitor) {}

  Task<StatusOr<RegisterServerReply>> register_server(RegisterServerRequest request);
  Task<StatusOr<EmptyReply>> set_server_mode(SetServerModeRequest request);

 private:
  Task<Status> check_name_is_free(const RegisterServerRequest& request);

  PlacementStore& store_;
  ServerMonitor& monitor_;
};

}  // namespace ldfs
