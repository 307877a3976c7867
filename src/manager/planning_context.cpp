#include "manager/planning_context.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <set>
#include <tuple>

namespace ldfs {

bool may_be_shutting_down(const ClusterView& view, uint32_t replicas, TimePoint now) {
  // Writes to the empty epochs need a manager, so a lasting failure must not keep them empty.
  constexpr Duration kMaxTimeBetweenStops = 5min;
  bool has_recent_stop = false;
  size_t server_count = 0;
  size_t stopped_count = 0;
  std::set<std::string_view> stopped_domains;
  for (const ServerView& server : view) {
    if (server.mode == ServerMode::kRemoved) continue;
    ++server_count;
    if (server.is_answering() && !server.heartbeat.is_stopping) continue;
    ++stopped_count;
    has_recent_stop |= server.last_healthy_time > now - kMaxTimeBetweenStops;
    stopped_domains.insert(server.failure_domain);
  }
  return has_recent_stop && stopped_domains.size() >= replicas && 4 * stopped_count >= server_count;
}

bool is_ready(const PlanningContext& context, ServerId server) {
  const ServerView& view = context.view[server];
  return view.is_answering() &&
         (view.boot_id_with_deletions == view.heartbeat.sender.boot_id ||
          absl::c_linear_search(context.group.members, view.heartbeat.sender));
}

bool has_broken_link(const PlanningContext& context, ServerId server) {
  const auto& [view, group] = std::tie(context.view, context.group);
  return std::ranges::any_of(group.members, [&](const Member& other) {
    if (!is_link_broken(view, server, other.server) || !view[other.server].is_healthy())
      return false;
    if (!contains_server(group.members, server) || !view[server].is_complete(group)) return true;
    return view[other.server].is_complete(group) &&
           absl::c_linear_search(view[server].unreachable_partners, other.server);
  });
}

bool is_avoided(const PlanningContext& context, ServerId server) {
  return context.assignment.is_relieved(server) ||
         absl::c_linear_search(context.avoided_servers, server);
}

bool is_trusted(const PlanningContext& context, ServerId server) {
  return context.view[server].is_healthy() && !is_avoided(context, server) &&
         !has_broken_link(context, server);
}

bool has_grace_period_ended(const PlanningContext& context, ServerId server) {
  const ServerView& view = context.view[server];
  const auto is_draining = [&](ServerId id) {
    return context.view[id].mode == ServerMode::kDraining;
  };
  return view.last_healthy_time <= context.grace_period_start ||
         (view.is_answering() && view.is_stalled &&
          std::ranges::any_of(list_copy_servers(context.group), is_draining));
}

bool can_merge_without(const PlanningContext& context, ServerId server) {
  const auto is_healthy_target = [&](ServerId holder) {
    return context.view[holder].is_healthy() && absl::c_linear_search(context.target, holder);
  };
  const auto& [view, group] = std::tie(context.view, context.group);
  if (!view[server].is_stalled || group.holders.empty() ||
      !is_merge_faster_than_waiting(group, view, server, context.small_gap_bytes)) {
    return false;
  }
  if (std::ranges::any_of(list_copy_servers(group), is_healthy_target) &&
      count_copies(group, view, /*needs_proof=*/false) > 0) {
    return true;
  }
  // An evicted holder has usually recovered long before its backoff ends.
  const auto is_usable = [&](ServerId id) {
    return id == server || view[id].is_healthy() || view[id].may_return_soon;
  };
  return view[server].has_lasting_stall && std::ranges::all_of(group.holders, is_usable) &&
         std::ranges::any_of(
             group.members,
             [&](const Member& member) { return view[member.server].is_healthy(); }) &&
         has_copy_without(group, view, server);
}

bool is_awaiting_heartbeat(const PlanningContext& context) {
  const auto is_unknown = [&](const Member& member) {
    return context.view[member.server].liveness == ServerState::kUnknown;
  };
  const auto lacks_report = [&](const Member& member) {
    const ServerView& server = context.view[member.server];
    return server.is_healthy() && server.heartbeat.map_revision < context.group.revision &&
           server.find_report(context.group) == nullptr;
  };
  return std::ranges::any_of(context.group.members, is_unknown) ||
         std::ranges::any_of(context.group.write_members, lacks_report);
}

}  // namespace ldfs
