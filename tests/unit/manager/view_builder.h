// Builds the inputs of the manager's pure functions.
#pragma once

#include "control/cluster_view.h"

namespace ldfs {

inline Member make_member(ServerId server) { return {server, 100 + server, 200 + server}; }

// Returns healthy, empty servers, each in its own failure domain.
inline ClusterView make_view(ServerId server_count) {
  ClusterView view;
  for (ServerId id = 0; id < server_count; ++id) {
    const std::string name = "server-" + std::to_string(id);
    view.push_back({.name = name,
                    .failure_domain = name,
                    .address = name,
                    .liveness = ServerState::kUp,
                    .has_answered = true,
                    .heartbeat = {.sender = make_member(id), .available_bytes = kGiB},
                    .boot_id_with_deletions = make_member(id).boot_id});
  }
  return view;
}

// Returns group 0 in writable epoch 1.
inline GroupEntry make_group(const std::vector<ServerId>& servers) {
  GroupEntry group{.revision = 1, .epoch = 1, .write_epoch = 1};
  for (const ServerId server : servers) group.members.push_back(make_member(server));
  group.write_members = group.members;
  return group;
}

inline GroupReport& set_report(ServerView& server, const GroupEntry& group, bool is_complete) {
  server.heartbeat.map_revision = group.revision;
  server.heartbeat.groups = {
      {.epoch = group.epoch, .is_complete = is_complete, .live_bytes = is_complete ? kMiB : 0}};
  return server.heartbeat.groups.front();
}

inline Member restart_server(ServerView& server) {
  server.liveness = ServerState::kUp;
  server.heartbeat.sender.boot_id += 1000;
  server.boot_id_with_deletions = server.heartbeat.sender.boot_id;
  return server.heartbeat.sender;
}

inline Member wipe_server(ServerView& server) {
  server.heartbeat.sender.disk_id += 1000;
  for (GroupReport& report : server.heartbeat.groups) report = {.epoch = report.epoch};
  return restart_server(server);
}

}  // namespace ldfs
