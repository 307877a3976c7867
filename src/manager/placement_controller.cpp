#include "manager/placement_controller.h"

#include "common/log.h"
#include "manager/recovery/history_guard.h"
#include "manager/space_policy.h"

namespace ldfs {
namespace {

// After consecutive failures of one group, the delays grow up to this many times their base.
constexpr uint32_t kMaxBackoffFactor = 10;
// After this many, the group is read-only between the attempts at a writable epoch.
constexpr uint32_t kRetryCountBeforeReadOnly = 2;
// After the longest timeout of the StallDetector, and the probe of a spare.
constexpr int kReadOnlyFailureTimeouts = kMaxStallFailureTimeouts + 2;

void add_load(std::vector<ServerLoad>& loads, const std::vector<Member>& members, int difference) {
  for (const Member& member : members) loads[member.server].member_count += difference;
  if (!members.empty()) loads[members.front().server].primary_count += difference;
}

}  // namespace

PlacementController::PlacementController(const Dependencies& dependencies)
    : clock_(dependencies.clock),
      options_(dependencies.options),
      store_(dependencies.store),
      state_(store_.get_state()),
      view_(dependencies.monitor.get_view()),
      monitor_(dependencies.monitor),
      election_(dependencies.election),
      counters_(dependencies.counters),
      stall_detector_(options_.control, state_.get_replicas(options_.replicas),
                      options_.failure_timeout),
      link_prober_(clock_, monitor_, options_.failure_timeout,
                   {.on_isolation = [this](ServerId server) { handle_isolation(server); },
                    .on_broken_link =
                        [this](ServerId server, ServerId source) {
                          if (is_link_broken(view_, server, source)) return;
                          stall_detector_.exclude_link(view_, server, source);
                          ++counters_.link_exclusion_count;
                        }}),
      loss_prober_(clock_, monitor_,
                   [this](ServerId server) { stall_detector_.record_packet_loss(server); }),
      balancer_(options_.control, monitor_.get_meter(), monitor_.get_estimator(), view_),
      planning_call_(clock_, [this] { plan_groups(); }),
      deletions_(clock_, dependencies.key_value_store, dependencies.monitor,
                 options_.failure_timeout / 2, [this] { schedule_planning(); }),
      epoch_changer_(clock_, store_, dependencies.monitor, dependencies.namespace_service,
                     options_),
      planning_timer_(clock_) {
  if (get_replicas() != options_.replicas) {
    log_error("cluster.toml has replicas = {}, but the cluster has {}, which cannot change",
              options_.replicas, get_replicas());
  }
  if (options_.control.is_enabled) {
    stall_detector_.adopt_evictions(view_, state_.map.get_groups(), clock_.now());
    balancer_.adopt_placement(get_placement(), clock_.now());
    monitor_.set_round_handler([this] { handle_round(); });
  }
  schedule_planning();
}

PlacementController::~PlacementController() {
  monitor_.set_round_handler(nullptr);
  for (ServerView& server : view_) {
    server.is_stalled = server.is_isolated = server.is_slow = server.is_needed_for_space = false;
    server.is_failing = server.has_lasting_stall = server.may_return_soon = false;
    server.eviction_reason.clear();
    server.probe_state = ProbeState::kNone;
    server.relative_capacity = 1;
    server.unreachable_partners.clear();
    server.boot_id_with_deletions.reset();
  }
}

void PlacementController::accept_data_loss(GroupId group, TimePoint deadline) {
  progress_.resize(state_.map.get_groups().size());
  progress_[group].discardable_epoch = state_.map.get_groups()[group].epoch;
  progress_[group].discard_deadline = deadline;
  schedule_planning();
}

void PlacementController::handle_round() {
  const TimePoint now = clock_.now();
  const Suspicions suspicions = stall_detector_.update_suspicions(view_, monitor_.get_meter(), now);
  counters_.eviction_count += suspicions.server_count;
  counters_.link_exclusion_count += suspicions.link_count;
  if (suspicions.server_count != 0) epoch_changer_.abandon_stalled_servers();
  link_prober_.start_probes(monitor_.get_meter().is_busy(options_.control));
  loss_prober_.start_probes();
  counters_.moved_role_count += balancer_.update_assignments(get_placement(), now);
  schedule_planning();
}

void PlacementController::handle_isolation(ServerId server) {
  if (view_[server].eviction_reason.empty()) ++counters_.eviction_count;
  epoch_changer_.abandon_stalled_servers();
  // The spares of its groups have failed only because they could not reach it.
  for (GroupId group = 0; group < progress_.size(); ++group) {
    if (contains_server(state_.map.get_groups()[group].members, server)) {
      progress_[group].avoided_servers.clear();
    }
  }
  schedule_planning();
}

void PlacementController::plan_groups() {
  // In case the next round does not finish.
  planning_timer_.start(options_.heartbeat_interval * 3 / 2, [this] { schedule_planning(); });
  deletions_.check_servers();
  mark_full_servers(view_);
  may_be_shutting_down_ = may_be_shutting_down(view_, get_replicas(), clock_.now());
  // A server with a newer map shows that the state is outdated, or even rolled back.
  if (!election_.has_recent_renewal() || !deletions_.is_initialized() || state_.is_rolled_back ||
      monitor_.get_highest_revision() > state_.map.get_revision()) {
    return;
  }
  must_reclaim_extra_copies_ = must_reclaim_extra_copies(get_placement(), view_, get_replicas());
  // Otherwise a server quorum could lack the new entries.
  if (needs_third_host(state_, get_replicas()) &&
      !has_third_host(state_, [&](ServerId id) { return view_[id].is_answering(); }))
    return;
  if (const TargetParameters parameters = get_target_parameters(); is_rebalancing_due(parameters)) {
    const bool has_changed = parameters != state_.targets.parameters;
    tasks_.spawn(
        store_targets(has_changed ? balance_targets(state_.targets, parameters) : state_.targets));
  }
  const std::vector<GroupEntry>& groups = state_.map.get_groups();
  progress_.resize(groups.size());
  std::vector<ServerLoad> loads(view_.size());
  for (const GroupEntry& group : groups) {
    const std::vector<Member>& planned = progress_[group.id].planned_members;
    const std::vector<Member>& members = planned.empty() ? group.members : planned;
    add_load(loads, members, 1);
    // Otherwise a server that was just relieved or evicted would be the spare of every group.
    for (const ServerId target : state_.targets.groups[group.id]) {
      if (!contains_server(members, target)) ++loads[target].member_count;
    }
  }
  for (const GroupEntry& group : groups) plan_group(group, loads);
}

void PlacementController::plan_group(const GroupEntry& group, std::vector<ServerLoad>& loads) {
  GroupProgress& progress = progress_[group.id];
  const TimePoint now = clock_.now();
  // Otherwise a server that failed a change by exiting would lose its groups after its restart.
  std::erase_if(progress.avoided_servers, [&](ServerId id) { return !view_[id].is_answering(); });
  if (progress.is_changing || now < progress.retry_time) return;
  if (now >= progress.avoidance_end) progress.avoided_servers.clear();
  PlanningContext context = make_context(group, state_.targets.groups[group.id]);
  context.avoided_servers = progress.avoided_servers;
  context.is_backing_off = now < progress.writable_retry_time;
  context.accepts_data_loss =
      progress.discardable_epoch == group.epoch && now < progress.discard_deadline;

  const bool is_settled = is_group_settled(context);
  if (std::optional<EpochPlan> plan = is_settled ? std::nullopt : plan_epoch(context, loads)) {
    add_load(loads, group.members, -1);
    add_load(loads, plan->members, 1);
    tasks_.spawn(change_epoch(group, state_.targets.groups[group.id], *std::move(plan)));
    return;
  }
  if (progress.avoided_servers.empty()) progress.failure_count = 0;
  balancer_.mark_applied(group.id);
  if (is_settled) return;
  if (std::optional<GroupEntry> updated = plan_entry_update(context)) {
    tasks_.spawn(update_entry(*std::move(updated)));
  }
}

PlanningContext PlacementController::make_context(const GroupEntry& group,
                                                  std::span<const ServerId> target) {
  return {.view = view_,
          .group = group,
          .target = target,
          .replicas = get_replicas(),
          .grace_period_start = clock_.now() - options_.backfill_grace_period,
          .assignment = balancer_.get_assignment(get_placement(), group.id),
          .small_gap_bytes = options_.control.small_gap_bytes,
          .max_stall_time = kReadOnlyFailureTimeouts * options_.failure_timeout,
          .keeps_idle_epochs_empty = may_be_shutting_down_,
          .reclaims_extra_copies = must_reclaim_extra_copies_};
}

Task<> PlacementController::change_epoch(GroupEntry group, std::vector<ServerId> target,
                                         EpochPlan plan) {
  progress_[group.id].is_changing = true;
  progress_[group.id].planned_members = plan.members;
  if (batch_.running_count++ == 0) batch_.start_time = clock_.now();
  const EpochChanger::Outcome outcome =
      co_await epoch_changer_.change_epoch(make_context(group, target), plan);
  progress_[group.id].is_changing = false;
  progress_[group.id].planned_members.clear();
  if (outcome.status.ok() && !plan.only_marks_empty) ++batch_.success_count;
  if (--batch_.running_count == 0 && batch_.success_count != 0) {
    log_info("{} groups got a new epoch in {} ms", std::exchange(batch_.success_count, 0),
             (clock_.now() - batch_.start_time) / 1ms);
  }
  if (plan.only_marks_empty) co_return;
  if (outcome.status.ok()) {
    ++counters_.epoch_change_count;
    if (plan.is_failover) ++counters_.failover_count;
    co_return;
  }
  log_warning("cannot replace epoch {} of group {}: {}", group.epoch, group.id,
              get_message(outcome.status));
  record_failure(progress_[group.id], plan, outcome);
  if (outcome.has_sent_seals) schedule_planning();
}

// The group may be sealed, so the first retry is immediate, without the servers that failed.
void PlacementController::record_failure(GroupProgress& progress, const EpochPlan& plan,
                                         const EpochChanger::Outcome& outcome) const {
  if (outcome.has_sent_seals) {
    progress.retry_time = clock_.now() + progress.failure_count * options_.heartbeat_interval;
    // The seal of a read-only epoch syncs more, so its failure says nothing about a writable one.
    if (!plan.members.empty() && !outcome.failed_servers.empty() &&
        progress.failure_count >= kRetryCountBeforeReadOnly) {
      progress.writable_retry_time = progress.retry_time + options_.failure_timeout;
    }
  }
  progress.failure_count = std::min(progress.failure_count + 1, kMaxBackoffFactor);
  for (const ServerId server : outcome.failed_servers) {
    const bool was_avoided = std::erase(progress.avoided_servers, server) != 0;
    progress.avoided_servers.push_back(server);
    if (was_avoided) continue;
    progress.avoidance_end = clock_.now() + progress.failure_count * options_.request_timeout;
  }
}

Task<> PlacementController::update_entry(GroupEntry group) {
  const GroupId id = group.id;
  progress_[id].is_changing = true;
  const Status status = co_await store_.commit({.group = std::move(group)});
  progress_[id].is_changing = false;
  if (!status.ok()) progress_[id].retry_time = clock_.now() + options_.heartbeat_interval;
}

uint32_t PlacementController::get_replicas() const {
  return state_.get_replicas(options_.replicas);
}

TargetParameters PlacementController::get_target_parameters() const {
  TargetParameters parameters{.replicas = get_replicas(),
                              .groups_per_server = options_.groups_per_server};
  for (const ServerRecord& server : state_.servers) {
    if (server.mode != ServerMode::kActive) continue;
    parameters.servers.push_back({server.entry.id, server.entry.failure_domain});
  }
  assign_weights(parameters.servers, state_.targets.parameters.servers, view_);
  return parameters;
}

bool PlacementController::is_rebalancing_due(const TargetParameters& parameters) {
  if (!std::ranges::equal(parameters.servers, pending_parameters_.servers, {}, &TargetServer::id,
                          &TargetServer::id)) {
    pending_parameters_ = parameters;
    parameter_change_time_ = clock_.now();
  }
  const auto is_ready = [&](const TargetServer& server) {
    return view_[server.id].boot_id_with_deletions.has_value();
  };
  if (is_storing_targets_ || std::ranges::none_of(parameters.servers, is_ready)) return false;
  // Each leader stores the table once. That raises the map revision, so that the servers can tell
  // a copy of etcd's data from before this leader to be old.
  if (parameters == state_.targets.parameters) return !has_stored_targets_;

  const bool has_settled = clock_.now() - parameter_change_time_ >= options_.rebalance_delay;
  if (state_.targets.groups.empty()) {
    return state_.servers.size() >= options_.initial_server_count &&
           parameters.count_failure_domains() >= options_.replicas &&
           (has_settled || std::ranges::all_of(parameters.servers, is_ready));
  }
  // A recovered table has no parameters, and one target too many for each group that was moving.
  const size_t stored_count = state_.targets.parameters.servers.size();
  return has_settled || stored_count == 0 || parameters.servers.size() < stored_count;
}

Task<> PlacementController::store_targets(TargetTable targets) {
  is_storing_targets_ = true;
  const Status status = co_await store_.commit({.targets = std::move(targets)});
  is_storing_targets_ = false;
  if (!status.ok()) co_return;
  has_stored_targets_ = true;
  log_info("the target table has {} groups on {} servers", state_.targets.groups.size(),
           state_.targets.parameters.servers.size());
  schedule_planning();
}

}  // namespace ldfs
