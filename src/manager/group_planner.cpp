#include "manager/group_planner.h"

#include <absl/algorithm/container.h>

#include <tuple>

#include "manager/epoch_rules.h"
#include "manager/member_selector.h"

namespace ldfs {
namespace {

constexpr Duration kMaxReadOnlyStallTime = 1s;

bool is_epoch_running(const GroupEntry& group, const ClusterView& view) {
  return std::ranges::all_of(group.members, [&](const Member& member) {
    const GroupReport* report = view[member.server].find_report(group);
    return view[member.server].is_running(member) && (report == nullptr || !report->is_sealed);
  });
}

bool needs_writable_epoch(const PlanningContext& context, const std::vector<Member>& members) {
  const auto& [view, group] = std::tie(context.view, context.group);
  if (!group.is_writable() || !is_epoch_running(group, view)) return true;
  // A stopping server with the only complete copy serves until it exits.
  const auto is_complete = [&](const Member& member) {
    return view[member.server].is_complete(group);
  };
  if (is_complete(group.members.front()) && std::ranges::none_of(members, is_complete) &&
      can_join_epoch(group, view, group.members.front().server) &&
      !can_merge_without(context, group.members.front().server)) {
    return false;
  }
  if (!std::ranges::is_permutation(members, group.members)) return true;
  // The other end of a broken link is no better primary, and would measure the stall anew.
  return members.front() != group.members.front() &&
         !is_link_broken(view, members.front().server, group.members.front().server);
}

// How long the primary's reads have waited for `member`.
Duration get_read_stall_time(const GroupEntry& group, const ClusterView& view,
                             const Member& member) {
  const std::vector<PeerReport>& peers = view[group.members.front().server].heartbeat.peers;
  const auto peer = std::ranges::find(peers, member.server, &PeerReport::server);
  return peer == peers.end() ? Duration() : peer->read_stall_time;
}

// The StallDetector excludes no link while there is no spare.
bool has_stalled_member(const GroupEntry& group, const ClusterView& view, Duration min_time) {
  return std::ranges::any_of(std::span(group.members).subspan(1), [&](const Member& backup) {
    return get_read_stall_time(group, view, backup) >= min_time;
  });
}

bool needs_read_only_epoch(const PlanningContext& context) {
  const GroupEntry& group = context.group;
  if (!group.is_writable() && is_epoch_running(group, context.view) &&
      (group.members.empty() || !has_stalled_member(group, context.view, kMaxReadOnlyStallTime))) {
    return false;
  }
  return std::ranges::any_of(group.write_members, [&](const Member& member) {
    const ServerView& server = context.view[member.server];
    return is_ready(context, member.server) && server.has_disk(member) &&
           server.is_complete(group) && !server.heartbeat.is_stopping;
  });
}

// Every member confirms each read, so a stalled link that nothing has bypassed blocks reads too.
// The group is then read-only until the probes of a writable epoch's members reach its primary.
bool must_suspend_writes(const PlanningContext& context) {
  const auto& [view, group] = std::tie(context.view, context.group);
  if (!group.is_writable() || !has_stalled_member(group, view, context.max_stall_time))
    return false;
  const ServerId primary = group.members.front().server;
  return is_epoch_running(group, view) && view[primary].is_healthy() &&
         view[primary].is_complete(group) && can_join_epoch(group, view, primary);
}

// Only the sealed members are candidates for the read-only epoch.
EpochPlan plan_write_suspension(const PlanningContext& context) {
  EpochPlan plan{.servers_to_seal = context.group.members};
  std::erase_if(plan.servers_to_seal, [&](const Member& member) {
    return !context.view[member.server].is_healthy() ||
           get_read_stall_time(context.group, context.view, member) >= context.max_stall_time;
  });
  return plan;
}

// A group stops at its first seal. One that also waited for a backup's would stay stopped for a
// further pass through that server's queue, although the primary has the longest log anyway.
bool can_seal_primary_alone(const PlanningContext& context, const EpochPlan& plan) {
  const auto& [view, group] = std::tie(context.view, context.group);
  if (plan.members.empty() || plan.discards_data || !context.avoided_servers.empty() ||
      !group.is_writable() || !is_epoch_running(group, view)) {
    return false;
  }
  const std::vector<Member> primary{group.members.front()};
  const ServerId id = primary.front().server;
  return is_trusted(context, id) && context.assignment.primary.value_or(id) == id &&
         can_fix_end_index(group, primary, view) && are_all_epochs_sealed(group, primary, view);
}

// Whether `server` is the next primary, and could not copy a tail from some other member.
bool is_cut_off_successor(const PlanningContext& context, const EpochPlan& plan, ServerId server) {
  return !plan.members.empty() && plan.members.front().server == server &&
         context.view[server].is_healthy() &&
         std::ranges::any_of(context.group.write_members, [&](const Member& other) {
           return is_link_broken(context.view, server, other.server);
         });
}

// Leaves out suspected and stopping servers, which may never answer, if the others suffice.
// Likewise an overloaded primary, whose tail would be the longest and the slowest to copy.
bool choose_servers_to_seal(const PlanningContext& context, EpochPlan& plan) {
  const auto& [view, group] = std::tie(context.view, context.group);
  std::vector<Member>& senders = plan.servers_to_seal;
  if (can_seal_primary_alone(context, plan)) {
    senders = {group.members.front()};
    return true;
  }
  for (const bool needs_trusted : {true, false}) {
    for (const Member& member : group.write_members) {
      const ServerId primary = context.assignment.primary.value_or(member.server);
      const bool is_preferred =
          (is_trusted(context, member.server) &&
           (member.server == primary || !contains_server(group.write_members, primary) ||
            !is_trusted(context, primary))) ||
          is_cut_off_successor(context, plan, member.server);
      if (is_ready(context, member.server) && is_preferred == needs_trusted) {
        senders.push_back(view[member.server].heartbeat.sender);
      }
    }
    std::vector<SealAnswer> expected_answers;
    expected_answers.reserve(senders.size());
    for (const Member& sender : senders) {
      expected_answers.push_back({sender, {.is_complete = view[sender.server].is_complete(group)}});
    }
    const bool has_successor =
        plan.members.empty() ? !list_read_only_candidates(group, expected_answers, view).empty()
                             : plan.discards_data || can_fix_end_index(group, senders, view);
    const bool may_omit_seals = plan.members.empty() && !needs_trusted;
    if (has_successor && (may_omit_seals || are_all_epochs_sealed(group, senders, view)))
      return true;
  }
  return false;
}

// A member that has failed and has no replacement may lack the space for the tail, whose undecided
// records would then block the reads of a read-only epoch. The primary has acknowledged none of
// them.
void plan_tail_discard(const PlanningContext& context, EpochPlan& plan) {
  const auto has_failed = [&](const Member& member) {
    return absl::c_linear_search(context.avoided_servers, member.server);
  };
  if (context.group.write_members.empty() || std::ranges::none_of(plan.members, has_failed)) return;
  const Member& primary = context.view[context.group.write_members.front().server].heartbeat.sender;
  if (!absl::c_linear_search(plan.members, primary)) return;
  plan.discards_tail = true;
  if (!absl::c_linear_search(plan.servers_to_seal, primary))
    plan.servers_to_seal.push_back(primary);
}

// A stopped epoch without a successor may lose its last member too. Only that process can prove
// that the holders have all data. A member that is merely silent may still serve, so it causes no
// seal.
std::optional<EpochPlan> plan_empty_epoch_mark(const GroupEntry& group, const ClusterView& view) {
  const auto has_exited = [&](const Member& member) {
    return view[member.server].refuses_connections;
  };
  if (!group.is_writable() || group.awaits_copy || group.holders.empty() ||
      std::ranges::none_of(group.members, has_exited)) {
    return std::nullopt;
  }
  EpochPlan plan{.is_failover = true, .only_marks_empty = true};
  for (const Member& member : group.members) {
    const GroupReport* report = view[member.server].find_report(group);
    if (view[member.server].is_running(member) && report != nullptr && !report->is_sealed) {
      plan.servers_to_seal.push_back(member);
    }
  }
  if (plan.servers_to_seal.empty()) return std::nullopt;
  return plan;
}

// A group stays lost while the servers that lost its disks are merely unknown to this manager.
bool are_all_disks_lost(const GroupEntry& group, const ClusterView& view) {
  return group.epoch != 0 && !may_rebuild_from_holders(group, view) &&
         std::ranges::all_of(group.write_members, [&](const Member& member) {
           const ServerView& server = view[member.server];
           return server.has_lost_disk(member) || (group.is_lost && !server.has_answered);
         });
}

bool are_holders_needed(const GroupEntry& group, const ClusterView& view) {
  return !group.is_writable() || std::ranges::any_of(group.members, [&](const Member& member) {
    const GroupReport* report = view[member.server].find_report(group);
    return !view[member.server].is_running(member) || report == nullptr ||
           report->epoch != group.epoch || !view[member.server].has_full_copy(group);
  });
}

bool should_stay_empty(const PlanningContext& context) {
  const auto& [view, group] = std::tie(context.view, context.group);
  if (!context.keeps_idle_epochs_empty || !group.awaits_copy || !group.is_writable()) return false;
  const GroupReport* report = view[group.members.front().server].find_report(group);
  const auto is_draining = [&](ServerId id) { return view[id].mode == ServerMode::kDraining; };
  return (report == nullptr || !report->has_request) &&
         std::ranges::none_of(group.holders, is_draining);
}

}  // namespace

bool is_group_settled(const PlanningContext& context) {
  const GroupEntry& group = context.group;
  const auto is_settled = [&](const Member& member) {
    const ServerView& server = context.view[member.server];
    const auto shares_domain = [&](const Member& other) {
      return other != member && context.view[other.server].failure_domain == server.failure_domain;
    };
    const GroupReport* report = server.find_report(group);
    return absl::c_linear_search(context.target, member.server) && server.is_running(member) &&
           is_trusted(context, member.server) && !server.heartbeat.is_full && report != nullptr &&
           report->is_complete && !report->is_sealed &&
           std::ranges::none_of(group.members, shares_domain);
  };
  return group.is_writable() && !group.is_lost && !group.is_backfill_deferred &&
         !group.awaits_copy && group.holders.empty() &&
         group.epoch_ends.size() <= kRetainedEpochEndCount &&
         group.members.size() == context.replicas && context.target.size() == context.replicas &&
         group.members[0].server == context.assignment.primary.value_or(context.target[0]) &&
         std::ranges::all_of(group.members, is_settled) && !must_suspend_writes(context);
}

std::optional<EpochPlan> plan_epoch(const PlanningContext& context,
                                    std::span<const ServerLoad> loads) {
  if (is_awaiting_heartbeat(context)) return std::nullopt;
  if (must_suspend_writes(context)) return plan_write_suspension(context);
  EpochPlan plan{.is_retry = !context.avoided_servers.empty()};
  if (!context.is_backing_off) {
    plan.members = select_members(context, loads);
  } else if (is_epoch_running(context.group, context.view)) {
    return std::nullopt;
  }
  if (!plan.members.empty()) {
    plan.discards_data = context.accepts_data_loss && is_data_lost(context.group, context.view);
    if (!plan.discards_data && !needs_writable_epoch(context, plan.members)) return std::nullopt;
    if (!choose_servers_to_seal(context, plan)) plan = {.is_retry = plan.is_retry};
  }
  if (plan.members.empty() &&
      !(needs_read_only_epoch(context) && choose_servers_to_seal(context, plan))) {
    return plan_empty_epoch_mark(context.group, context.view);
  }
  plan_tail_discard(context, plan);
  plan.defers_backfill = can_members_defer(context, plan.members);
  plan.is_failover = std::ranges::any_of(context.group.members, [&](const Member& member) {
    const ServerView& server = context.view[member.server];
    return !server.is_running(member) || server.is_stalled;
  });
  return plan;
}

std::optional<GroupEntry> plan_entry_update(const PlanningContext& context) {
  const GroupEntry& group = context.group;
  if (is_awaiting_heartbeat(context)) return std::nullopt;
  const bool is_lost = are_all_disks_lost(group, context.view);
  const bool is_deferred = (group.is_backfill_deferred || context.assignment.defers_backfill ||
                            can_rely_on_holders(context, group.members)) &&
                           can_members_defer(context, group.members);
  const size_t retained_count = std::min<size_t>(group.epoch_ends.size(), kRetainedEpochEndCount);
  const bool stays_empty = should_stay_empty(context);
  const bool drops_history = !stays_empty &&
                             (!group.holders.empty() || retained_count < group.epoch_ends.size()) &&
                             !are_holders_needed(group, context.view);
  GroupEntry updated = group;
  if (group.awaits_copy && group.is_writable()) {
    const ServerView& primary = context.view[group.members.front().server];
    updated.awaits_copy =
        stays_empty || !primary.is_running(group.members.front()) || !primary.is_complete(group);
  }
  updated.is_lost = is_lost;
  updated.is_backfill_deferred = is_deferred;
  if (drops_history) {
    updated.holders.clear();
    const auto retained = std::span(group.epoch_ends).last(retained_count);
    updated.epoch_ends.assign(retained.begin(), retained.end());
  }
  if (updated == group) return std::nullopt;
  return updated;
}

bool is_data_lost(const GroupEntry& group, const ClusterView& view) {
  if (are_all_disks_lost(group, view)) return true;
  const auto is_gone = [&](ServerId server) {
    return server < view.size() && view[server].mode == ServerMode::kRemoved &&
           !view[server].is_answering();
  };
  return group.is_writable() && std::ranges::all_of(group.members, [&](const Member& member) {
           const GroupReport* report = view[member.server].find_report(group);
           return view[member.server].is_running(member) && report != nullptr &&
                  !report->is_complete && report->is_backfill_blocked &&
                  std::ranges::all_of(report->failed_sources, is_gone);
         });
}

}  // namespace ldfs
