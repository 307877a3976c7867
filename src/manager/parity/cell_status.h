#pragma once

#include "control/cluster_view.h"
#include "manager/placement_store.h"

namespace ldfs {

// Adds the cells to the servers of `status`, and, if `state` is current, to its health and
// problems.
void add_cell_status(const PlacementState& state, const ClusterView& view, Duration grace_period,
                     ClusterStatus& status);
// Fails with EBUSY if the other servers cannot take the cells of `server`.
Status check_cell_drain(const PlacementState& state, const ClusterView& view, ServerId server);
// Fails with EBUSY if `server` runs and has cells, or if a code set would be lost without it.
Status check_cell_removal(const PlacementState& state, const ClusterView& view, ServerId server);

}  // namespace ldfs
