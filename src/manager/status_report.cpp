#include "manager/status_report.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <set>

#include "manager/epoch_rules.h"
#include "manager/group_planner.h"
#include "manager/parity/cell_status.h"
#include "manager/space_policy.h"

namespace ldfs {
namespace {

constexpr const char* kSpaceRemedy = "delete files (`ldfs rm`) or add servers";
// Longer than a failover.
constexpr Duration kMinReportedStallTime = 3s;

class StatusBuilder {
 public:
  StatusBuilder(const PlacementState& state, const ClusterView& view, const ManagerOptions& options)
      : state_(state), view_(view), options_(options), waiting_group_counts_(view.size()) {}

  ClusterStatus build_status(const Status& store_status) && {
    status_.manager_name = options_.name;
    status_.map_revision = state_.map.get_revision();
    status_.feature_level = state_.map.get_feature_level();
    status_.replicas = state_.get_replicas(options_.replicas);
    status_.writable_bytes = compute_writable_bytes(view_, status_.replicas);
    for (const ServerRecord& server : state_.servers) add_server(server);
    for (const GroupEntry& group : state_.map.get_groups()) add_group(group);
    describe_store(store_status);
    if (store_status.ok() && state_.is_current()) describe_groups();
    // Until then, no server can register.
    if (state_.is_current()) {
      for (const ServerRecord& server : state_.servers) describe_server(server.entry.id);
      describe_stalled_calls();
      describe_stalled_link();
      describe_excluded_links();
    }

    const GroupCounts& counts = status_.groups;
    if (store_status.ok() && state_.is_current() && started_group_count_ != 0 &&
        counts.read_only + counts.unavailable + counts.lost == 0) {
      status_.health = counts.degraded + full_group_count_ == 0 ? Health::kOk : Health::kDegraded;
    }
    add_cell_status(state_, view_, options_.cell_grace_period, status_);
    return std::move(status_);
  }

 private:
  void add_server(const ServerRecord& record) {
    const ServerView& view = view_[record.entry.id];
    const HeartbeatReply& heartbeat = view.heartbeat;
    status_.servers.push_back({.name = record.entry.name,
                               .address = record.entry.address,
                               .failure_domain = record.entry.failure_domain,
                               .mode = record.mode,
                               .state = view.get_state(),
                               .capacity_bytes = heartbeat.capacity_bytes,
                               .used_bytes = heartbeat.used_bytes,
                               .available_bytes = heartbeat.available_bytes,
                               .live_bytes = view.get_live_bytes() + view.get_cell_bytes(),
                               .version = heartbeat.release.version});
    if (!view.is_answering()) return;
    live_domains_.insert(view.failure_domain);
    status_.used_bytes += heartbeat.used_bytes;
    if (record.mode != ServerMode::kActive) return;
    active_domains_.insert(view.failure_domain);
    status_.capacity_bytes += heartbeat.capacity_bytes;
    status_.available_bytes += heartbeat.available_bytes;
  }

  void add_group(const GroupEntry& group) {
    const uint64_t group_bytes = estimate_group_bytes(group, view_);
    bool has_damage = false;
    bool has_blocked_backfill = false;
    bool has_full_member = false;
    for (const Member& member : group.members) {
      ++status_.servers[member.server].member_count;
      has_full_member |= view_[member.server].heartbeat.is_full;
      const GroupReport* report = view_[member.server].find_report(group);
      if (report == nullptr) continue;
      has_damage |= report->has_damage;
      has_blocked_backfill |= report->is_backfill_blocked;
      if (!report->is_complete)
        status_.backfill_remaining_bytes += group_bytes - report->live_bytes;
    }
    if (has_blocked_backfill) ++blocked_group_count_;
    if (has_blocked_backfill || has_unreadable_data(group)) {
      for (const ServerId server : list_copy_servers(group)) ++immovable_group_counts_[server];
    }
    if (has_damage) ++damaged_group_count_;
    if (has_full_member) ++full_group_count_;
    if (!group.members.empty()) ++status_.servers[group.members.front().server].primary_count;
    for (const ServerId holder : group.holders) ++status_.servers[holder].holder_count;
    classify_group(group);
  }

