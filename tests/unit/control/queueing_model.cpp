#include "unit/control/queueing_model.h"

#include <absl/algorithm/container.h>

#include "manager/target_table.h"
#include "unit/manager/view_builder.h"

namespace ldfs {
namespace {

constexpr Duration kRoundInterval = 100ms;
constexpr Duration kRoundTrip = 1600us;
// After this wait for its backup, a record no longer counts against its primary.
constexpr Duration kMaxAdmissionTime = 300ms;
constexpr uint64_t kRecordSize = 47'008;

}  // namespace

QueueingModel::QueueingModel(QueueingModelOptions options)
    : options_(std::move(options)),
      random_(options_.seed),
      view_(make_view(options_.speeds.size())),
      pending_record_counts_(options_.writer_count) {
  TargetParameters parameters{.replicas = 2, .groups_per_server = 16};
  for (ServerId id = 0; id < view_.size(); ++id) {
    parameters.servers.push_back({id, view_[id].failure_domain});
    servers_.push_back({.speed = options_.speeds[id]});
  }
  targets_ = balance_targets({}, parameters).groups;
  for (const std::vector<ServerId>& target : targets_) {
    entries_.push_back(make_group(target));
    entries_.back().id = groups_.size();
    groups_.push_back({.complete_servers = target});
  }
  change_leader();
}

void QueueingModel::change_leader() {
  balancer_.emplace(control_options_, meter_, estimator_, view_);
  balancer_->adopt_placement(get_placement(), now_);
}

void QueueingModel::set_speed(ServerId server, double speed) {
  servers_[server].speed = options_.speeds[server] = speed;
}

double QueueingModel::run_load(Duration duration) {
  has_load_ = true;
  for (uint32_t writer = 0; writer < options_.writer_count; ++writer) {
    if (pending_record_counts_[writer] == 0) start_call(writer, now_);
  }
  const uint64_t initial_count = record_count_;
  ideal_record_count_ = 0;
  run_until(now_ + duration);
  return static_cast<double>(record_count_ - initial_count) / ideal_record_count_;
}

void QueueingModel::run_idle(Duration duration) {
  has_load_ = false;
  run_until(now_ + duration);
  for (Server& server : servers_) server.has_missed_records = false;
}

double QueueingModel::get_substituted_fraction() const {
  return static_cast<double>(substituted_count_) / static_cast<double>(record_count_);
}

size_t QueueingModel::count_memberships(ServerId server) const {
  return std::ranges::count_if(
      entries_, [&](const GroupEntry& entry) { return contains_server(entry.members, server); });
}

size_t QueueingModel::count_fixed_primaries(ServerId server) const {
  return std::ranges::count_if(
      groups_, [&](const Group& group) { return group.complete_servers == std::vector{server}; });
}

double QueueingModel::compute_ideal_rate() const {
  double total_speed = 0;
  for (const Server& server : servers_) total_speed += server.speed;
  return total_speed / (2 + options_.forwarding_cost);
}

void QueueingModel::run_until(TimePoint end_time) {
  while (now_ < end_time) {
    const TimePoint round_time = now_ + kRoundInterval;
    while (!events_.empty() && events_.top().time < round_time) {
      const Event event = events_.top();
      events_.pop();
      now_ = event.time;
      handle_event(event);
    }
    now_ = round_time;
    ideal_record_count_ += compute_ideal_rate() * convert_to_seconds(kRoundInterval);
    run_round();
  }
}

void QueueingModel::handle_event(Event event) {
  switch (event.step) {
    case Step::kSubmit:
      submit_record(event.record);
      break;
    case Step::kOrder:
      event.order_time = now_;
      view_[event.primary].heartbeat.submitted_bytes += kRecordSize;
      queue_work(event, Step::kSend, event.primary, options_.forwarding_cost);
      break;
    case Step::kSend:
      servers_[event.backup].waiting_copies.push_back(event);
      admit_copies(event.backup);
      break;
    case Step::kAcknowledge:
      --servers_[event.backup].admitted_copy_count;
      admit_copies(event.backup);
      release_record(event);
      acknowledge_record(event);
      break;
    case Step::kFinishEpochChange:
      finish_epoch_change(event.record.group);
      break;
  }
}

void QueueingModel::acknowledge_record(const Event& event) {
  std::vector<PeerReport>& peers = view_[event.primary].heartbeat.peers;
  auto peer = std::ranges::find(peers, event.backup, &PeerReport::server);
  if (peer == peers.end()) peer = peers.insert(peer, {.server = event.backup});
  ++peer->record_count;
  peer->byte_count += kRecordSize;
  peer->total_latency += now_ - event.order_time + options_.link_latency;
  ++record_count_;
  const auto [group, writer] = event.record;
  if (!absl::c_linear_search(targets_[group], event.backup)) ++substituted_count_;
  if (--pending_record_counts_[writer] == 0) start_call(writer, now_ + 2 * kRoundTrip);
}

void QueueingModel::start_call(uint32_t writer, TimePoint time) {
  for (uint32_t& count = pending_record_counts_[writer]; has_load_ && count < options_.list_length;
       ++count) {
    const auto group = static_cast<GroupId>(random_.draw_below(groups_.size()));
    events_.push({time, Step::kSubmit, {group, writer}});
  }
}

void QueueingModel::submit_record(Record record) {
  if (Group& group = groups_[record.group]; !group.next_members.empty()) {
    group.blocked_records.push_back(record);
    return;
  }
  const ServerId primary = entries_[record.group].members[0].server;
  servers_[primary].waiting_records.push_back(record);
  admit_records(primary);
}

void QueueingModel::admit_records(ServerId primary) {
  Server& server = servers_[primary];
  const double limit = server.speed * convert_to_seconds(options_.admission_time);
  while (!server.waiting_records.empty() && server.admitted_count < limit) {
    const Record record = server.waiting_records.front();
    server.waiting_records.pop_front();
    ++server.admitted_count;
    const ServerId backup = entries_[record.group].members[1].server;
    queue_work({.record = record, .primary = primary, .backup = backup}, Step::kOrder, primary, 1);
  }
}

void QueueingModel::admit_copies(ServerId backup) {
  Server& server = servers_[backup];
  const double limit = server.speed * convert_to_seconds(options_.admission_time);
  while (!server.waiting_copies.empty() &&
         (options_.list_length == 1 || server.admitted_copy_count < limit)) {
    ++server.admitted_copy_count;
    queue_work(server.waiting_copies.front(), Step::kAcknowledge, backup, 1);
    server.waiting_copies.pop_front();
  }
}

void QueueingModel::release_record(Event& event) {
  if (!std::exchange(event.is_admitted, false)) return;
  --servers_[event.primary].admitted_count;
  admit_records(event.primary);
}

void QueueingModel::queue_work(Event event, Step next_step, ServerId server, double cost) {
  TimePoint& busy_until = servers_[server].busy_until;
  const bool is_free = cost == 0;
  if (!is_free) {
    busy_until = std::max(busy_until, now_) + convert_to_duration(cost / servers_[server].speed);
  }
  event.time = is_free ? now_ : busy_until;
  event.step = next_step;
  events_.push(event);
}

void QueueingModel::run_round() {
  for (ServerId id = 0; id < servers_.size(); ++id) {
    view_[id].heartbeat.report_time = now_.time_since_epoch();
    view_[id].heartbeat.backlog_byte_microseconds +=
        servers_[id].waiting_records.size() * kRecordSize * (kRoundInterval / 1us);
    for (Event& event : servers_[id].waiting_copies) {
      if (now_ >= event.order_time + kMaxAdmissionTime) release_record(event);
    }
    if (!has_load_ && servers_[id].has_missed_records && events_.empty()) {
      view_[id].heartbeat.backfilled_bytes += static_cast<uint64_t>(
          servers_[id].speed * kRecordSize * convert_to_seconds(kRoundInterval));
    }
    if (random_.draw_bool(options_.stall_probability)) {
      servers_[id].busy_until =
          std::max(servers_[id].busy_until, now_) + random_.draw_duration(20ms, 200ms);
    }
    if (now_.time_since_epoch() % 1s != 0s) continue;
    const double step = (static_cast<double>(random_.draw_below(2001)) / 1000) - 1;
    const double initial_speed = options_.speeds[id];
    servers_[id].speed = std::clamp(servers_[id].speed + (step * options_.drift * initial_speed),
                                    initial_speed * 0.75, initial_speed * 1.25);
  }
  report_groups();
  meter_.add_reports(view_);
  estimator_.add_samples(meter_.get_samples(), now_);
  balancer_->update_assignments(get_placement(), now_);
  apply_assignments();
}

void QueueingModel::apply_assignments() {
  for (GroupEntry& entry : entries_) {
    Group& group = groups_[entry.id];
    if (!group.next_members.empty()) continue;
    const RoleAssignment& assignment = balancer_->get_assignment(get_placement(), entry.id);
    std::vector<ServerId> members = targets_[entry.id];
    if (const auto& substitution = assignment.substitution) {
      std::ranges::replace(members, substitution->relieved_server, substitution->substitute);
      servers_[substitution->relieved_server].has_missed_records = true;
    }
    if (!assignment.defers_backfill) group.complete_servers = list_servers(entry.members);
    entry.is_backfill_deferred = assignment.defers_backfill;
    if (assignment.primary == members[1] ||
        !absl::c_linear_search(group.complete_servers, members[0])) {
      std::swap(members[0], members[1]);
    }
    if (members == list_servers(entry.members)) {
      balancer_->mark_applied(entry.id);
    } else {
      start_epoch_change(entry.id, std::move(members));
    }
  }
}

void QueueingModel::start_epoch_change(GroupId id, std::vector<ServerId> members) {
  Group& group = groups_[id];
  group.next_members = std::move(members);
  const auto take_record = [&](Record record) {
    if (record.group == id) group.blocked_records.push_back(record);
    return record.group == id;
  };
  std::erase_if(servers_[entries_[id].members[0].server].waiting_records, take_record);
  std::erase_if(servers_[entries_[id].members[1].server].waiting_copies, [&](Event event) {
    if (event.record.group == id) release_record(event);
    return take_record(event.record);
  });
  events_.push({now_ + options_.epoch_change_time, Step::kFinishEpochChange, {.group = id}});
}

void QueueingModel::report_groups() {
  for (ServerView& server : view_) server.heartbeat.groups.clear();
  for (const GroupEntry& entry : entries_) {
    for (const Member& member : entry.members) {
      view_[member.server].heartbeat.groups.push_back(
          {.group = entry.id,
           .epoch = entry.epoch,
           .is_complete =
               absl::c_linear_search(groups_[entry.id].complete_servers, member.server)});
    }
  }
}

void QueueingModel::finish_epoch_change(GroupId id) {
  Group& group = groups_[id];
  const std::vector<ServerId> members = std::exchange(group.next_members, {});
  entries_[id].members = {make_member(members[0]), make_member(members[1])};
  std::erase_if(group.complete_servers,
                [&](ServerId server) { return !absl::c_linear_search(members, server); });
  ++epoch_change_count_;
  for (const Record record : std::exchange(group.blocked_records, {})) submit_record(record);
}

}  // namespace ldfs
