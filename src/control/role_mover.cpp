#include "control/role_mover.h"

#include <absl/algorithm/container.h>

#include <cmath>
#include <queue>

#include "common/probe.h"

namespace ldfs {
namespace {

// A server sheds roles once it has the first multiple of its share, and until it has the second.
constexpr double kTriggerFactor = 1.15;
constexpr double kSettledFactor = 1.05;
// Added to each server's load. A role too many on a slow server holds up all writers, and a role
// too few costs almost nothing, so this leaves the slow servers the largest reserve.
constexpr double kLoadMargin = 3;
// A substitution fixes a group on its primary, which may slow down next. So it needs an overload
// that is higher by this fraction if all the roles of that primary are fixed already, and by a
// proportional part of it otherwise.
constexpr double kMaxSubstitutionMargin = 0.3;
// Copying starts for a server with this multiple of its share, and with a backlog that lowers its
// capacity to this fraction, which is about 0.9 s.
constexpr double kCopyTriggerFactor = 1.4;
constexpr double kCopyBacklogFactor = 0.85;
// Bounds the size of the map updates, and the time for which a sealed group waits for the leader.
constexpr size_t kMaxPendingMoveCount = 512;
// The limit on what a server stores for others, as a fraction of its available space.
constexpr double kMaxBorrowedSpace = 0.25;

double compute_primary_cost(size_t member_count) {
  return kForwardingCost * static_cast<double>(member_count - 1);
}

std::vector<ServerId> list_assigned_members(const GroupEntry& group,
                                            std::span<const ServerId> target,
                                            const RoleAssignment& assignment) {
  std::vector<ServerId> members = list_servers(group.members);
  if (members.size() != target.size() || !assignment.is_pending) return members;
  members.assign(target.begin(), target.end());
  if (const auto& substitution = assignment.substitution) {
    std::ranges::replace(members, substitution->relieved_server, substitution->substitute);
  }
  const auto primary = std::ranges::find(members, assignment.primary);
  if (primary != members.end()) std::iter_swap(members.begin(), primary);
  return members;
}

}  // namespace

std::optional<RoleAssignment::Substitution> find_substitution(std::span<const ServerId> target,
                                                              std::span<const ServerId> members) {
  const auto find_missing = [](std::span<const ServerId> servers,
                               std::span<const ServerId> others) {
    return std::ranges::find_if(servers,
                                [&](ServerId id) { return !absl::c_linear_search(others, id); });
  };
  const auto relieved = find_missing(target, members);
  if (relieved == target.end()) return std::nullopt;
  return {{*relieved, *find_missing(members, target)}};
}

std::vector<BorrowedSpace> compute_borrowed_space(GroupPlacement placement,
                                                  const ClusterView& view) {
  std::vector<uint64_t> missing_bytes(view.size());
  for (const GroupEntry& group : placement.groups) {
    if (group.holders.empty()) continue;
    const uint64_t group_bytes = estimate_group_bytes(group, view);
    for (const ServerId target : placement.targets[group.id]) {
      if (const GroupReport* report = view[target].find_report(group))
        missing_bytes[target] += subtract_saturating(group_bytes, report->live_bytes);
    }
  }
  std::vector<BorrowedSpace> spaces(view.size());
  for (ServerId server = 0; server < view.size(); ++server) {
    const HeartbeatReply& heartbeat = view[server].heartbeat;
    uint64_t borrowed_bytes = 0;
    for (const GroupReport& report : heartbeat.groups) {
      if (report.group < placement.targets.size() &&
          !absl::c_linear_search(placement.targets[report.group], server)) {
        borrowed_bytes += report.live_bytes;
      }
    }
    const uint64_t net_bytes = subtract_saturating(borrowed_bytes, missing_bytes[server]);
    // Servers that store data for each other need room for about half of it while they copy.
    spaces[server] = {
        .limit_fraction =
            static_cast<double>(net_bytes + 1) /
            ((kMaxBorrowedSpace * static_cast<double>(heartbeat.available_bytes)) + 1),
        .urgent_bytes = subtract_saturating(std::max(net_bytes, borrowed_bytes / 2),
                                            heartbeat.available_bytes)};
  }
  return spaces;
}

RoleMover::RoleMover(GroupPlacement placement, const ClusterView& view,
                     std::span<const CapacityEstimate> estimates,
                     std::span<RoleAssignment> assignments)
    : placement_(placement),
      view_(view),
      estimates_(estimates),
      assignments_(assignments),
      servers_(view.size()),
      members_(placement.groups.size()) {
  for (const GroupEntry& group : placement.groups) add_group(group);
  const std::vector<BorrowedSpace> spaces = compute_borrowed_space(placement, view);
  for (ServerId id = 0; id < view.size(); ++id) {
    servers_[id].load += kLoadMargin;
    servers_[id].borrowed_fraction = spaces[id].limit_fraction;
    // Below the limit, so that a new substitution lasts for a while.
    servers_[id].can_substitute = view[id].is_healthy() && view[id].mode == ServerMode::kActive &&
                                  !view[id].heartbeat.is_full && estimates[id].proven_rate > 0 &&
                                  spaces[id].limit_fraction * kTriggerFactor < 1;
  }
}

// A group is movable if it is as assigned and on healthy servers, at most one of them no target. A
// target that is catching up stays.
void RoleMover::add_group(const GroupEntry& group) {
  const std::vector<ServerId>& target = placement_.targets[group.id];
  const RoleAssignment& assignment = assignments_[group.id];
  std::vector<ServerId> members = list_assigned_members(group, target, assignment);
  if (members.empty()) return;
  add_load(members, 1);
  const auto is_complete = [&](ServerId id) { return view_[id].is_complete(group); };
  if (std::ranges::none_of(std::span(members).subspan(1), is_complete)) {
    ++servers_[members.front()].fixed_group_count;
    servers_[members.front()].copying_group_count += static_cast<int>(!assignment.defers_backfill);
  }
  const auto is_target = [&](ServerId id) { return absl::c_linear_search(target, id); };
  const auto is_steady = [&](const Member& member) {
    const ServerView& server = view_[member.server];
    return server.is_healthy() && server.is_running(member) &&
           (group.is_backfill_deferred || server.is_complete(group));
  };
  if (assignment.is_pending || members.size() != target.size() ||
      !std::ranges::all_of(group.members, is_steady) ||
      std::ranges::count_if(members, is_target) + 1 < std::ssize(members) ||
      !is_target(members.front()) || !is_complete(members.front())) {
    return;
  }
  for (const ServerId member : members) servers_[member].movable_groups.push_back(group.id);
  members_[group.id] = std::move(members);
}

void RoleMover::add_load(std::span<const ServerId> members, int sign) {
  for (const ServerId member : members) servers_[member].load += sign;
  for (const ServerId backup : members.subspan(1)) servers_[backup].backup_count += sign;
  servers_[members.front()].load += sign * compute_primary_cost(members.size());
}

double RoleMover::get_load_ratio(ServerId server, double extra_load) const {
  return (servers_[server].load + extra_load) /
         std::max(estimates_[server].optimistic_rate * estimates_[server].backlog_factor, 1.0);
}

double RoleMover::compute_mean_ratio(double max_total_rate) const {
  double total_load = 0;
  double total_rate = 1;
  for (ServerId server = 0; server < view_.size(); ++server) {
    if (!view_[server].is_healthy()) continue;
    total_load += servers_[server].load;
    total_rate += estimates_[server].optimistic_rate;
  }
  return total_load / std::min(total_rate, max_total_rate + 1);
}

bool RoleMover::has_overloaded_server(std::span<const LoadSample> samples) const {
  double total_rate = 0;
  double total_load = 0;
  double max_ratio = 0;
  for (ServerId server = 0; server < view_.size(); ++server) {
    if (estimates_[server].is_saturated) return true;
    total_rate += samples[server].rate;
    total_load += servers_[server].load;
    if (estimates_[server].was_saturated) max_ratio = std::max(max_ratio, get_load_ratio(server));
  }
  return max_ratio * total_rate > total_load * kTriggerFactor;
}

size_t RoleMover::count_pending_moves() const {
  return std::ranges::count_if(assignments_, &RoleAssignment::is_pending);
}

// The highest ratio limits the whole cluster, so it goes first.
std::vector<ServerId> RoleMover::move_roles(double cluster_rate) {
  mean_ratio_ = compute_mean_ratio(cluster_rate);
  std::priority_queue<std::pair<double, ServerId>> queue;
  for (ServerId server = 0; server < view_.size(); ++server) {
    const double ratio = get_load_ratio(server);
    if (estimates_[server].was_saturated && !view_[server].is_failing &&
        ratio > mean_ratio_ * kTriggerFactor) {
      queue.emplace(ratio, server);
    }
  }
  const double share = mean_ratio_ * kSettledFactor;
  const size_t pending_count = count_pending_moves();
  std::vector<ServerId> sources;
  while (!queue.empty() && pending_count + sources.size() < kMaxPendingMoveCount) {
    const ServerId server = queue.top().second;
    queue.pop();
    const double ratio = get_load_ratio(server);
    if (ratio <= share) continue;
    // A primary moves without any copying.
    if (move_primary(server, share) || move_membership(server, share) ||
        move_primary(server, ratio)) {
      sources.push_back(server);
      queue.emplace(get_load_ratio(server), server);
    }
  }
  return sources;
}

uint64_t RoleMover::start_catching_up(uint64_t max_bytes) {
  uint64_t bytes = 0;
  for (ServerId server = 0; server < view_.size(); ++server) {
    if (estimates_[server].backlog_factor < kCopyBacklogFactor &&
        count_pending_moves() < kMaxPendingMoveCount) {
      bytes += release_fixed_groups(server, max_bytes - bytes);
    }
  }
  return bytes;
}

// The others wait for `server`, so they have time to copy. Its groups keep working meanwhile. With
// three replicas, a group that has a substitute still has two complete members.
uint64_t RoleMover::release_fixed_groups(ServerId server, uint64_t max_bytes) {
  std::vector<std::tuple<uint64_t, GroupId, ServerId>> gaps;
  for (const GroupId id : servers_[server].movable_groups) {
    const GroupEntry& group = placement_.groups[id];
    const std::vector<ServerId>& targets = placement_.targets[id];
    if (members_[id].size() != 2 || members_[id].front() != server || !group.is_backfill_deferred ||
        assignments_[id].is_pending || !assignments_[id].defers_backfill) {
      continue;
    }
    const ServerId target = targets[targets.front() == server ? 1 : 0];
    const GroupReport* report = view_[target].find_report(group);
    if (report == nullptr || !view_[target].is_healthy() || estimates_[target].is_saturated ||
        is_link_broken(view_, server, target)) {
      continue;
    }
    gaps.emplace_back(subtract_saturating(estimate_group_bytes(group, view_), report->live_bytes),
                      id, target);
  }
  std::ranges::sort(gaps);
  const double primary_load = 1 + compute_primary_cost(2);
  uint64_t bytes = 0;
  for (const auto [gap_bytes, group, target] : gaps) {
    int& copying_count = servers_[server].copying_group_count;
    const double ratio = get_load_ratio(server, -primary_load * copying_count);
    if (ratio < mean_ratio_ * kCopyTriggerFactor || bytes + gap_bytes > max_bytes) break;
    if (get_load_ratio(target, primary_load) * kTriggerFactor > ratio) continue;
    hit_probe<"manager.fixed_group_released">();
    set_members(group, {server, target});
    assignments_[group].defers_backfill = assignments_[group].has_moved_membership = false;
    ++copying_count;
    bytes += gap_bytes;
  }
  return bytes;
}

// Each server stays a backup somewhere, since only its primaries measure it.
bool RoleMover::move_primary(ServerId server, double max_ratio) {
  std::optional<std::pair<GroupId, size_t>> best;
  for (const GroupId group : servers_[server].movable_groups) {
    const std::vector<ServerId>& members = members_[group];
    if (members.front() != server) continue;
    for (size_t index = 1; index < members.size(); ++index) {
      const ServerId backup = members[index];
      const double ratio = get_load_ratio(backup, compute_primary_cost(members.size()));
      if (ratio < max_ratio && servers_[backup].backup_count > 2 &&
          contains_server(placement_.groups[group].members, backup) &&
          absl::c_linear_search(placement_.targets[group], backup) &&
          view_[backup].is_complete(placement_.groups[group])) {
        best = {group, index};
        max_ratio = ratio;
      }
    }
  }
  if (!best) return false;
  hit_probe<"manager.primary_moved">();
  std::vector<ServerId> members = members_[best->first];
  std::swap(members.front(), members[best->second]);
  set_members(best->first, std::move(members));
  return true;
}

bool RoleMover::move_membership(ServerId server, double max_ratio) {
  if (servers_[server].backup_count <= 1) return false;
  std::vector<GroupId> groups = servers_[server].movable_groups;
  std::erase_if(groups, [&](GroupId group) {
    const std::vector<ServerId>& members = members_[group];
    return !absl::c_linear_search(std::span(members).subspan(1), server) ||
           std::ranges::any_of(members, [&](ServerId other) {
             return other != server && !absl::c_linear_search(placement_.targets[group], other);
           });
  });
  const auto is_complete = [&](GroupId group) {
    return view_[server].is_complete(placement_.groups[group]);
  };
  // First the groups that lose no complete member, then those that change anyway.
  std::ranges::sort(groups, {}, [&](GroupId group) {
    return std::tuple(is_complete(group), !assignments_[group].is_pending,
                      servers_[members_[group].front()].fixed_group_count, group);
  });
  const double margin_per_group = kMaxSubstitutionMargin * static_cast<double>(view_.size()) /
                                  static_cast<double>(placement_.groups.size());
  for (const GroupId group : groups) {
    int& fixed_group_count = servers_[members_[group].front()].fixed_group_count;
    if (is_complete(group) &&
        get_load_ratio(server) < max_ratio * (1 + (margin_per_group * fixed_group_count))) {
      break;
    }
    const std::optional<ServerId> substitute = find_substitute(group, server, max_ratio);
    if (!substitute) continue;
    hit_probe<"manager.membership_moved">();
    replace_member(group, server, *substitute);
    fixed_group_count += static_cast<int>(is_complete(group));
    assignments_[group].defers_backfill = true;
    assignments_[group].has_moved_membership = true;
    return true;
  }
  return false;
}

bool RoleMover::replace_substitute(GroupId group, ServerId server) {
  if (!absl::c_linear_search(members_[group], server)) return false;
  const std::optional<ServerId> substitute = find_substitute(group, server, HUGE_VAL);
  if (!substitute || absl::c_linear_search(placement_.targets[group], *substitute)) return false;
  replace_member(group, server, *substitute);
  return true;
}

std::optional<ServerId> RoleMover::find_substitute(GroupId group, ServerId server,
                                                   double max_ratio) const {
  const uint64_t group_bytes = estimate_group_bytes(placement_.groups[group], view_);
  std::optional<ServerId> best;
  double min_cost = HUGE_VAL;
  for (ServerId id = 0; id < view_.size(); ++id) {
    const double ratio = get_load_ratio(id, 1);
    const auto conflicts = [&](ServerId member) {
      return member != server && (view_[member].failure_domain == view_[id].failure_domain ||
                                  is_link_broken(view_, member, id));
    };
    // The fastest servers would otherwise reach their limit long before the others.
    const double cost = ratio * (1 + servers_[id].borrowed_fraction);
    if (ratio < max_ratio && cost < min_cost && servers_[id].can_substitute &&
        view_[id].heartbeat.available_bytes >= group_bytes &&
        std::ranges::none_of(members_[group], conflicts)) {
      best = id;
      min_cost = cost;
    }
  }
  return best;
}

void RoleMover::replace_member(GroupId group, ServerId server, ServerId substitute) {
  std::vector<ServerId> members = members_[group];
  std::ranges::replace(members, server, substitute);
  set_members(group, std::move(members));
}

void RoleMover::set_members(GroupId group, std::vector<ServerId> members) {
  add_load(members_[group], -1);
  add_load(members, 1);
  RoleAssignment& assignment = assignments_[group];
  assignment.is_pending = true;
  assignment.primary = members.front();
  assignment.substitution = find_substitution(placement_.targets[group], members);
  members_[group] = std::move(members);
}

}  // namespace ldfs
