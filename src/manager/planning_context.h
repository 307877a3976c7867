// What the planner knows about one group, and the questions that its parts ask about a server.
#pragma once

#include <span>

#include "control/cluster_view.h"
#include "control/control_options.h"
#include "control/role_assignment.h"

namespace ldfs {

struct ServerLoad {
  int member_count = 0;  // With the groups of which it is only a target.
  int primary_count = 0;
};

struct PlanningContext {
  const ClusterView& view;
  const GroupEntry& group;
  std::span<const ServerId> target;
  uint32_t replicas = 0;
  // A server that was last healthy after this time is still in its grace period.
  TimePoint grace_period_start;
  // Servers that failed a recent change of this group, the latest last. They rank behind all
  // others that can work.
  std::span<const ServerId> avoided_servers;
  // An administrator asked to restart the group if its data is lost.
  bool accepts_data_loss = false;
  // Writable epochs keep failing, for example on full disks. A stopped group becomes read-only.
  bool is_backing_off = false;
  RoleAssignment assignment;
  uint64_t small_gap_bytes = ControlOptions().small_gap_bytes;
  // A writable group becomes read-only once its reads have waited this long for a backup.
  Duration max_stall_time = Duration::max();
  // The result of may_be_shutting_down(). A new epoch then keeps GroupEntry::awaits_copy and its
  // holders until its first request, so that the holders can replace the last servers.
  bool keeps_idle_epochs_empty = false;
  // The result of must_reclaim_extra_copies(). No spare then replaces a full target.
  bool reclaims_extra_copies = false;
};

// Whether at least a quarter of the servers, in at least `replicas` failure domains, have stopped,
// and the last of them recently.
bool may_be_shutting_down(const ClusterView& view, uint32_t replicas, TimePoint now);

// Whether `server` answers and knows every deleted inode, as a running member already does.
bool is_ready(const PlanningContext& context, ServerId server);
// Of two members with a broken link, one leaves: the incomplete one, or else the suspected one.
bool has_broken_link(const PlanningContext& context, ServerId server);
bool is_avoided(const PlanningContext& context, ServerId server);
bool is_trusted(const PlanningContext& context, ServerId server);
// Whether other servers should copy the data of `server`, which is absent. A drain does not wait
// for an evicted one: it may stay slow, and each brief return would start its grace period anew.
bool has_grace_period_ended(const PlanningContext& context, ServerId server);
// Whether `server` has stalled, and a holder can become complete without it. That takes a copy of
// what the holder has missed, which is usually faster than waiting for the server to be down.
bool can_merge_without(const PlanningContext& context, ServerId server);
// Whether a heartbeat that is due within moments could change the plan.
bool is_awaiting_heartbeat(const PlanningContext& context);

}  // namespace ldfs
