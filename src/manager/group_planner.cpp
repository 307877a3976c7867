#include "manager/group_planner.h"

#include <absl/algorithm/container.h>

#include <set>
#include <tuple>

#include "manager/epoch_rules.h"
#include "manager/space_policy.h"

namespace ldfs {
namespace {

constexpr Duration kMaxReadOnlyStallTime = 1s;

// The order in which servers become members. Every rank before kDraining is healthy.
enum class Rank : uint8_t {
  kCompleteTarget,
  kCompleteMember,
  kDrainingMember,
  kIncompleteTarget,
  kNewTarget,
  kIncompleteMember,
  kSpare,
  kDraining,
  kFullMember,
  kSuspectedMember,
  kSuspectedSpare,
  kStalledMember,
  kFullSpare,
  kStalledSpare,
  kIneligible,
};

// Whether `server` answers and knows every deleted inode, as a running member already does.
bool is_ready(const PlanningContext& context, ServerId server) {
  const ServerView& view = context.view[server];
  return view.is_answering() &&
         (view.boot_id_with_deletions == view.heartbeat.sender.boot_id ||
          absl::c_linear_search(context.group.members, view.heartbeat.sender));
}

// Of two members with a broken link, one leaves: the incomplete one, or else the suspected one.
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

// Whether `server` has stalled, and a holder can become complete without it. That takes a copy of
// what the holder has missed, which is usually faster than waiting for the server to be down.
bool can_merge_without(const PlanningContext& context, ServerId server) {
  const auto is_healthy_target = [&](ServerId holder) {
    return context.view[holder].is_healthy() && absl::c_linear_search(context.target, holder);
  };
  return context.view[server].is_stalled && !context.group.holders.empty() &&
         is_merge_faster_than_waiting(context.group, context.view, server,
                                      context.small_gap_bytes) &&
         std::ranges::any_of(list_copy_servers(context.group), is_healthy_target) &&
         count_copies(context.group, context.view, /*needs_proof=*/false) > 0;
}

// Whether the servers that answer have no complete copy, not even between them.
bool lacks_copy(const GroupEntry& group, const ClusterView& view) {
  return group.epoch != 0 &&
         std::ranges::none_of(list_copy_servers(group),
                              [&](ServerId server) { return view[server].is_complete(group); }) &&
         count_copies(group, view, /*needs_proof=*/false) == 0;
}

// Chooses the members of a writable epoch.
class MemberSelector {
 public:
  MemberSelector(const PlanningContext& context, std::span<const ServerLoad> loads)
      : context_(context),
        view_(context.view),
        loads_(loads),
        group_bytes_(estimate_group_bytes(context.group, context.view)),
        candidates_(list_copy_servers(context.group)) {
    candidates_.insert(candidates_.end(), context.target.begin(), context.target.end());
    if (const auto& substitution = context.assignment.substitution) {
      candidates_.push_back(substitution->substitute);
    }
    std::ranges::sort(candidates_, {},
                      [&](ServerId server) { return std::pair(get_rank(server), server); });
  }

  // Returns an empty list if too few failure domains have an eligible server.
  std::vector<Member> select_members() {
    add_complete_server();
    // The empty targets may only have unmounted disks, which must not get the only copy of the
    // tail.
    const bool keeps_members = lacks_copy(context_.group, view_);
    for (const ServerId server : candidates_) {
      if (keeps_members && is_member(server) && get_rank(server) != Rank::kIneligible &&
          has_new_domain(server)) {
        selected_.push_back(server);
      }
    }
    for (const ServerId server : candidates_) {
      if (!is_full() && get_rank(server) < Rank::kSpare && has_new_domain(server)) {
        selected_.push_back(server);
      }
    }
    while (!is_full()) {
      if (!add_spare()) return {};
    }
    if (!keeps_members) add_incoming_target();
    if (complete_server_ && selected_.size() == context_.replicas) add_spare_for_blocked_copy();
    std::ranges::sort(selected_, {}, [&](ServerId server) {
      return std::tuple(!is_complete(server), !is_trusted(context_, server),
                        ~estimate_copy_progress(server),
                        server != context_.assignment.primary.value_or(context_.target.front()),
                        !is_primary(server), loads_[server].primary_count, server);
    });
    std::vector<Member> members;
    members.reserve(selected_.size());
    for (const ServerId server : selected_) members.push_back(view_[server].heartbeat.sender);
    return members;
  }

