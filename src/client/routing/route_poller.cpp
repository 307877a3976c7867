#include "client/routing/route_poller.h"

#include "common/probe.h"

namespace ldfs {
namespace {

// Longer than a failover, so that one sends no clients to the managers.
constexpr Duration kMaxWaitWithoutManagers = 5s;
constexpr Duration kManagerQueryInterval = 1s;
constexpr Duration kManagerQueryTimeout = 10s;
constexpr int kMaxUnansweredPolls = 3;
constexpr Duration kNoSourceDelay = 10ms;

}  // namespace

RoutePoller::RoutePoller(Runtime runtime, const ClientOptions& options, ServerPool& pool,
                         ManagerChannel& managers)
    : clock_(runtime.clock),
      poll_duration_(options.stall_threshold),
      prefers_connected_(options.serves_some_primaries),
      pool_(pool),
      managers_(managers),
      rotation_(runtime.random.generate_uint64()) {}

void RoutePoller::request_polling(Duration wait_time, size_t source_count) {
  source_count_ = std::max(source_count_, source_count);
  const bool has_servers = pool_.get_server_count() > 0;
  if (!has_servers || wait_time >= kMaxWaitWithoutManagers) start_manager_query();
  polling_deadline_ = clock_.now() + poll_duration_;
  if (has_servers && server_task_.empty()) server_task_.spawn(poll_servers());
}

Task<> RoutePoller::poll_servers() {
  while (clock_.now() < polling_deadline_) {
    const TimePoint start_time = clock_.now();
    const bool has_map = pool_.get_routes().get_revision() != 0;
    const std::optional<ServerId> source = start_next_poll();
    if (!source) co_await sleep_for(clock_, kNoSourceDelay);
    // A reply that comes after this deadline is still applied.
    const TimePoint deadline = start_time + poll_duration_ * 5 / 4;
    while (source && pool_.has_route_query(*source) && clock_.now() < deadline) {
      co_await pool_.get_change_condition().wait_for(deadline - clock_.now());
    }
    // No request has stalled, so a further poll would only cost a connection.
    if (!has_map && pool_.get_routes().get_revision() != 0) break;
    const uint64_t reply_count = pool_.get_route_reply_count();
    const bool is_answered = std::exchange(seen_reply_count_, reply_count) != reply_count;
    unanswered_time_ =
        is_answered ? 0s : unanswered_time_ + std::min(clock_.now(), deadline) - start_time;
    if (unanswered_time_ >= kMaxUnansweredPolls * poll_duration_) {
      hit_probe<"client.no_route_source">();
      start_manager_query();
    }
  }
}

std::optional<ServerId> RoutePoller::start_next_poll() {
  size_t source_count = std::exchange(source_count_, 0);
  // Among fewer, too many might be cut off from the managers.
  if (prefers_connected_) source_count = std::min(source_count, kSmallClusterSize - 1);
  size_t connected_count = 0;
  for (ServerId server = 0; source_count != SIZE_MAX && server < pool_.get_server_count(); ++server)
    connected_count += pool_.get_connection(server) ? 1 : 0;
  if (connected_count > source_count) {
    if (const auto server = poll_next_server(/*needs_connection=*/true)) return server;
  }
  return poll_next_server(/*needs_connection=*/false);
}

std::optional<ServerId> RoutePoller::poll_next_server(bool needs_connection) {
  for (size_t count = 0; count < pool_.get_server_count(); ++count) {
    const auto server = static_cast<ServerId>(++rotation_ % pool_.get_server_count());
    if (needs_connection && !pool_.get_connection(server)) continue;
    if (pool_.poll_routes(server, poll_duration_)) return server;
  }
  return std::nullopt;
}

void RoutePoller::start_manager_query() {
  if (!manager_task_.empty() || clock_.now() < next_manager_time_) return;
  next_manager_time_ = clock_.now() + kManagerQueryInterval;
  manager_task_.spawn(query_managers());
}

Task<> RoutePoller::query_managers() {
  GetRoutesRequest request{pool_.get_routes().get_revision()};
  if (pool_.get_server_count() == 0) request.source_seed = rotation_;
  const StatusOr<RouteDelta> delta = co_await managers_.call(request, kManagerQueryTimeout);
  if (is_credential_refusal(delta.status())) {
    refusal_ = delta.status();
    refusal_time_ = clock_.now();
  }
  if (!delta.ok()) co_return;
  // If these servers do not answer, the manager must send the map.
  if (delta->revision == 0 && !delta->servers.empty()) next_manager_time_ = clock_.now();
  pool_.apply_routes(*delta);
}

}  // namespace ldfs
