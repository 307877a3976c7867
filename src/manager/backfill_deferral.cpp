#include "manager/backfill_deferral.h"

#include <absl/algorithm/container.h>

#include <algorithm>

namespace ldfs {

bool can_rely_on_holders(const PlanningContext& context, const std::vector<Member>& members) {
  const auto is_bypassed = [&](ServerId server) {
    return has_broken_link(context, server) ||
           absl::c_linear_search(context.avoided_servers, server) ||
           (context.view[server].keeps_copies_while_full && !contains_server(members, server));
  };
  const auto must_drop_copy = [&](ServerId server) {
    return (context.view[server].heartbeat.is_full &&
            !context.view[server].keeps_copies_while_full) ||
           context.view[server].mode != ServerMode::kActive;
  };
  return (context.assignment.defers_backfill || std::ranges::any_of(context.target, is_bypassed)) &&
         std::ranges::none_of(list_copy_servers(context.group), must_drop_copy) &&
         count_copies(context.group, context.view, /*needs_proof=*/false,
                      /*includes_evicted=*/context.assignment.defers_backfill) >= context.replicas;
}

bool can_members_defer(const PlanningContext& context, const std::vector<Member>& members) {
  std::vector<Member> complete;
  std::vector<Member> incomplete;
  for (const Member& member : members) {
    const bool is_complete = context.view[member.server].is_complete(context.group);
    (is_complete ? complete : incomplete).push_back(member);
  }
  return should_defer_backfill(context, complete, incomplete);
}

bool should_defer_backfill(const PlanningContext& context, std::span<const Member> complete,
                           std::span<const Member> incomplete) {
  const ClusterView& view = context.view;
  const auto is_healthy = [&](const Member& member) { return view[member.server].is_healthy(); };
  const auto is_target = [&](const Member& member) {
    return absl::c_linear_search(context.target, member.server);
  };
  const auto is_lost = [&](const Member& member) {
    return view[member.server].has_lost_disk(member);
  };
  const auto is_absent = [&](ServerId server) {
    return !view[server].is_healthy() || !is_ready(context, server);
  };
  const auto is_overdue = [&](ServerId server) {
    return is_absent(server) && has_grace_period_ended(context, server);
  };
  const auto may_return_soon = [&](const Member& member) {
    return view[member.server].may_return_soon;
  };
  const bool has_healthy_source = std::ranges::any_of(complete, is_healthy);
  if (incomplete.empty() ||
      (!has_healthy_source && std::ranges::none_of(complete, may_return_soon)))
    return false;
  std::vector<Member> members(complete.begin(), complete.end());
  members.insert(members.end(), incomplete.begin(), incomplete.end());
  if ((complete.size() < context.replicas || context.assignment.defers_backfill) &&
      can_rely_on_holders(context, members)) {
    return true;
  }
  if (!has_healthy_source || std::ranges::any_of(context.group.write_members, is_lost) ||
      std::ranges::any_of(context.target, is_overdue)) {
    return false;
  }
  // Under load, the loss of a substitute or of a holder has the same grace period as that of a
  // target.
  const auto is_in_grace_period = [&](ServerId server) {
    return is_absent(server) && !is_overdue(server) && view[server].mode == ServerMode::kActive;
  };
  if (context.assignment.defers_backfill &&
      std::ranges::any_of(list_copy_servers(context.group), is_in_grace_period)) {
    return true;
  }
  return std::ranges::none_of(incomplete, is_target) &&
         std::ranges::any_of(context.target, is_absent);
}

}  // namespace ldfs