 private:
  // The group serves only with a complete member, so even a suspected one or a holder will do.
  void add_complete_server() {
    for (const bool needs_member : {true, false}) {
      const auto found = std::ranges::find_if(candidates_, [&](ServerId server) {
        return is_member(server) == needs_member && view_[server].is_complete(context_.group) &&
               get_rank(server) != Rank::kIneligible && !can_merge_without(context_, server);
      });
      if (found == candidates_.end()) continue;
      selected_.push_back(*found);
      complete_server_ = *found;
      return;
    }
  }

  bool add_spare(Rank min_rank = {}, bool needs_backfill_space = false) {
    std::optional<std::tuple<Rank, ptrdiff_t, bool, double, uint64_t, ServerId>> best;
    const std::span<const ServerId> avoided = context_.avoided_servers;
    const std::set<std::string_view> suspected_domains = list_suspected_domains();
    for (ServerId server = 0; server < view_.size(); ++server) {
      const auto failure = std::ranges::find(avoided, server);
      const std::tuple key(get_rank(server),
                           failure == avoided.end() ? -1 : failure - avoided.begin(),
                           suspected_domains.contains(view_[server].failure_domain),
                           (loads_[server].member_count + 1) / view_[server].relative_capacity,
                           ~view_[server].heartbeat.available_bytes, server);
      const Rank rank = std::get<Rank>(key);
      if (rank < min_rank || rank == Rank::kIneligible || !has_new_domain(server)) continue;
      if (needs_backfill_space && lacks_backfill_space(server)) continue;
      if (!best || key < *best) best = key;
    }
    if (best) selected_.push_back(std::get<5>(*best));
    return best.has_value();
  }

  // A link usually breaks for all disks of a host, and may for all hosts of a failure domain.
  std::set<std::string_view> list_suspected_domains() const {
    std::set<std::string_view> domains;
    for (const ServerId server : context_.avoided_servers) {
      domains.insert(view_[server].failure_domain);
    }
    for (const ServerId server : candidates_) {
      if (view_[server].is_isolated || !reaches_selected(server)) {
        domains.insert(view_[server].failure_domain);
      }
    }
    return domains;
  }

  bool reaches_selected(ServerId server) const {
    return std::ranges::none_of(selected_, [&](ServerId other) {
      return view_[other].is_healthy() && is_link_broken(view_, server, other);
    });
  }

  // A move adds one target at a time, and drops a member only once that target is complete.
  void add_incoming_target() {
    const auto found = std::ranges::find_if(candidates_, [&](ServerId server) {
      const Rank rank = get_rank(server);
      return (rank == Rank::kIncompleteTarget || rank == Rank::kNewTarget) &&
             !absl::c_linear_search(selected_, server);
    });
    if (found != candidates_.end()) {
      selected_.push_back(*found);
    } else {
      add_incoming_spare();
    }
  }

  // A drain does not wait for a target that cannot join: behind a broken link, or absent for long.
  void add_incoming_spare() {
    const auto has_failed = [&](ServerId target) {
      return absl::c_linear_search(context_.avoided_servers, target) ||
             (!view_[target].is_healthy() &&
              view_[target].last_healthy_time <= context_.grace_period_start);
    };
    const auto draining = std::ranges::find(selected_, Rank::kDrainingMember,
                                            [&](ServerId server) { return get_rank(server); });
    if (draining == selected_.end() || std::ranges::none_of(context_.target, has_failed)) return;
    const ServerId draining_server = *draining;
    selected_.erase(draining);
    if (add_spare(Rank::kIncompleteMember) && get_rank(selected_.back()) > Rank::kSpare)
      selected_.pop_back();
    selected_.push_back(draining_server);
  }

