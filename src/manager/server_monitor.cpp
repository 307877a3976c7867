#include "manager/server_monitor.h"

#include "common/log.h"
#include "common/probe.h"

namespace ldfs {
namespace {

// A removed server that is down is polled only in every so many intervals.
constexpr uint64_t kRemovedServerPollDivisor = 10;
// A late answer extends the failure timeout for this many failure timeouts.
constexpr int kLateAnswerMemory = 10;
// The reply of a server with signs of life may take this many times its recent queueing delay,
// which loses 1 / kQueueDelayMemoryTicks in each tick, up to this many request timeouts.
constexpr int kQueueDelayRatio = 4;
constexpr int kQueueDelayMemoryTicks = 400;
constexpr int kMaxReplyRequestTimeouts = 6;

}  // namespace

ServerMonitor::ServerMonitor(Runtime runtime, const ManagerOptions& options,
                             const PlacementState& state, Callback on_change)
    : runtime_(runtime),
      options_(options),
      state_(state),
      on_change_(std::move(on_change)),
      credential_(issue_credential(options.cluster_key, {.role = Role::kServer})),
      estimator_(options.control),
      tick_timer_(runtime.clock),
      round_timer_(runtime.clock),
      heartbeat_finished_(runtime.clock) {
  handle_tick();
}

void ServerMonitor::handle_state_change() {
  map_updates_.clear();
  for (const auto& [entry, mode, location] : state_.servers) {
    if (entry.id == servers_.size()) {
      servers_.emplace_back(*this, entry.id);
      view_.push_back({.name = entry.name, .last_healthy_time = runtime_.clock.now()});
    }
    view_[entry.id].failure_domain = entry.failure_domain;
    view_[entry.id].address = entry.address;
    view_[entry.id].mode = mode;
    servers_[entry.id].link.set_address(entry.address);
  }
  // The members of changed groups come first, since writes are waiting for them.
  for (const GroupEntry& group : state_.map.get_groups()) {
    if (group.revision <= announced_revision_) continue;
    for (const Member& member : group.members) {
      view_[member.server].member_boot_id = member.boot_id;
      update_map(member.server);
    }
  }
  announced_revision_ = state_.map.get_revision();
  for (ServerId server = 0; server < servers_.size(); ++server) update_map(server);
}

Task<> ServerMonitor::poll_all_servers() {
  const Revision revision = state_.map.get_revision();
  const TimePoint deadline = runtime_.clock.now() + options_.failure_timeout;
  std::vector<uint64_t> sequences;
  sequences.reserve(servers_.size());
  for (MonitoredServer& server : servers_) sequences.push_back(server.link.request_heartbeat());
  for (ServerId id = 0; id < sequences.size(); ++id) {
    while (!servers_[id].is_silent && !servers_[id].link.has_finished_heartbeat(sequences[id])) {
      co_await heartbeat_finished_.wait();
    }
  }
  const auto has_older_map = [&](const ServerView& view) {
    return view.is_healthy() && view.heartbeat.map_revision < revision && state_.is_current();
  };
  while (runtime_.clock.now() < deadline && std::ranges::any_of(view_, has_older_map)) {
    co_await heartbeat_finished_.wait_for(deadline - runtime_.clock.now());
  }
}

void ServerMonitor::handle_heartbeat(ServerId server, HeartbeatReply heartbeat) {
  // The level may have risen while the server was removed, or while it restarted.
  Status status = check_feature_level(heartbeat.release, state_.map.get_feature_level());
  status.Update(servers_[server].position_status);
  if (!status.ok()) {
    view_[server].heartbeat.release = heartbeat.release;
    handle_failure(server, status);
    return;
  }
  ServerView& view = view_[server];
  MonitoredServer& monitored = servers_[server];
  const bool is_same_process = view.has_answered && view.heartbeat.sender == heartbeat.sender;
  const bool has_changed = !view.is_answering() || !is_same_process ||
                           view.heartbeat.is_stopping != heartbeat.is_stopping;
  if (view.is_answering() && monitored.link.get_silent_ticks() >= late_answer_ticks_) {
    late_answer_ticks_ = monitored.link.get_silent_ticks();
    late_answer_expiry_ = runtime_.clock.now() + kLateAnswerMemory * options_.failure_timeout;
  }
  monitored.queue_delay = std::max<Duration>(
      monitored.queue_delay, monitored.link.get_heartbeat_ticks() * options_.heartbeat_interval);
  highest_revision_ = std::max(highest_revision_, heartbeat.map_revision);
  std::ranges::sort(heartbeat.groups, {}, &GroupReport::group);
  view.heartbeat = std::move(heartbeat);
  view.heartbeat_time = runtime_.clock.now();
  view.silent_round_count = 0;
  view.has_answered = true;
  view.liveness = ServerState::kUp;
  view.refuses_connections = false;
  monitored.was_retried = false;
  if (std::exchange(monitored.is_silent, false) && is_same_process) retry_silent_servers();
  update_map(server);
  heartbeat_finished_.notify_all();
  if (!has_changed) return;
  log_info("server {:?} is {}", view.name, view.heartbeat.is_stopping ? "stopping" : "up");
  on_change_();
}

void ServerMonitor::handle_failure(ServerId server, const Status& error) {
  servers_[server].is_silent = get_errno(error) == ETIMEDOUT;
  view_[server].refuses_connections = get_errno(error) == ECONNREFUSED;
  heartbeat_finished_.notify_all();
  if (std::exchange(view_[server].liveness, ServerState::kDown) == ServerState::kDown) return;
  log_warning("server {:?} is down: {}", view_[server].name, get_message(error));
  on_change_();
}

void ServerMonitor::handle_tick() {
  tick_timer_.start(options_.heartbeat_interval, [this] { handle_tick(); });
  const TimePoint now = runtime_.clock.now();
  if (now >= late_answer_expiry_) late_answer_ticks_ = 0;
  const uint32_t timeout_ticks = get_timeout_ticks();
  const bool polls_removed_servers = ++tick_count_ % kRemovedServerPollDivisor == 0;
  for (ServerId id = 0; id < servers_.size(); ++id) {
    ServerView& view = view_[id];
    ServerLink& link = servers_[id].link;
    const bool is_down = view.liveness == ServerState::kDown;
    if (is_down && view.mode == ServerMode::kRemoved && !polls_removed_servers) continue;
    servers_[id].queue_delay -= servers_[id].queue_delay / kQueueDelayMemoryTicks;
    const uint32_t reply_timeout_ticks = get_reply_timeout_ticks(id);
    link.handle_tick(is_down ? 2 * count_ticks(options_.failure_timeout) : timeout_ticks,
                     std::max(timeout_ticks, reply_timeout_ticks));
    view.is_map_overdue = link.get_map_update_ticks() >= reply_timeout_ticks;
    view.silent_round_count = link.get_silent_ticks();
    if (view.is_healthy()) view.last_healthy_time = now;
  }
  round_timer_.start(options_.heartbeat_interval / 4, [=, this] { finish_round(now); });
}

void ServerMonitor::finish_round(TimePoint start_time) {
  meter_.add_reports(view_);
  for (ServerId id = 0; id < view_.size(); ++id) {
    servers_[id].queue_delay = std::max(servers_[id].queue_delay, meter_.get_samples()[id].delay);
    if (!view_[id].is_answering() || view_[id].heartbeat_time >= start_time) continue;
    ServerLink& link = servers_[id].link;
    link.probe_server();
    if (meter_.get_samples()[id].has_progress) link.record_sign_of_life();
    view_[id].silent_round_count = link.get_silent_ticks();
  }
  estimator_.add_samples(meter_.get_samples(), runtime_.clock.now());
  if (on_round_) on_round_();
}

uint32_t ServerMonitor::count_ticks(Duration duration) const {
  return std::max<uint32_t>(2, duration / options_.heartbeat_interval);
}

// Late answers, and silence of many servers at once, point to overload rather than to a failure.
uint32_t ServerMonitor::get_timeout_ticks() const {
  const uint32_t base_ticks = count_ticks(options_.failure_timeout);
  size_t late_count = 0;
  for (ServerId id = 0; id < servers_.size(); ++id) {
    if (view_[id].is_answering() && 2 * servers_[id].link.get_silent_ticks() >= base_ticks) {
      ++late_count;
    }
  }
  if (late_count > std::max<size_t>(1, servers_.size() / 4)) return 2 * base_ticks;
  return std::clamp(4 * late_answer_ticks_, base_ticks, 2 * base_ticks);
}

// A link that drops large packets holds a reply back for good, and a queue only for its length.
uint32_t ServerMonitor::get_reply_timeout_ticks(ServerId server) const {
  return count_ticks(std::clamp(kQueueDelayRatio * servers_[server].queue_delay,
                                options_.request_timeout,
                                kMaxReplyRequestTimeouts * options_.request_timeout));
}

// When a silent server answers again, it may be this manager that was cut off. The others then get
// one more timeout in which to answer, so that their groups are not failed over in the meantime.
void ServerMonitor::retry_silent_servers() {
  for (ServerId id = 0; id < servers_.size(); ++id) {
    MonitoredServer& server = servers_[id];
    if (!server.is_silent || std::exchange(server.was_retried, true)) continue;
    hit_probe<"manager.silent_server_retried">();
    view_[id].liveness = ServerState::kUnknown;
    server.link.reconnect();
  }
}

void ServerMonitor::update_map(ServerId server) {
  ServerLink& link = servers_[server].link;
  const Revision revision = std::max(view_[server].heartbeat.map_revision, link.get_map_revision());
  if (!view_[server].is_answering() || !state_.is_current() ||
      revision >= state_.map.get_revision() || link.is_map_update_outstanding()) {
    return;
  }
  const auto [update, is_new] = map_updates_.try_emplace(revision);
  if (is_new) update->second.delta = state_.map.get_delta(revision);
  link.send_map_update(update->second);
}

}  // namespace ldfs
