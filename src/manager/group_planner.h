// Decides the next step of one group towards its target. No safety rule depends on the choice of
// members; see epoch_rules.h.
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
};

struct EpochPlan {
  // The members of a writable epoch, in order of preference as the primary. Empty for a read-only
  // epoch, whose members follow from the answers to the seals.
  std::vector<Member> members;
  std::vector<Member> servers_to_seal;
  bool is_failover = false;
  // Holds even if the absent target returns during the change, since it then replaces the spare.
  bool defers_backfill = false;
  bool is_retry = false;  // Some server has failed a recent change of this group.
  // Ends the epoch at find_min_end_index().
  bool discards_tail = false;
  bool discards_data = false;
  // Starts no epoch, and only sets GroupEntry::awaits_copy if the sealed one is empty.
  bool only_marks_empty = false;
};

// Whether the group is as assigned, complete and healthy, so that neither plan_epoch() nor
// plan_entry_update() has anything to do. It is much faster than they are.
bool is_group_settled(const PlanningContext& context);
// Returns nothing if the current epoch is right, or if no other is possible yet. `loads` is indexed
// by ServerId and includes the changes in progress.
std::optional<EpochPlan> plan_epoch(const PlanningContext& context,
                                    std::span<const ServerLoad> loads);
// Returns the group's entry, in the same epoch, if its flags, holders or history should change.
std::optional<GroupEntry> plan_entry_update(const PlanningContext& context);

// Whether the `incomplete` members only stand in for servers that may return soon, or lack only
// what healthy holders keep.
bool should_defer_backfill(const PlanningContext& context, std::span<const Member> complete,
                           std::span<const Member> incomplete);
// Whether some of the group's data is on no disk that is expected to return.
bool is_data_lost(const GroupEntry& group, const ClusterView& view);

}  // namespace ldfs
