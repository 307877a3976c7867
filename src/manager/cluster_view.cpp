#include "manager/cluster_view.h"

namespace ldfs {

ServerState ServerView::get_state() const {
  if (!is_answering()) return liveness;
  if (heartbeat.is_stopping) return ServerState::kStopping;
  return is_map_overdue ? ServerState::kStalled : eviction.value_or(ServerState::kUp);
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

uint64_t ServerView::get_live_bytes() const {
  uint64_t bytes = 0;
  for (const GroupReport& report : heartbeat.groups) bytes += report.live_bytes;
  return bytes;
}

bool contains_server(const std::vector<Member>& members, ServerId server) {
  return std::ranges::find(members, server, &Member::server) != members.end();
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
