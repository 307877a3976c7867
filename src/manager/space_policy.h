// How the servers' capacities and free space affect placement.
#pragma once

#include "control/cluster_view.h"
#include "control/role_mover.h"
#include "manager/target_table.h"

namespace ldfs {

// Sets the weights of `servers`. They are equal, which gives the fastest checkpoint, except for
// servers that an equal share would soon fill. Those of `previous_servers` stay if they still fit.
void assign_weights(std::vector<TargetServer>& servers,
                    const std::vector<TargetServer>& previous_servers, const ClusterView& view);

// Updates ServerView::keeps_copies_while_full.
void mark_full_servers(ClusterView& view);

// Whether a group lacks a copy for want of space, although all of its targets are healthy. The
// copies that spares store for full targets then take the space that it needs.
bool must_reclaim_extra_copies(GroupPlacement placement, const ClusterView& view,
                               uint32_t replicas);

// Returns the free bytes for new copies, which do not use the last sixteenth of a disk.
uint64_t compute_backfill_space(const ServerView& server);

// Returns how much more file data fits with `replicas` copies in different failure domains.
uint64_t compute_writable_bytes(const ClusterView& view, uint32_t replicas);

}  // namespace ldfs