  void classify_group(const GroupEntry& group) {
    GroupCounts& counts = status_.groups;
    ++counts.total;
    if (group.id >= started_group_count_) {  // No file uses it yet.
      ++counts.moving;
      return;
    }
    if (is_data_lost(group, view_)) {
      ++counts.lost;
      for (const Member& member : group.write_members) {
        const ServerView& server = view_[member.server];
        if (server.has_lost_disk(member)) lost_disk_names_.insert(server.name);
      }
    } else if (!can_serve_reads(group)) {
      ++counts.unavailable;
      for (const ServerId server : list_copy_servers(group)) ++waiting_group_counts_[server];
    } else if (has_unreadable_data(group)) {
      ++counts.unavailable;
      ++unreadable_group_count_;
    } else if (!group.is_writable() || live_domains_.size() < status_.replicas) {
      ++counts.read_only;
      read_only_group_ = &group;
      for (const Member& primary : group.unsealed_primaries)
        ++waiting_group_counts_[primary.server];
    } else if (!has_all_copies(group)) {
      ++counts.degraded;
    } else if (!is_on_target(group)) {
      ++counts.moving;
    }
  }

  // Also true for a group that is about to fail over.
  bool can_serve_reads(const GroupEntry& group) const {
    std::vector<Member> senders;
    bool may_be_complete = false;
    for (const Member& member : group.write_members) {
      const ServerView& server = view_[member.server];
      if (!server.has_disk(member)) continue;
      senders.push_back(server.heartbeat.sender);
      if (server.find_report(group) != nullptr && !server.is_complete(group)) continue;
      if (server.is_running(member) && can_join_epoch(group, view_, member.server)) return true;
      may_be_complete = true;
    }
    const Member& primary = group.members.front();
    return may_be_complete && is_epoch_sealed(group, senders, view_) &&
           (view_[primary.server].is_running(primary) || can_fix_end_index(group, senders, view_));
  }

  bool has_unreadable_data(const GroupEntry& group) const {
    return std::ranges::any_of(group.members, [&](const Member& member) {
      const ServerView& server = view_[member.server];
      const GroupReport* report = server.find_report(group);
      return server.is_answering() && report != nullptr && report->has_unrepairable_damage;
    });
  }

  bool has_all_copies(const GroupEntry& group) const {
    std::set<std::string_view> domains;
    for (const Member& member : group.members) {
      const ServerView& server = view_[member.server];
      if (!server.is_running(member) || server.heartbeat.is_stopping) return false;
      if (server.has_full_copy(group)) domains.insert(server.failure_domain);
    }
    return domains.size() >= status_.replicas ||
           count_copies(group, view_, /*needs_proof=*/true) >= status_.replicas;
  }

  bool is_on_target(const GroupEntry& group) const {
    const std::vector<ServerId>& target = state_.targets.groups[group.id];
    return group.members.front().server == target.front() &&
           std::ranges::is_permutation(list_copy_servers(group), target);
  }

  void add_problem(std::string description, std::string remedy) {
    status_.problems.push_back({std::move(description), std::move(remedy)});
  }

  void describe_store(const Status& store_status) {
    if (state_.is_rolled_back) {
      add_problem(get_message(make_rollback_error()),
                  "stop the manager, put its current data directory back, and start it again");
    } else if (!store_status.ok()) {
      add_problem(fmt::format("etcd does not answer, so only open files work and no group can "
                              "fail over: {}",
                              get_message(store_status)),
                  "start the managers that are down with " + format_start_commands("manager-N"));
    }
  }

  // A server that is down beside one that answers at its address is a failed disk of that process.
  std::string describe_restart(ServerId id) const {
    const ServerEntry& entry = state_.servers[id].entry;
    const bool is_process_running =
        std::ranges::any_of(state_.servers, [&](const ServerRecord& other) {
          return other.entry.address == entry.address && view_[other.entry.id].is_answering();
        });
    return fmt::format("{}start it with {}",
                       is_process_running ? "repair its disk, stop the process, and " : "",
                       format_start_commands(entry.name.substr(0, entry.name.find('.'))));
  }

