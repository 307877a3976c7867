#include "manager/role_balancer.h"

#include <absl/algorithm/container.h>

#include <cmath>

#include "common/log.h"

namespace ldfs {
namespace {

// The fraction of a server's groups that one step moves, for each doubling of its latency.
constexpr double kGain = 0.2;
// Takes four samples at the lowest ratio, and two from a ratio of 4 on.
constexpr double kMinOverloadSeverity = 4;
// With a shorter mean queue on each server, the cluster can afford to copy at once.
constexpr double kMinSaturatedQueueLength = 4;
// Each overload raises the latency that the server needs for the next one, which damps oscillation.
constexpr double kTolerancePerOverload = 0.5;
constexpr double kToleranceDecay = 0.95;  // In each return interval.
constexpr Duration kEpochChangeTime = 150ms;
constexpr int kRolesPerReturn = 2;
constexpr double kMaxReturnRatio = 1.1;
constexpr int kMaxReturnDelayFactor = 32;
// The load has ended when the rate of records stays below this fraction of its peak.
constexpr double kLowLoadFraction = 0.05;

}  // namespace

int RoleBalancer::update_assignments(const LoadWindow& window, TimePoint now) {
  now_ = now;
  assignments_.resize(state_.map.get_groups().size());
  update_load_period(window);
  controls_.resize(view_.size(), {.return_delay = options_.return_interval});
  // Without a spare, a link's latency does not tell which of its ends is slow.
  if (std::ranges::count_if(view_, &ServerView::is_healthy) <= state_.targets.parameters.replicas) {
    mark_slow_servers();
    return 0;
  }
  std::vector<Duration> latencies;
  latencies.reserve(window.samples.size());
  for (ServerId server = 0; server < view_.size(); ++server) {
    const Duration latency = window.samples[server].value_or(LoadSample{}).latency;
    latencies.push_back(std::max(latency, meter_.get_latency(server)) + options_.latency_margin);
  }
  if (window.mean_queue_length >= kMinSaturatedQueueLength * static_cast<double>(view_.size())) {
    for (const GroupEntry& group : state_.map.get_groups()) adopt_spare(group);
  }
  RoleMover mover(state_, view_, latencies, assignments_);
  // The returns of all servers share a map revision, since every client fetches each revision.
  const bool is_return_due = now >= next_return_time_;
  if (is_return_due) next_return_time_ = now + options_.return_interval;
  int moved_count = 0;
  for (ServerId server = 0; server < view_.size(); ++server) {
    if (is_return_due) controls_[server].tolerance *= kToleranceDecay;
    if (!view_[server].is_healthy()) continue;
    const std::optional<LoadSample>& sample = window.samples[server];
    if (sample) moved_count += relieve_server(mover, server, *sample);
    const bool has_short_queue = sample ? get_latency_ratio(*sample) <= kMaxReturnRatio
                                        : mover.get_member_count(server) <= kRolesPerReturn;
    if (is_return_due && has_short_queue) return_roles(mover, server);
  }
  mark_slow_servers();
  return moved_count;
}

double RoleBalancer::get_latency_ratio(const LoadSample& sample) const {
  return std::chrono::duration<double>(sample.latency + options_.latency_margin) /
         (sample.reference_latency + options_.latency_margin);
}

int RoleBalancer::relieve_server(RoleMover& mover, ServerId server, const LoadSample& sample) {
  ServerControl& control = controls_[server];
  const Duration last_latency = std::exchange(control.last_latency, sample.latency);
  const double ratio = get_latency_ratio(sample) / (1 + control.tolerance);
  if (ratio < options_.primary_latency_ratio || now_ < meter_.get_recovery_time(server)) {
    if (control.overload.step_count != 0) control.tolerance += kTolerancePerOverload;
    control.overload = {};
    return 0;
  }
  Overload& overload = control.overload;
  overload.total_latency += sample.total_latency;
  overload.severity += std::log2(ratio);
  // The queue is the integral of the excess load: if it shrinks, the server has few enough roles.
  const bool is_draining = sample.latency < last_latency * 9 / 10;
  if (overload.severity < kMinOverloadSeverity || is_draining || now_ < control.settle_time ||
      overload.total_latency < options_.min_total_latency) {
    return 0;
  }
  // Too few roles idle a part of one server, and too many a part of all others. So the steps grow
  // while the overload lasts.
  const auto compute_count = [&](double min_ratio) {
    const double fraction = kGain * (std::log2(ratio / min_ratio) + overload.step_count);
    return static_cast<int>(std::ceil(mover.get_member_count(server) * std::min(fraction, 0.5)));
  };
  const int membership_count =
      mover.move_memberships(server, compute_count(options_.membership_latency_ratio));
  const int primary_count =
      mover.move_primaries(server, compute_count(options_.primary_latency_ratio / 2));
  if (primary_count + membership_count == 0) return 0;
  log_info("moving {} primaries and {} memberships off server {:?}: latency {} ms, expected {} ms",
           primary_count, membership_count, view_[server].name, sample.latency / 1ms,
           sample.reference_latency / 1ms);
  if (std::exchange(control.was_last_step_a_return, false)) {
    control.return_delay =
        std::min(4 * control.return_delay, kMaxReturnDelayFactor * options_.return_interval);
  }
  ++overload.step_count;
  control.settle_time = now_ + sample.latency + kEpochChangeTime;
  control.next_return_time = control.settle_time + control.return_delay;
  return primary_count + membership_count;
}

void RoleBalancer::return_roles(RoleMover& mover, ServerId server) {
  ServerControl& control = controls_[server];
  if (now_ < control.next_return_time || mover.return_roles(server, kRolesPerReturn) == 0) return;
  if (std::exchange(control.was_last_step_a_return, true)) {
    control.return_delay = std::max(control.return_delay * 3 / 4, options_.return_interval);
  }
  control.next_return_time = now_ + control.return_delay;
}

// A server that was absent for more than a moment also returns gradually, and copies afterwards.
void RoleBalancer::adopt_spare(const GroupEntry& group) {
  if (!group.is_backfill_deferred || assignments_[group.id].substitution) return;
  const std::vector<ServerId>& target = state_.targets.groups[group.id];
  const auto absent = std::ranges::find_if(target, [&](ServerId server) {
    return !contains_server(group.members, server) &&
           now_ >= view_[server].last_healthy_time + options_.idle_time;
  });
  const ServerId spare = group.members.back().server;
  if (absent == target.end() || absl::c_linear_search(target, spare)) return;
  assignments_[group.id] = {.substitution = {{*absent, spare}}, .defers_backfill = true};
}

void RoleBalancer::update_load_period(const LoadWindow& window) {
  peak_records_per_second_ = std::max(peak_records_per_second_, window.records_per_second);
  if (window.records_per_second > kLowLoadFraction * peak_records_per_second_) {
    high_load_time_ = now_;
  } else if (now_ >= high_load_time_ + options_.idle_time) {
    for (const GroupEntry& group : state_.map.get_groups()) {
      if (!is_primary_pinned(view_, group)) assignments_[group.id] = {};
    }
    controls_.clear();
    peak_records_per_second_ = 0;
    deferral_end_time_ = now_;
  }
  if (now_ < deferral_end_time_) return;
  deferral_end_time_ = now_ + options_.max_deferral;
  for (RoleAssignment& assignment : assignments_) {
    assignment.defers_backfill = assignment.substitution.has_value();
  }
}

// A server is slow if it has given up a quarter of its memberships.
void RoleBalancer::mark_slow_servers() {
  std::vector<int> excess_counts(view_.size());
  for (GroupId group = 0; group < assignments_.size(); ++group) {
    for (const ServerId server : state_.targets.groups[group]) {
      excess_counts[server] += assignments_[group].is_relieved(server) ? 3 : -1;
    }
  }
  for (ServerId server = 0; server < view_.size(); ++server) {
    view_[server].is_slow = excess_counts[server] > 0;
  }
}

const RoleAssignment& RoleBalancer::get_assignment(const GroupEntry& group) {
  assignments_.resize(state_.map.get_groups().size());
  RoleAssignment& assignment = assignments_[group.id];
  const std::vector<ServerId>& target = state_.targets.groups[group.id];
  const auto is_target = [&](ServerId server) { return absl::c_linear_search(target, server); };
  if (assignment.primary && !is_target(*assignment.primary)) assignment.primary.reset();
  if (!assignment.substitution) return assignment;
  const auto [relieved_server, substitute] = *assignment.substitution;
  // If the primary fails, the relieved server has the least to copy.
  const Member& primary = group.members.front();
  if (!is_target(relieved_server) || is_target(substitute) ||
      view_[substitute].mode != ServerMode::kActive || !view_[primary.server].is_healthy() ||
      !view_[primary.server].is_running(primary)) {
    assignment = {};
  }
  return assignment;
}

}  // namespace ldfs