  // A server stops a new copy before it is full. It stays a member, since it may only have to catch
  // up, which needs no reserve.
  void add_spare_for_blocked_copy() {
    const auto try_add_spare = [&] {
      if (!add_spare(Rank::kIncompleteMember, /*needs_backfill_space=*/true)) return false;
      if (get_rank(selected_.back()) <= Rank::kSpare) return true;
      selected_.pop_back();
      return false;
    };
    for (const ServerId server : std::vector(selected_)) {
      if (!lacks_backfill_space(server)) continue;
      std::erase(selected_, server);  // The spare may be in its failure domain.
      const bool has_spare = try_add_spare();
      selected_.push_back(server);
      if (has_spare) return;
    }
  }

  bool lacks_backfill_space(ServerId server) const {
    if (is_complete(server)) return false;
    const GroupReport* report = view_[server].find_report(context_.group);
    return (report != nullptr && report->is_backfill_out_of_space) ||
           compute_backfill_space(view_[server]) + get_held_bytes(server) < group_bytes_;
  }

  Rank get_rank(ServerId server) const {
    if (!is_ready(context_, server) || view_[server].heartbeat.is_stopping ||
        view_[server].is_isolated || !can_join_epoch(context_.group, view_, server)) {
      return Rank::kIneligible;
    }
    const bool is_target =
        absl::c_linear_search(context_.target, server) || context_.assignment.is_substitute(server);
    const bool is_stalled = !view_[server].is_healthy() || !reaches_selected(server);
    if (is_member(server))
      return is_stalled ? Rank::kStalledMember : get_member_rank(server, is_target);
    if (is_stalled) return Rank::kStalledSpare;
    if (is_replaced_for_space(server) || !has_space(server)) return Rank::kFullSpare;
    if (is_avoided(context_, server)) return Rank::kSuspectedSpare;
    if (is_target) return Rank::kNewTarget;
    return view_[server].mode == ServerMode::kActive ? Rank::kSpare : Rank::kDraining;
  }

  Rank get_member_rank(ServerId server, bool is_target) const {
    if (!is_trusted(context_, server)) return Rank::kSuspectedMember;
    if (is_replaced_for_space(server)) return Rank::kFullMember;
    if (!is_complete(server)) return is_target ? Rank::kIncompleteTarget : Rank::kIncompleteMember;
    if (is_target) return Rank::kCompleteTarget;
    return view_[server].mode == ServerMode::kActive ? Rank::kCompleteMember
                                                     : Rank::kDrainingMember;
  }

  // A spare for a full target would defer the backfill, and so a move that frees a full server.
  bool is_replaced_for_space(ServerId server) const {
    const auto is_target = [&](ServerId id) { return absl::c_linear_search(context_.target, id); };
    const auto awaits_move = [&](ServerId id) {
      return view_[id].heartbeat.is_full && !is_target(id);
    };
    const auto can_complete = [&](ServerId id) {
      const ServerView& target = view_[id];
      return target.is_healthy() &&
             (target.heartbeat.is_full ? target.is_complete(context_.group) : has_space(id));
    };
    return view_[server].heartbeat.is_full &&
           !(view_[server].keeps_copies_while_full && is_target(server) &&
             std::ranges::any_of(list_copy_servers(context_.group), awaits_move) &&
             std::ranges::all_of(context_.target, can_complete));
  }

  uint64_t get_held_bytes(ServerId server) const {
    const GroupReport* report = view_[server].find_report(context_.group);
    return report == nullptr ? 0 : report->live_bytes;
  }

  bool has_space(ServerId server) const {
    return view_[server].heartbeat.available_bytes + get_held_bytes(server) >= group_bytes_;
  }

  bool is_member(ServerId server) const {
    return std::ranges::any_of(context_.group.write_members, [&](const Member& member) {
      return member.server == server && view_[server].has_disk(member);
    });
  }

  // A holder's report leaves out what it missed of the current epoch, so it is the last resort.
  bool is_complete(ServerId server) const {
    return server == complete_server_ ||
           (is_member(server) && view_[server].is_complete(context_.group));
  }