  void describe_groups() {
    const GroupCounts& counts = status_.groups;
    if (state_.targets.groups.empty() && state_.servers.size() < options_.initial_server_count) {
      add_problem(fmt::format("only {} of the first {} servers have registered",
                              state_.servers.size(), options_.initial_server_count),
                  "start the other servers with " + format_start_commands("server-N"));
    } else if (live_domains_.size() < status_.replicas) {
      add_problem(fmt::format("writes need servers in {} failure domains, and {} have one",
                              status_.replicas, live_domains_.size()),
                  "add a server in another failure domain, or start one with " +
                      format_start_commands("server-N"));
    } else if (read_only_group_ != nullptr && active_domains_.size() >= status_.replicas) {
      add_problem(fmt::format("{} groups are read-only, because no server can join them; group {} "
                              "was on {}, and is only on {}",
                              counts.read_only, read_only_group_->id,
                              format_names(read_only_group_->write_members),
                              format_names(read_only_group_->members)),
                  "check those servers' disks and the network between them, or add a server in "
                  "another failure domain");
    }
    if (counts.lost != 0) {
      add_problem(
          fmt::format("{} groups have data that is on no known disk{}{}", counts.lost,
                      lost_disk_names_.empty() ? "" : ", but on the previous disks of ",
                      fmt::join(lost_disk_names_, ", ")),
          "start a server on its previous disk, which may be a directory below a mount point, and "
          "keep that until the health is `ok`; or give the data up with "
          "`ldfs server accept-data-loss`");
    }
    if (unreadable_group_count_ != 0) {
      add_problem(
          fmt::format("{} groups have damaged data with no valid copy on a reachable server",
                      unreadable_group_count_),
          "start the servers that are down, or else overwrite or delete the files whose reads fail "
          "with EIO");
    }
    if (counts.unavailable != unreadable_group_count_) {
      add_problem(fmt::format("{} groups have no copy that is complete and known to be current",
                              counts.unavailable - unreadable_group_count_),
                  "start the servers that are down; backfill then completes the copies");
    }
    if (counts.degraded != 0) {
      add_problem(fmt::format("{} groups have fewer than {} complete copies", counts.degraded,
                              status_.replicas),
                  fmt::format("none needed: backfill starts when the absent server returns, or "
                              "after {} s",
                              options_.backfill_grace_period / 1s));
    }
    if (blocked_group_count_ != 0) {
      add_problem(fmt::format("the backfill of {} groups is blocked", blocked_group_count_),
                  fmt::format("start the servers that are down, or {}; the servers log the reason",
                              kSpaceRemedy));
    }
    if (full_group_count_ != 0) {
      add_problem(fmt::format("{} groups have a full server, so writes may fail with ENOSPC",
                              full_group_count_),
                  kSpaceRemedy);
    }
    if (damaged_group_count_ != 0) {
      add_problem(fmt::format("{} groups have a damaged copy", damaged_group_count_),
                  "run `ldfs scrub`");
    }
  }

  std::string format_names(const std::vector<Member>& members) const {
    std::vector<std::string_view> names;
    names.reserve(members.size());
    for (const Member& member : members) names.push_back(view_[member.server].name);
    return fmt::format("{}", fmt::join(names, ", "));
  }

  void describe_stalled_calls() {
    const std::vector<GroupEntry>& groups = state_.map.get_groups();
    GroupStall longest;
    for (const ServerView& server : view_) {
      const GroupStall& stall = server.heartbeat.longest_stall;
      if (server.is_answering() && stall.group < groups.size() &&
          stall.wait_time > longest.wait_time) {
        longest = stall;
      }
    }
    if (longest.wait_time < kMinReportedStallTime) return;
    add_problem(fmt::format("a call has waited {} s for group {} on {}", longest.wait_time / 1s,
                            longest.group, format_names(groups[longest.group].members)),
                "solve the other problems, or check those servers' logs, disks and networks");
  }

  // Also covers calls whose timeouts are too short to be reported.
  void describe_stalled_link() {
    const ServerView* waiting_server = nullptr;
    PeerReport longest{.stall_time = kMinReportedStallTime};
    for (const ServerView& server : view_) {
      for (const PeerReport& peer : server.heartbeat.peers) {
        if (server.is_answering() && peer.server < view_.size() &&
            peer.stall_time >= longest.stall_time) {
          waiting_server = &server;
          longest = peer;
        }
      }
    }
    if (waiting_server == nullptr) return;
    const ServerView& peer = view_[longest.server];
    add_problem(fmt::format("server {} has waited {} s for {}", waiting_server->name,
                            longest.stall_time / 1s,
                            &peer == waiting_server ? "its disk" : "server " + peer.name),
                "check their disks and the network between them, or add a server in another "
                "failure domain");
  }

  static std::string describe_eviction(const ServerView& server) {
    if (server.is_isolated) return ": other servers do not reach it, or only with small packets";
    if (server.eviction_reason.empty()) return {};
    return fmt::format(
        ": {}{}", server.eviction_reason,
        server.probe_state == ProbeState::kDue ? ", and it has passed no probe since" : "");
  }

