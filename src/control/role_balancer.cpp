#include "control/role_balancer.h"

#include <absl/algorithm/container.h>

#include <functional>
#include <map>

#include "common/log.h"
#include "common/probe.h"

namespace ldfs {
namespace {

// Of the bytes that clients have written in a busy period, to release groups from slow servers.
constexpr double kMaxCopiedFraction = 0.02;

// Whether some server has a copy of `group` that it will delete once the targets are complete.
bool has_extra_copy(GroupPlacement placement, const GroupEntry& group) {
  return !group.holders.empty() || std::ranges::any_of(group.members, [&](const Member& member) {
    return !absl::c_linear_search(placement.targets[group.id], member.server);
  });
}

}  // namespace

void RoleBalancer::adopt_placement(GroupPlacement placement, TimePoint now) {
  now_ = now;
  assignments_.resize(placement.groups.size());
  // If the whole cluster has restarted after a checkpoint, a restore is about to start.
  if (std::ranges::any_of(placement.groups, std::bind_front(has_extra_copy, placement))) {
    start_busy_period(placement, now);
    busy_period_end_ = now + options_.short_deferral;
  }
  if (!update_busy_period(placement, now)) return;
  for (const GroupEntry& group : placement.groups) {
    const std::vector<ServerId>& target = placement.targets[group.id];
    if (group.members.size() != target.size()) continue;
    assignments_[group.id].primary = group.members.front().server;
    if (!group.is_backfill_deferred) continue;
    assignments_[group.id].substitution = find_substitution(target, list_servers(group.members));
  }
}

size_t RoleBalancer::update_assignments(GroupPlacement placement, TimePoint now) {
  assignments_.resize(placement.groups.size());
  const std::span<const CapacityEstimate> estimates = estimator_.get_estimates();
  const double seconds = convert_to_seconds(now - std::exchange(now_, now));
  written_bytes_ += meter_.get_write_rate() * seconds;
  copied_bytes_ += meter_.get_backfill_rate() * seconds;
  std::vector<ServerId> sources;
  if (update_busy_period(placement, now) && !placement.targets.empty()) {
    return_borrowed_space(placement);
    // Without a spare, a link's latency does not tell which of its ends is slow.
    if (std::ranges::any_of(estimates, &CapacityEstimate::was_saturated) &&
        std::ranges::count_if(view_, &ServerView::is_healthy) > std::ssize(placement.targets[0])) {
      RoleMover mover(placement, view_, estimates, assignments_);
      if (mover.has_overloaded_server(meter_.get_samples())) {
        sources = mover.move_roles(estimator_.get_cluster_rate());
        // A plan leaves out what was overwritten, and the measurement what is still being copied.
        const double max_bytes =
            (kMaxCopiedFraction * written_bytes_) - std::max(planned_copy_bytes_, copied_bytes_);
        if (max_bytes > 0) {
          planned_copy_bytes_ +=
              static_cast<double>(mover.start_catching_up(static_cast<uint64_t>(max_bytes)));
        }
      }
    }
  }
  std::map<ServerId, int> counts;
  for (const ServerId server : sources) ++counts[server];
  for (const auto [server, count] : counts) {
    log_info("moving {} roles off server {:?}: capacity {:.1f} MiB/s, delay {} ms, backlog {} ms",
             count, view_[server].name, estimates[server].proven_rate / kMiB,
             meter_.get_samples()[server].delay / 1ms,
             meter_.get_samples()[server].backlog_delay / 1ms);
    estimator_.suspend_measurement(server);
    view_[server].relief_time = now;
  }
  describe_servers(placement);
  return sources.size();
}

void RoleBalancer::start_busy_period(GroupPlacement placement, TimePoint now) {
  busy_period_start_ = last_queue_time_ = now;
  written_bytes_ = copied_bytes_ = planned_copy_bytes_ = 0;
  for (const GroupEntry& group : placement.groups) {
    assignments_[group.id].defers_backfill = has_extra_copy(placement, group);
  }
}

bool RoleBalancer::update_busy_period(GroupPlacement placement, TimePoint now) {
  const bool was_busy = now < busy_period_end_;
  if (meter_.is_busy(options_) || (was_busy && has_waiting_clients(view_))) {
    if (!was_busy) start_busy_period(placement, now);
    busy_period_end_ = std::max(busy_period_end_, now + options_.idle_time);
  } else if (!was_busy) {
    for (const GroupEntry& group : placement.groups) {
      RoleAssignment& assignment = assignments_[group.id];
      assignment = {.has_moved_membership =
                        assignment.has_moved_membership && has_extra_copy(placement, group)};
    }
    for (ServerView& server : view_) server.is_needed_for_space = false;
    return false;
  }
  double queue_length = 0;
  for (const LoadSample& sample : meter_.get_samples()) queue_length += sample.queue_length;
  // A server that returns to a cluster without queues copies at once.
  const bool has_queues =
      queue_length >= options_.min_queue_length * static_cast<double>(view_.size());
  const auto is_absent = [&](ServerId server) {
    return has_queues && (!view_[server].is_answering() || view_[server].may_return_soon);
  };
  for (const GroupEntry& group : placement.groups) {
    RoleAssignment& assignment = assignments_[group.id];
    if (assignment.defers_backfill && !assignment.substitution) {
      assignment.defers_backfill =
          now < busy_period_start_ + get_max_deferral(group, placement.targets[group.id]);
    }
    assignment.defers_backfill |= std::ranges::any_of(placement.targets[group.id], is_absent);
    if (has_queues) keep_spare(group, placement.targets[group.id]);
  }
  if (has_queues) last_queue_time_ = now;
  if (now >= last_queue_time_ + options_.short_deferral) return_unneeded_roles(placement);
  return true;
}

// adopt_placement() and keep_spare() only guess that a target is overloaded. In a busy period that
// does not end, nothing else corrects them.
void RoleBalancer::return_unneeded_roles(GroupPlacement placement) {
  const auto was_saturated = [this](ServerId server) {
    return estimator_.get_estimates()[server].was_saturated;
  };
  for (GroupId group = 0; group < assignments_.size(); ++group) {
    if (std::ranges::none_of(placement.targets[group], was_saturated)) {
      assignments_[group] = {.defers_backfill = assignments_[group].defers_backfill};
    }
  }
}

Duration RoleBalancer::get_max_deferral(const GroupEntry& group,
                                        std::span<const ServerId> target) const {
  // A server that was relieved has no capacity to spare, even for a small gap.
  if (assignments_[group.id].has_moved_membership) return options_.max_deferral;
  const bool is_small = std::ranges::all_of(target, [&](ServerId server) {
    return lacks_little(group, view_, server, options_.small_gap_bytes);
  });
  return is_small ? options_.short_deferral : options_.max_deferral;
}

// Under load, a link usually stalls because its backup is overloaded. So the role does not return
// when the exclusion ends, but only when the balancer chooses that server again.
void RoleBalancer::keep_spare(const GroupEntry& group, std::span<const ServerId> target) {
  RoleAssignment& assignment = assignments_[group.id];
  if (assignment.is_pending || group.members.size() != target.size() || group.holders.empty())
    return;
  const ServerId primary = group.members.front().server;
  const auto substitution = find_substitution(target, list_servers(group.members));
  if (!substitution) return;
  const ServerId assigned_server =
      assignment.substitution ? assignment.substitution->substitute : substitution->relieved_server;
  if (is_link_broken(view_, primary, assigned_server)) {
    assignment = {.primary = primary, .substitution = substitution, .defers_backfill = true};
  }
}

// The roles leave one by one, for other substitutes if possible. If the space keeps shrinking, the
// relieved servers copy at once, so that the substitute can delete the data.
void RoleBalancer::return_borrowed_space(GroupPlacement placement) {
  const std::vector<BorrowedSpace> spaces = compute_borrowed_space(placement, view_);
  std::optional<RoleMover> mover;
  for (ServerId server = 0; server < view_.size(); ++server) {
    uint64_t urgent_bytes = spaces[server].urgent_bytes;
    if (spaces[server].limit_fraction < 1 && urgent_bytes == 0) continue;
    bool has_returned_role = false;
    for (const GroupReport& report : view_[server].heartbeat.groups) {
      if (report.group >= assignments_.size() ||
          absl::c_linear_search(placement.targets[report.group], server)) {
        continue;
      }
      RoleAssignment& assignment = assignments_[report.group];
      if (assignment.is_substitute(server) && !std::exchange(has_returned_role, true)) {
        if (!mover) mover.emplace(placement, view_, estimator_.get_estimates(), assignments_);
        remove_substitute(*mover, report.group, /*is_urgent=*/urgent_bytes > 0);
      }
      if (urgent_bytes > 0) assignment = {};
      urgent_bytes = subtract_saturating(urgent_bytes, report.live_bytes);
    }
  }
}

void RoleBalancer::remove_substitute(RoleMover& mover, GroupId group, bool is_urgent) {
  hit_probe<"manager.borrowed_space_returned">();
  RoleAssignment& assignment = assignments_[group];
  const auto [relieved_server, substitute] = assignment.substitution.value();
  if (!is_urgent && mover.replace_substitute(group, substitute)) return;
  view_[relieved_server].is_needed_for_space = true;
  assignment.substitution.reset();
  assignment.is_pending = true;
}

// A server is slow if it has given up a quarter of its memberships.
void RoleBalancer::describe_servers(GroupPlacement placement) {
  std::vector<int> excess_counts(view_.size());
  for (GroupId group = 0; group < assignments_.size(); ++group) {
    for (const ServerId server : placement.targets[group]) {
      excess_counts[server] += assignments_[group].is_relieved(server) ? 3 : -1;
    }
  }
  const std::span<const CapacityEstimate> estimates = estimator_.get_estimates();
  double total_rate = 1;
  for (const CapacityEstimate& estimate : estimates) total_rate += estimate.proven_rate;
  const double mean_rate = total_rate / static_cast<double>(view_.size());
  for (ServerId server = 0; server < view_.size(); ++server) {
    view_[server].is_slow = excess_counts[server] > 0;
    view_[server].relative_capacity =
        estimates[server].was_saturated
            ? std::min((estimates[server].proven_rate + 1) / mean_rate, 1.0)
            : 1;
  }
}

const RoleAssignment& RoleBalancer::get_assignment(GroupPlacement placement, GroupId group) {
  assignments_.resize(placement.groups.size());
  RoleAssignment& assignment = assignments_[group];
  const auto is_target = [&](ServerId server) {
    return absl::c_linear_search(placement.targets[group], server);
  };
  if (assignment.primary && !is_target(*assignment.primary)) assignment.primary.reset();
  if (!assignment.substitution) return assignment;
  const auto [relieved_server, substitute] = *assignment.substitution;
  const Member& primary = placement.groups[group].members.front();
  const auto shares_domain = [&](ServerId target) {
    return target != relieved_server &&
           view_[target].failure_domain == view_[substitute].failure_domain;
  };
  // If the primary fails, the relieved server and its substitute have one copy between them.
  if (!is_target(relieved_server) || std::ranges::any_of(placement.targets[group], shares_domain) ||
      view_[substitute].mode != ServerMode::kActive ||
      (!view_[primary.server].is_healthy() &&
       is_merge_faster_than_waiting(placement.groups[group], view_, primary.server,
                                    options_.small_gap_bytes)) ||
      !view_[primary.server].is_running(primary)) {
    assignment = {.defers_backfill = assignment.defers_backfill};
  }
  return assignment;
}

}  // namespace ldfs
