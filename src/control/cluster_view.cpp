#include "control/cluster_view.h"

#include <absl/algorithm/container.h>

#include <map>

namespace ldfs {

ServerState ServerView::get_state() const {
  if (!is_answering()) return liveness;
  if (heartbeat.is_stopping) return ServerState::kStopping;
  if (is_map_overdue || is_stalled) return ServerState::kStalled;
  return is_slow ? ServerState::kSlow : ServerState::kUp;
}

bool ServerView::is_healthy() const {
  return get_state() == ServerState::kUp || get_state() == ServerState::kSlow;
}

bool ServerView::is_running(const Member& member) const {
  return is_answering() && heartbeat.sender == member;
}

bool ServerView::has_disk(const Member& member) const {
  return is_answering() && heartbeat.sender.disk_id == member.disk_id;
}

bool ServerView::has_lost_disk(const Member& member) const {
  return (has_answered && heartbeat.sender.disk_id != member.disk_id) ||
         (mode == ServerMode::kRemoved && liveness == ServerState::kDown);
}

const GroupReport* ServerView::find_report(const GroupEntry& group) const {
  const auto report = std::ranges::lower_bound(heartbeat.groups, group.id, {}, &GroupReport::group);
  const bool is_found = report != heartbeat.groups.end() && report->group == group.id;
  return is_answering() && is_found && report->epoch >= group.epoch ? &*report : nullptr;
}

bool ServerView::is_complete(const GroupEntry& group) const {
  const GroupReport* report = find_report(group);
  return report != nullptr && report->is_complete;
}

bool ServerView::has_full_copy(const GroupEntry& group) const {
  const GroupReport* report = find_report(group);
  return report != nullptr && report->is_complete && !report->is_unsynced && !report->has_damage;
}

Duration ServerView::get_disk_stall_time(ServerId id) const {
  const auto disk = std::ranges::find(heartbeat.peers, id, &PeerReport::server);
  return disk == heartbeat.peers.end() ? Duration() : disk->stall_time;
}

bool ServerView::has_recent_conflict() const {
  return std::ranges::any_of(heartbeat.groups, &GroupReport::has_recent_conflict);
}

uint64_t ServerView::get_live_bytes() const {
  uint64_t bytes = 0;
  for (const GroupReport& report : heartbeat.groups) bytes += report.live_bytes;
  return bytes;
}

uint64_t ServerView::get_cell_bytes() const {
  uint64_t bytes = 0;
  for (const CellGroupReport& report : heartbeat.cells.groups) bytes += report.live_bytes;
  return bytes;
}

size_t get_minority_size(const ClusterView& view) {
  return std::max<size_t>(1, std::ranges::count_if(view, &ServerView::is_answering) / 4);
}

bool has_waiting_clients(const ClusterView& view) {
  return std::ranges::any_of(view, [](const ServerView& server) {
    return server.is_healthy() && server.heartbeat.waiting_client_count != 0;
  });
}

std::vector<ServerId> list_servers(const std::vector<Member>& members) {
  std::vector<ServerId> servers(members.size());
  std::ranges::transform(members, servers.begin(), &Member::server);
  return servers;
}

bool contains_server(const std::vector<Member>& members, ServerId server) {
  return std::ranges::find(members, server, &Member::server) != members.end();
}

bool is_link_broken(const ClusterView& view, ServerId first, ServerId second) {
  return absl::c_linear_search(view[first].unreachable_partners, second) ||
         absl::c_linear_search(view[second].unreachable_partners, first);
}

size_t count_copies(const GroupEntry& group, const ClusterView& view, bool needs_proof,
                    bool includes_evicted) {
  VersionSet required;
  required.insert({{group.first_epoch, 0}, {group.write_epoch, 0}});
  std::map<std::string_view, VersionSet> coverage_by_domain;
  for (const ServerId id : list_copy_servers(group)) {
    const ServerView& server = view[id];
    const GroupReport* report = server.find_report(group);
    // Only the members have the records of the current epoch.
    if (needs_proof && contains_server(group.members, id) &&
        (report == nullptr || report->has_damage ||
         !report->missing_versions.subtract(required).empty())) {
      return 0;
    }
    if (!server.is_healthy() && !(includes_evicted && server.may_return_soon)) continue;
    if (report != nullptr && !report->has_damage && (!needs_proof || !report->is_unsynced)) {
      coverage_by_domain[server.failure_domain].insert_all(
          required.subtract(report->missing_versions));
    } else if (report == nullptr && !needs_proof &&
               server.heartbeat.map_revision < group.revision) {
      coverage_by_domain[server.failure_domain] = required;
    }
  }
  // Element N has the versions with more than N copies.
  std::vector<VersionSet> levels(coverage_by_domain.size());
  for (const auto& [domain, coverage] : coverage_by_domain) {
    for (size_t index = levels.size() - 1; index > 0; --index) {
      levels[index].insert_all(levels[index - 1].intersect(coverage));
    }
    levels.front().insert_all(coverage);
  }
  return std::ranges::count(levels, required);
}

bool has_copy_without(const GroupEntry& group, const ClusterView& view, ServerId excluded_server) {
  VersionSet earlier_versions;
  earlier_versions.insert({{group.first_epoch, 0}, {group.write_epoch, 0}});
  VersionSet uncovered = earlier_versions;
  bool has_current_epoch = false;
  for (const ServerId id : list_copy_servers(group)) {
    const GroupReport* report = view[id].find_report(group);
    if (view[id].mode == ServerMode::kRemoved) continue;  // Its disk may be discarded at any time.
    if (id == excluded_server || report == nullptr || report->has_damage || report->is_unsynced) {
      continue;
    }
    uncovered = uncovered.intersect(report->missing_versions);
    // Only the members have the records of the last writable epoch.
    const auto member = std::ranges::find(group.write_members, id, &Member::server);
    has_current_epoch |= member != group.write_members.end() && view[id].has_disk(*member) &&
                         report->missing_versions.subtract(earlier_versions).empty();
  }
  return has_current_epoch && uncovered.empty();
}

bool lacks_little(const GroupEntry& group, const ClusterView& view, ServerId server,
                  uint64_t small_gap_bytes) {
  const GroupReport* report = view[server].find_report(group);
  return report != nullptr &&
         report->live_bytes + small_gap_bytes >= estimate_group_bytes(group, view);
}

bool is_merge_faster_than_waiting(const GroupEntry& group, const ClusterView& view, ServerId server,
                                  uint64_t small_gap_bytes) {
  const bool is_evicted = !view[server].eviction_reason.empty() && !view[server].is_isolated;
  return (view[server].silent_round_count == 0 && !is_evicted) || view[server].has_lasting_stall ||
         std::ranges::any_of(list_copy_servers(group), [&](ServerId other) {
           return other != server && lacks_little(group, view, other, small_gap_bytes);
         });
}

uint64_t estimate_group_bytes(const GroupEntry& group, const ClusterView& view) {
  uint64_t bytes = 0;
  for (const ServerId server : list_copy_servers(group)) {
    if (const GroupReport* report = view[server].find_report(group)) {
      bytes = std::max(bytes, report->live_bytes);
    }
  }
  return bytes;
}

}  // namespace ldfs