  void describe_excluded_links() {
    for (const ServerView& server : view_) {
      if (!server.is_healthy() || server.unreachable_partners.empty()) continue;
      std::vector<std::string_view> names;
      names.reserve(server.unreachable_partners.size());
      for (const ServerId id : server.unreachable_partners) names.push_back(view_[id].name);
      add_problem(fmt::format("server {} shares no group with {}, because their link has stalled",
                              server.name, fmt::join(names, ", ")),
                  "check the network between them; the link is tried again by itself");
    }
  }

  void describe_server(ServerId id) {
    const ServerStatus& server = status_.servers[id];
    const std::string& name = server.name;
    if (server.mode == ServerMode::kRemoved) return;
    if (server.mode == ServerMode::kDraining && immovable_group_counts_.contains(id)) {
      add_problem(fmt::format("the drain of server {} waits for {} groups with a blocked backfill "
                              "or damaged data",
                              name, immovable_group_counts_[id]),
                  fmt::format("solve the other problems, or run `ldfs server resume {}`", name));
    }
    if (status_.groups.read_only != 0 && active_domains_.size() < status_.replicas &&
        view_[id].is_answering() && !active_domains_.contains(server.failure_domain)) {
      add_problem(
          fmt::format("writes wait, and server {} takes no group, because it is draining", name),
          fmt::format("start the servers that are down, or run `ldfs server resume {}`", name));
    }
    if (server.state == ServerState::kDown) {
      const uint32_t count = waiting_group_counts_[id];
      add_problem(fmt::format("server {} at {} is down{}", name, server.address,
                              count == 0 ? "" : fmt::format(", and {} groups wait for it", count)),
                  fmt::format("{}; if its disk is gone for good, run "
                              "`ldfs server remove {}`",
                              describe_restart(id), name));
    } else if (server.state == ServerState::kSlow || server.state == ServerState::kStalled) {
      add_problem(fmt::format("server {} is {}, and other servers stand in for it{}", name,
                              get_name(server.state), describe_eviction(view_[id])),
                  fmt::format("check its disk, CPU and network; it gets its groups back by itself "
                              "unless you run `ldfs server drain {}`",
                              name));
    } else if (view_[id].is_answering() && server.available_bytes < server.capacity_bytes / 10) {
      add_problem(
          fmt::format(
              "server {} has less than 10% of its space left; at 6% it stops taking further copies",
              name),
          kSpaceRemedy);
    }
  }

  const PlacementState& state_;
  const ClusterView& view_;
  const ManagerOptions& options_;
  uint32_t started_group_count_ = state_.get_started_group_count();
  ClusterStatus status_;
  std::set<std::string_view> live_domains_;
  std::set<std::string_view> active_domains_;   // With a live server that is active.
  std::set<std::string_view> lost_disk_names_;  // Of the last members of the lost groups.
  std::vector<uint32_t> waiting_group_counts_;  // Indexed by ServerId.
  std::map<ServerId, uint32_t> immovable_group_counts_;
  const GroupEntry* read_only_group_ = nullptr;
  uint32_t damaged_group_count_ = 0;
  uint32_t unreadable_group_count_ = 0;
  uint32_t full_group_count_ = 0;
  uint32_t blocked_group_count_ = 0;
};

}  // namespace

ClusterStatus build_cluster_status(const PlacementState& state, const ClusterView& view,
                                   const ManagerOptions& options, const Status& store_status) {
  return StatusBuilder(state, view, options).build_status(store_status);
}

void add_silent_servers(const PlacementState& state, ClusterView view,
                        const ManagerOptions& options, TimePoint start_time,
                        ClusterStatus& status) {
  for (ServerId id = 0; id < status.servers.size(); ++id) {
    ServerStatus& server = status.servers[id];
    if (server.state == ServerState::kDown || server.mode == ServerMode::kRemoved ||
        view[id].heartbeat_time >= start_time) {
      continue;
    }
    if (server.state == ServerState::kUp) server.state = ServerState::kUnknown;
    status.health = std::max(status.health, Health::kDegraded);
    status.problems.push_back(
        {fmt::format("server {} at {} does not answer", server.name, server.address),
         "check its host and network; it is down once the managers' failure_timeout has passed"});
    view[id].liveness = ServerState::kDown;
  }
  const ClusterStatus effective_status = build_cluster_status(state, view, options, OkStatus());
  status.health = std::max(status.health, effective_status.health);
  status.groups = effective_status.groups;
}

std::string format_start_commands(std::string_view name) {
  return fmt::format("`systemctl start ldfs-{}` (`ldfs cluster start DIR {}` in a local cluster)",
                     absl::StrReplaceAll(std::string(name), {{"-", "@"}}), name);
}

}  // namespace ldfs