  // The clients of an incomplete primary wait for its backfill, so the largest part is the best.
  uint64_t estimate_copy_progress(ServerId server) const {
    if (is_complete(server) || is_primary(server)) return UINT64_MAX;
    const GroupReport* report = view_[server].find_report(context_.group);
    return report == nullptr ? 0 : report->live_bytes;
  }

  bool is_primary(ServerId server) const {
    return !context_.group.members.empty() && context_.group.members.front().server == server;
  }

  bool is_full() const { return selected_.size() >= context_.replicas; }

  bool has_new_domain(ServerId server) const {
    return std::ranges::none_of(selected_, [&](ServerId other) {
      return view_[other].failure_domain == view_[server].failure_domain;
    });
  }

  const PlanningContext& context_;
  const ClusterView& view_;
  std::span<const ServerLoad> loads_;
  uint64_t group_bytes_;
  std::vector<ServerId> candidates_;  // Members, holders and targets, by rank.
  std::vector<ServerId> selected_;
  std::optional<ServerId> complete_server_;
};

// Whether a heartbeat that is due within moments could change the plan.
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

// Leaves out suspected and stopping servers, which may never answer, if the others suffice.
// Likewise an overloaded primary, whose tail would be the longest and the slowest to copy.
bool choose_servers_to_seal(const PlanningContext& context, EpochPlan& plan) {
  const auto& [view, group] = std::tie(context.view, context.group);
  std::vector<Member>& senders = plan.servers_to_seal;
  for (const bool needs_trusted : {true, false}) {
    for (const Member& member : group.write_members) {
      const ServerId primary = context.assignment.primary.value_or(member.server);
      const bool is_preferred =
          is_trusted(context, member.server) &&
          (member.server == primary || !contains_server(group.write_members, primary) ||
           !is_trusted(context, primary));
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

// Whether a deviation from the target is temporary, and all data has its copies meanwhile.
bool can_rely_on_holders(const PlanningContext& context) {
  const auto is_bypassed = [&](ServerId server) {
    return has_broken_link(context, server) ||
           absl::c_linear_search(context.avoided_servers, server) ||
           (context.view[server].keeps_copies_while_full &&
            !contains_server(context.group.members, server));
  };
  const auto must_drop_copy = [&](ServerId server) {
    return (context.view[server].heartbeat.is_full &&
            !context.view[server].keeps_copies_while_full) ||
           context.view[server].mode != ServerMode::kActive;
  };
  return (context.assignment.defers_backfill || std::ranges::any_of(context.target, is_bypassed)) &&
         std::ranges::none_of(list_copy_servers(context.group), must_drop_copy) &&
         count_copies(context.group, context.view, /*needs_proof=*/false) >= context.replicas;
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
    plan.members = MemberSelector(context, loads).select_members();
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
  const bool is_deferred = (group.is_backfill_deferred || can_rely_on_holders(context)) &&
                           can_members_defer(context, group.members);
  const size_t retained_count = std::min<size_t>(group.epoch_ends.size(), kRetainedEpochEndCount);
  const bool drops_history = (!group.holders.empty() || retained_count < group.epoch_ends.size()) &&
                             !are_holders_needed(group, context.view);
  GroupEntry updated = group;
  if (group.awaits_copy && group.is_writable()) {
    const ServerView& primary = context.view[group.members.front().server];
    updated.awaits_copy = !primary.is_running(group.members.front()) || !primary.is_complete(group);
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
    return is_absent(server) && view[server].last_healthy_time <= context.grace_period_start;
  };
  if (incomplete.empty() || std::ranges::none_of(complete, is_healthy)) return false;
  if ((complete.size() < context.replicas || context.assignment.defers_backfill) &&
      can_rely_on_holders(context)) {
    return true;
  }
  return std::ranges::none_of(incomplete, is_target) &&
         std::ranges::none_of(context.group.write_members, is_lost) &&
         std::ranges::any_of(context.target, is_absent) &&
         std::ranges::none_of(context.target, is_overdue);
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
