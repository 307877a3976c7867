#include "manager/role_mover.h"

#include <absl/algorithm/container.h>

#include <cmath>

#include "common/probe.h"

namespace ldfs {
namespace {

// Orders the servers that could take a role. Latencies are noisy, so each role that a server has
// taken already counts against it.
double compute_cost(Duration latency, int extra_role_count) {
  constexpr double kFactorPerRole = 1.4;
  return static_cast<double>(latency.count()) * std::pow(kFactorPerRole, extra_role_count);
}

}  // namespace

RoleMover::RoleMover(const PlacementState& state, const ClusterView& view,
                     std::span<const Duration> latencies, std::span<RoleAssignment> assignments)
    : state_(state), view_(view), assignments_(assignments) {
  for (const Duration latency : latencies) servers_.push_back({latency});
  for (const GroupEntry& group : state.map.get_groups()) {
    for (const Member& member : group.members) ++servers_[member.server].member_count;
    const RoleAssignment& assignment = assignments[group.id];
    if (assignment.primary) ++servers_[*assignment.primary].extra_primary_count;
    if (assignment.substitution) ++servers_[assignment.substitution->substitute].extra_member_count;
  }
}

int RoleMover::move_primaries(ServerId server, int max_count) {
  std::vector<std::pair<GroupId, ServerId>> candidates;
  for (const GroupEntry& group : state_.map.get_groups()) {
    if (!can_change(group, server) || group.members.front().server != server) continue;
    if (const auto primary = find_primary(group)) candidates.emplace_back(group.id, *primary);
  }
  int count = 0;
  for (; count < max_count && !candidates.empty(); ++count) {
    const auto best = std::ranges::min_element(
        candidates, {}, [&](const auto& pair) { return get_primary_cost(pair.second); });
    const auto [group, primary] = *best;
    candidates.erase(best);
    hit_probe<"manager.primary_moved">();
    const bool is_target = primary == state_.targets.groups[group].front();
    assignments_[group].primary = is_target ? std::nullopt : std::optional(primary);
    ++servers_[primary].extra_primary_count;
  }
  return count;
}

int RoleMover::move_memberships(ServerId server, int max_count) {
  std::vector<const GroupEntry*> groups;
  for (const GroupEntry& group : state_.map.get_groups()) {
    const RoleAssignment& assignment = assignments_[group.id];
    if (can_change(group, server) &&
        (!assignment.substitution || assignment.is_substitute(server)) &&
        (group.members.front().server != server || find_primary(group))) {
      groups.push_back(&group);
    }
  }
  // First the groups that lose no complete member, then those that take a primary along.
  std::ranges::sort(groups, {}, [&](const GroupEntry* group) {
    return std::tuple(view_[server].is_complete(*group), group->members.front().server != server,
                      group->id);
  });
  int count = 0;
  for (const GroupEntry* group : groups) {
    if (count >= max_count) break;
    const std::optional<ServerId> substitute = find_substitute(*group, server);
    if (!substitute) continue;
    hit_probe<"manager.membership_moved">();
    RoleAssignment& assignment = assignments_[group->id];
    const ServerId relieved_server =
        assignment.substitution ? assignment.substitution->relieved_server : server;
    assignment = {.defers_backfill = true};
    if (relieved_server != substitute) assignment.substitution = {relieved_server, *substitute};
    ++servers_[*substitute].extra_member_count;
    ++count;
  }
  return count;
}

int RoleMover::return_roles(ServerId server, int max_count) {
  int count = 0;
  const std::vector<GroupEntry>& groups = state_.map.get_groups();
  for (const GroupEntry& group : groups) {
    RoleAssignment& assignment = assignments_[group.id];
    if (count == max_count || !assignment.is_relieved(server)) continue;
    if (is_primary_pinned(view_, group)) continue;
    assignment.substitution.reset();
    ++count;
  }
  for (GroupId group = 0; group < assignments_.size() && count < max_count; ++group) {
    if (!assignments_[group].primary || state_.targets.groups[group].front() != server) continue;
    if (is_primary_pinned(view_, groups[group])) continue;
    assignments_[group].primary.reset();
    ++count;
  }
  return count;
}

bool RoleMover::can_change(const GroupEntry& group, ServerId server) const {
  const std::vector<ServerId>& target = state_.targets.groups[group.id];
  const RoleAssignment& assignment = assignments_[group.id];
  const auto is_as_assigned = [&](const Member& member) {
    return view_[member.server].is_healthy() && view_[member.server].is_running(member) &&
           (assignment.is_substitute(member.server) ||
            (absl::c_linear_search(target, member.server) &&
             !assignment.is_relieved(member.server)));
  };
  return contains_server(group.members, server) && group.members.size() == target.size() &&
         !is_primary_pinned(view_, group) && std::ranges::all_of(group.members, is_as_assigned) &&
         view_[group.members.front().server].is_complete(group) &&
         (!assignment.primary || assignment.primary == group.members.front().server);
}

std::optional<ServerId> RoleMover::find_substitute(const GroupEntry& group, ServerId server) const {
  const uint64_t group_bytes = estimate_group_bytes(group, view_);
  const auto get_cost = [&](ServerId id) {
    return compute_cost(servers_[id].latency, servers_[id].extra_member_count);
  };
  std::optional<ServerId> best;
  for (ServerId id = 0; id < view_.size(); ++id) {
    const ServerView& candidate = view_[id];
    const auto conflicts = [&](const Member& member) {
      return member.server != server &&
             (view_[member.server].failure_domain == candidate.failure_domain ||
              is_link_broken(view_, member.server, id));
    };
    if (candidate.is_healthy() && candidate.mode == ServerMode::kActive &&
        !candidate.heartbeat.is_full && candidate.heartbeat.available_bytes >= group_bytes &&
        is_less_loaded(id, server) && std::ranges::none_of(group.members, conflicts) &&
        (!best || get_cost(id) < get_cost(*best))) {
      best = id;
    }
  }
  return best;
}

std::optional<ServerId> RoleMover::find_primary(const GroupEntry& group) const {
  std::optional<ServerId> best;
  for (const Member& member : group.members) {
    if (view_[member.server].is_complete(group) &&
        is_less_loaded(member.server, group.members.front().server) &&
        (!best || get_primary_cost(member.server) < get_primary_cost(*best))) {
      best = member.server;
    }
  }
  return best;
}

bool RoleMover::is_less_loaded(ServerId candidate, ServerId server) const {
  return 3 * servers_[candidate].latency <= 2 * servers_[server].latency;
}

double RoleMover::get_primary_cost(ServerId candidate) const {
  return compute_cost(servers_[candidate].latency, servers_[candidate].extra_primary_count);
}

}  // namespace ldfs
