// Turns the placement state and the heartbeats into what `ldfs status` shows.
#pragma once

#include "control/cluster_view.h"
#include "manager/manager_options.h"
#include "manager/placement_store.h"

namespace ldfs {

// `store_status` is the result of the latest read of etcd.
ClusterStatus build_cluster_status(const PlacementState& state, const ClusterView& view,
                                   const ManagerOptions& options, const Status& store_status);

// Returns the commands that start the node `name`, which has the form KIND-NUMBER.
std::string format_start_commands(std::string_view name);

}  // namespace ldfs
