// Decides the next step of one group towards its target. No safety rule depends on the choice of
// members; see epoch_rules.h.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "manager/backfill_deferral.h"
#include "manager/planning_context.h"

namespace ldfs {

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

// Whether some of the group's data is on no disk that is expected to return.
bool is_data_lost(const GroupEntry& group, const ClusterView& view);

}  // namespace ldfs
