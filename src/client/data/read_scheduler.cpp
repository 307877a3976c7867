#include "client/data/read_scheduler.h"

#include "client/data/pieces.h"
#include "client/routing/router.h"
#include "common/probe.h"

namespace ldfs {
namespace {

constexpr uint64_t kMinWindowBytes = 512 * kKiB;
constexpr uint64_t kMaxWindowBytes = 64 * kMiB;
// The window grows while the latency is below this, or below twice its minimum.
constexpr Duration kTargetLatency = 50ms;
// After this long without a piece, the window and the latency say nothing about the server's load.
constexpr Duration kMinEstimateLifetime = 1s;
// The pieces that then measure a slow server again delay their calls for a tenth of the time.
constexpr int kLatenciesPerLifetime = 10;
// Under a smaller difference, a server only gets fewer pieces, since it has room less often.
constexpr int kSlowLatencyRatio = 4;
// Pieces without a reply must not block those of other groups and files for longer.
constexpr Duration kMinStallTime = 1s;
constexpr Duration kMaxStallTime = 5s;
constexpr Duration kStallCheckInterval = 100ms;

}  // namespace

ReadScheduler::Permit& ReadScheduler::Permit::operator=(Permit&& other) noexcept {
  release(/*is_answered=*/false);
  scheduler_ = std::exchange(other.scheduler_, nullptr);
  backup_ = other.backup_;
  server_ = other.server_;
  call_ = other.call_;
  cost_ = other.cost_;
  generation_ = other.generation_;
  start_time_ = other.start_time_;
  return *this;
}

void ReadScheduler::Permit::release(bool is_answered) {
  if (scheduler_ != nullptr) std::exchange(scheduler_, nullptr)->finish_piece(*this, is_answered);
}

ReadScheduler::ReadScheduler(Router& router)
    : router_(router), clock_(router.get_clock()), stall_timer_(clock_) {}

Task<ReadScheduler::Permit> ReadScheduler::wait_for_permit(GroupId group, uint64_t byte_count,
                                                           SuccessTimes::CallId call,
                                                           TimePoint& deadline,
                                                           Duration renewed_timeout) {
  const std::optional<ServerId> primary = router_.get_routes().find_primary(group);
  if (!primary) co_return Permit();
  Waiter waiter{.group = group,
                .cost = std::max(byte_count, kMinOperationBytes),
                .primary = *primary,
                .server = *primary,
                .alternative = select_backup(group)};
  waiter.permit.call_ = call;
  enqueue_waiter(waiter);
  while (waiter.queue_hook.is_linked() && clock_.now() < deadline) {
    hit_probe<"client.read_waits_for_window">();
    const Future<bool> wakeup = waiter.wakeup.emplace(clock_);
    Timer timer(clock_);
    timer.start(deadline - clock_.now(), [&] { wakeup.set_value(false); });
    if (!stall_timer_.is_pending())
      stall_timer_.start(kStallCheckInterval, [this] { check_stalls(); });
    co_await wakeup;
    const TimePoint progress_time = waiter.queue_hook.is_linked() || call != nullptr
                                        ? find_last_reply_time(group, call)
                                        : clock_.now();
    deadline = std::max(deadline, progress_time + renewed_timeout);
  }
  co_return std::move(waiter.permit);
}

TimePoint ReadScheduler::find_last_reply_time(GroupId group, SuccessTimes::CallId call) {
  const auto get_reply_time = [&](ServerId server) {
    return get_state(server).reply_times.get_time_of_other_calls(call);
  };
  const std::optional<ServerId> primary = router_.get_routes().find_primary(group);
  TimePoint time = primary ? get_reply_time(*primary) : TimePoint::min();
  for (const ServerId backup : router_.get_routes().get_backups(group))
    time = std::max(time, get_reply_time(backup));
  return time;
}

ReadScheduler::ServerState& ReadScheduler::get_state(ServerId server) {
  while (servers_.size() <= server) servers_.emplace_back().window_bytes = kMinWindowBytes;
  return servers_[server];
}

std::optional<ServerId> ReadScheduler::select_backup(GroupId group) {
  const std::span<const ServerId> backups = router_.get_routes().get_backups(group);
  if (backups.empty()) return std::nullopt;
  return backups[backup_rotation_++ % backups.size()];
}

// A server without an estimate counts as fast.
bool ReadScheduler::is_much_slower(ServerId server, ServerId other) {
  const auto get_latency = [this](ServerId id) {
    const ServerState& state = get_state(id);
    return clock_.now() < state.latency_expiry_time ? state.latency : 0s;
  };
  return get_latency(other) > 0s &&
         get_latency(server) > kSlowLatencyRatio * std::max(get_latency(other), kTargetLatency);
}

bool ReadScheduler::can_serve(const Waiter& waiter, ServerId server) {
  return server == waiter.primary || router_.prepare_backup(waiter.group, server);
}

void ReadScheduler::enqueue_waiter(Waiter& waiter) {
  if (waiter.alternative && is_much_slower(waiter.server, *waiter.alternative) &&
      can_serve(waiter, *waiter.alternative)) {
    hit_probe<"client.read_avoids_slow_server">();
    std::swap(waiter.server, *waiter.alternative);
  }
  ServerState& state = get_state(waiter.server);
  if (state.queue.empty() && state.has_room()) {
    admit_waiter(waiter, waiter.server);
  } else if (!try_use_alternative(waiter)) {
    state.queue.push_back(waiter);
    if (waiter.alternative) get_state(*waiter.alternative).offers.push_back(waiter);
  }
}

bool ReadScheduler::try_use_alternative(Waiter& waiter) {
  if (!waiter.alternative) return false;
  const ServerId server = *waiter.alternative;
  const ServerState& state = get_state(server);
  if (!state.queue.empty() || !state.has_room() || is_much_slower(server, waiter.server) ||
      !can_serve(waiter, server)) {
    return false;
  }
  hit_probe<"client.read_moved_to_idle_server">();
  admit_waiter(waiter, server);
  return true;
}

void ReadScheduler::admit_waiter(Waiter& waiter, ServerId server) {
  ServerState& state = get_state(server);
  const TimePoint now = clock_.now();
  if (state.in_flight_bytes == 0) {
    if (now >= state.progress_time + kMinEstimateLifetime) state.window_bytes = kMinWindowBytes;
    state.progress_time = now;
  }
  state.in_flight_bytes += waiter.cost;
  Permit& permit = waiter.permit;
  permit.scheduler_ = this;
  if (server != waiter.primary) permit.backup_ = server;
  permit.server_ = server;
  permit.cost_ = waiter.cost;
  permit.generation_ = state.generation;
  permit.start_time_ = now;
  waiter.queue_hook.unlink();
  waiter.offer_hook.unlink();
  if (waiter.wakeup) waiter.wakeup->set_value(true);
}

void ReadScheduler::serve_waiters(ServerId server) {
  ServerState& state = get_state(server);
  while (!state.queue.empty() && state.has_room()) admit_waiter(state.queue.front(), server);
  // The alternative may have become usable without a reply of its own, as when it has connected.
  while (!state.queue.empty() && try_use_alternative(state.queue.front())) {
  }
  while (!state.offers.empty() && state.queue.empty() && state.has_room()) {
    if (!try_use_alternative(state.offers.front())) state.offers.pop_front();
  }
}

void ReadScheduler::finish_piece(const Permit& permit, bool is_answered) {
  ServerState& state = get_state(permit.server_);
  if (is_answered) {
    const Duration latency = clock_.now() - permit.start_time_;
    record_latency(state, latency);
    state.progress_time = clock_.now();
    state.reply_times.record_success(permit.call_, state.progress_time);
    state.min_latency = std::min(state.min_latency, latency);
    if (latency > std::max(kTargetLatency, 2 * state.min_latency)) {
      state.window_bytes =
          std::max(subtract_saturating(state.window_bytes, permit.cost_ / 2), kMinWindowBytes);
    } else if (!state.has_room()) {
      state.window_bytes = std::min(state.window_bytes + permit.cost_, kMaxWindowBytes);
    }
  }
  if (permit.generation_ == state.generation) state.in_flight_bytes -= permit.cost_;
  serve_waiters(permit.server_);
}

void ReadScheduler::record_latency(ServerState& state, Duration latency) {
  const TimePoint now = clock_.now();
  state.latency += (latency - state.latency) / (now < state.latency_expiry_time ? 4 : 1);
  state.latency_expiry_time =
      now + std::max(kMinEstimateLifetime, kLatenciesPerLifetime * state.latency);
}

// The waiters of a stalled server move to their alternatives, or else start, and then wait for a
// failover as other requests do.
void ReadScheduler::check_stalls() {
  const TimePoint now = clock_.now();
  bool has_waiters = false;
  for (ServerId server = 0; server < servers_.size(); ++server) {
    ServerState& state = servers_[server];
    has_waiters |= !state.queue.empty();
    serve_waiters(server);
    const Duration stall_time = now - state.progress_time;
    if (state.queue.empty() ||
        stall_time < std::clamp(3 * state.latency, kMinStallTime, kMaxStallTime)) {
      continue;
    }
    hit_probe<"client.read_window_stalled">();
    record_latency(state, stall_time);
    while (!state.queue.empty()) {
      Waiter& waiter = state.queue.front();
      if (server == waiter.primary && waiter.alternative &&
          can_serve(waiter, *waiter.alternative)) {
        waiter.queue_hook.unlink();
        waiter.offer_hook.unlink();
        waiter.server = *std::exchange(waiter.alternative, std::nullopt);
        enqueue_waiter(waiter);
      } else {
        admit_waiter(waiter, waiter.primary);
      }
    }
    ++state.generation;
    state.in_flight_bytes = 0;
  }
  if (has_waiters) stall_timer_.start(kStallCheckInterval, [this] { check_stalls(); });
}

}  // namespace ldfs
