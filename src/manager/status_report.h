// Turns the placement state and the heartbeats into what `ldfs status` shows.
#pragma once

#include "control/cluster_view.h"
#include "manager/manager_options.h"
#include "manager/placement_store.h"

namespace ldfs {

// How long a status request waits for etcd and the servers, whatever the failure timeout.
inline constexpr Duration kMaxStatusWaitTime = 4500ms;

// `store_status` is the result of the latest read of etcd.
ClusterStatus build_cluster_status(const PlacementState& state, const ClusterView& view,
                                   const ManagerOptions& options, const Status& store_status);
// Reports the servers that are not down yet, but have answered no heartbeat since `start_time`.
// The health and the group counts treat them as down.
void add_silent_servers(const PlacementState& state, ClusterView view,
                        const ManagerOptions& options, TimePoint start_time, ClusterStatus& status);

// Returns the commands that start the node `name`, which has the form KIND-NUMBER.
std::string format_start_commands(std::string_view name);

}  // namespace ldfs
