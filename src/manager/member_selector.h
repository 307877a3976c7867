#pragma once

#include <span>
#include <vector>

#include "manager/planning_context.h"

namespace ldfs {

// Returns the members of a writable epoch, in order of preference as the primary. The list is empty
// if too few failure domains have an eligible server. `loads` is indexed by ServerId.
std::vector<Member> select_members(const PlanningContext& context,
                                   std::span<const ServerLoad> loads);

}  // namespace ldfs
