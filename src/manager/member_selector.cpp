#include "manager/member_selector.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <optional>
#include <set>
#include <string_view>
#include <tuple>

#include "manager/epoch_rules.h"
#include "manager/space_policy.h"

namespace ldfs {
namespace {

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

// Whether the servers that answer have no complete copy, not even between them.
bool lacks_copy(const GroupEntry& group, const ClusterView& view) {
  return group.epoch != 0 &&
         std::ranges::none_of(list_copy_servers(group),
                              [&](ServerId server) { return view[server].is_complete(group); }) &&
         count_copies(group, view, /*needs_proof=*/false) == 0;
}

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
    if (selected_.empty()) add_largest_partial_copy();
    for (const ServerId server : candidates_) {
      if (!is_full() && get_rank(server) < Rank::kSpare && has_new_domain(server)) {
        selected_.push_back(server);
      }
    }
    while (!is_full()) {
      if (!add_spare()) return {};
    }
    if (!keeps_members) add_incoming_target();
    if (complete_server_) unblock_copy();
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

  // The clients wait for the merge, so it starts from the largest part, even on a former
  // substitute.
  void add_largest_partial_copy() {
    std::vector<ServerId> servers = candidates_;
    std::erase_if(servers, [&](ServerId server) { return get_rank(server) > Rank::kSpare; });
    const auto largest = std::ranges::max_element(
        servers, {}, [&](ServerId server) { return estimate_copy_progress(server); });
    if (largest != servers.end() && get_rank(*largest) >= Rank::kIncompleteMember &&
        get_held_bytes(*largest) > 0) {
      selected_.push_back(*largest);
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
                           view_[server].silent_round_count != 0 ||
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

  // A drain does not wait for a target that cannot join: behind a broken link, evicted, or long
  // absent.
  void add_incoming_spare() {
    const auto has_failed = [&](ServerId target) {
      return absl::c_linear_search(context_.avoided_servers, target) ||
             (!view_[target].is_healthy() && has_grace_period_ended(context_, target));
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

  // A group has one extra member at most, so an incoming target without space yields to the spare.
  void unblock_copy() {
    std::optional<ServerId> incoming_target;
    if (selected_.size() > context_.replicas) {
      if (!lacks_backfill_space(selected_.back())) return;
      incoming_target = selected_.back();
      selected_.pop_back();
    }
    add_spare_for_blocked_copy();
    if (incoming_target && selected_.size() == context_.replicas)
      selected_.push_back(*incoming_target);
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
           !(context_.reclaims_extra_copies && is_target(server)) &&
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

}  // namespace

std::vector<Member> select_members(const PlanningContext& context,
                                   std::span<const ServerLoad> loads) {
  return MemberSelector(context, loads).select_members();
}

}  // namespace ldfs
