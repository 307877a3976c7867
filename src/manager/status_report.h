// Turns the placement state and the heartbeats into what `ldfs status` shows.
#pragma once

#include "manager/cluster_view.h"
#include "manager/manager_options.h"
#include "manager/placement_store.h"

namespace ldfs {

// `store_status` is the result of the latest read of etcd.
ClusterStatus build_cluster_status(const PlacementState& state, const ClusterView& view,
                                   const ManagerOptions& options, const Status& store_status);

}  // namespace ldfs
