// Decides whether the incomplete members of a group wait with their backfill.
#pragma once

#include <span>
#include <vector>

#include "manager/planning_context.h"

namespace ldfs {

// Whether the `incomplete` members only stand in for servers that may return soon, or lack only
// what healthy holders keep.
bool should_defer_backfill(const PlanningContext& context, std::span<const Member> complete,
                           std::span<const Member> incomplete);
// Whether the deviation of `members` from the target is temporary, and all data has its copies
// meanwhile. They are those of the current epoch, or of the next one.
bool can_rely_on_holders(const PlanningContext& context, const std::vector<Member>& members);
// As should_defer_backfill(), for `members` as their last reports describe them.
bool can_members_defer(const PlanningContext& context, const std::vector<Member>& members);

}  // namespace ldfs
