#include "client/routing/server_pool.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>

#include "client/routing/relay_network.h"
#include "common/probe.h"
#include "protocol/grant_messages.h"
#include "transport/handshake.h"

namespace ldfs {
namespace {

// A host that lost power sends no reset, so a connection is confirmed after this much idle time.
constexpr Duration kMaxIdleTime = 60s;
// A connection that has left a query unanswered for this long may be in TCP's backoff.
constexpr Duration kMaxQueryTime = 1s;
// A slow server always has some keepalive unanswered, and a replacement of its connection would
// resend all requests into the same queue. So a silence must be this many round trips long.
constexpr int kMinSilentRoundTrips = 4;
constexpr Duration kDirectProbeInterval = 1s;
constexpr Duration kShareNoticeLifetime = 1s;

}  // namespace

ServerPool::ServerPool(Runtime runtime, const ClientOptions& options, Handlers handlers)
    : runtime_(runtime),
      options_(options),
      handlers_(std::move(handlers)),
      session_nonce_(generate_nonce(runtime.random)),
      relay_rotation_(runtime.random.generate_uint64()),
      changed_(runtime.clock),
      loss_detector_(
          runtime.clock,
          {.open_connection =
               [this](ServerId server) { return open_connection(server, runtime_.network); },
           .open_tunnel = [this](ServerId server) { return open_tunnel(server, loss_test_relay_); },
           .count_connected_hosts = [this] { return count_connected_hosts(); },
           .on_loss = std::bind_front(&ServerPool::bypass_link, this)}) {}

ServerPool::~ServerPool() {
  for (const Link& link : links_) {
    if (link.connection) link.connection->close();
  }
}

Status ServerPool::check_credential(std::optional<ServerId> primary) const {
  const auto is_rejected = [](const Link& link) {
    return is_credential_rejection(link.last_failure);
  };
  const auto may_accept = [](const Link& link) {
    return (link.connection && link.connection->is_established()) ||
           (!link.address.empty() && link.last_failure.ok());
  };
  if (primary && is_rejected(links_[*primary])) return links_[*primary].last_failure;
  const auto rejected = std::ranges::find_if(links_, is_rejected);
  return rejected == links_.end() || std::ranges::any_of(links_, may_accept)
             ? OkStatus()
             : rejected->last_failure;
}

std::string ServerPool::describe_server(ServerId server) const {
  return fmt::format("server {:?} at {}", links_[server].name, links_[server].address);
}

std::optional<Duration> ServerPool::find_max_delay(TimePoint time,
                                                   std::span<const ServerTime> server_times) const {
  std::optional<Duration> max_delay;
  for (const auto& [clock_id, server_time] : server_times) {
    std::optional<Duration> min_time;
    for (const Link& link : links_)
      min_time = std::max(min_time, link.clock.find_lower_bound(clock_id, time));
    if (!min_time) return std::nullopt;
    max_delay = std::max(max_delay, std::optional(server_time - *min_time));
  }
  return max_delay;
}

void ServerPool::apply_routes(const RouteDelta& delta) {
  size_t server_count = links_.size();
  for (const ServerEntry& entry : delta.servers) {
    server_count = std::max(server_count, size_t{entry.id} + 1);
  }
  // A group's entry may be newer than the delta, and name a server whose entry is still to come.
  for (const GroupRoute& route : delta.groups) {
    for (const ServerId id : route.servers) server_count = std::max(server_count, size_t{id} + 1);
  }
  links_.resize(server_count);
  for (const ServerEntry& entry : delta.servers) {
    Link& link = links_[entry.id];
    if (entry.revision <= link.revision) continue;
    server_revision_sum_ += entry.revision - link.revision;
    link.revision = entry.revision;
    link.name = entry.name;
    if (std::exchange(link.address, entry.address) != entry.address && link.connection) {
      reset_connection(entry.id, make_error(ECONNRESET, "the server's address changed"));
    }
  }
  const std::vector<ServerId> new_primaries = routes_.apply_delta(delta);
  for (const ServerId server : new_primaries) {
    links_[server].backoff = {};
    if (may_be_in_backoff(server)) {
      try_reset_connection(server, make_error(ETIMEDOUT, "no answer to a query"));
    }
  }
  if (!new_primaries.empty()) handlers_.on_primary_change();
  changed_.notify_all();
}

RouteDelta ServerPool::list_servers() const {
  RouteDelta delta;
  for (ServerId server = 0; server < links_.size(); ++server) {
    const Link& link = links_[server];
    if (link.revision != 0)
      delta.servers.push_back({server, link.revision, link.name, link.address});
  }
  return delta;
}

bool ServerPool::may_be_in_backoff(ServerId server) const {
  const Link& link = links_[server];
  const TimePoint threshold = runtime_.clock.now() - kMaxQueryTime;
  const bool has_old_query =
      (link.has_fence_query || link.has_route_query) && link.query_time <= threshold;
  const bool has_old_keepalive =
      is_silent(server) && link.check_time - link.silent_time <= threshold;
  return (has_old_query || has_old_keepalive) && link.connection->get_idle_time() >= kMaxQueryTime;
}

void ServerPool::record_query(ServerId server) {
  Link& link = links_[server];
  if (!link.has_fence_query && !link.has_route_query) link.query_time = runtime_.clock.now();
}

void ServerPool::record_fences(ServerId sender, Revision map_revision,
                               std::span<const GroupVersion> fences) {
  // A reply may be processed after its connection has ended, and must not activate a group then.
  if (!links_[sender].connection || !links_[sender].connection->is_established()) return;
  const TimePoint now = runtime_.clock.now();
  for (const auto& [group, fence] : fences) routes_.record_fence(sender, group, fence, now);
  if (map_revision > std::max(routes_.get_revision(), requested_revision_) &&
      !has_route_query(sender)) {
    requested_revision_ = map_revision;
    query_routes(sender, 0s);
  }
}

Connection& ServerPool::connect(ServerId server) {
  Link& link = links_[server];
  if (link.connection) return *link.connection;
  const auto sibling = std::ranges::find_if(
      links_, [&](const Link& other) { return other.connection && other.address == link.address; });
  if (sibling != links_.end()) {
    link.connection = sibling->connection;
    link.relay = sibling->relay;
  } else {
    adopt_connection(server, open_connection(server, runtime_.network));
  }
  return *link.connection;
}

std::shared_ptr<Connection> ServerPool::open_connection(ServerId server, Network& network) {
  return Connection::connect({runtime_.clock, network, runtime_.random, runtime_.release},
                             links_[server].address, options_.config.credential, session_nonce_, {},
                             Destination::make(server), options_.config.client_name);
}

void ServerPool::adopt_connection(ServerId server, std::shared_ptr<Connection> connection) {
  const auto handle_message = [this, server](const Frame& frame) {
    if (frame.type == ShareNotice::kType) {
      const StatusOr<ShareNotice> notice = decode<ShareNotice>(frame.body);
      if (notice.ok()) record_share_notice(notice->job);
    }
    if (frame.type != HandoverNotice::kType) return;
    const StatusOr<HandoverNotice> notice = decode<HandoverNotice>(frame.body);
    if (notice.ok()) record_fences(server, notice->handover_revision, {});
  };
  connection->set_handlers(
      {.on_message = handle_message,
       .on_close = [this, server](const Status& error) { reset_connection(server, error); }});
  links_[server].connection = std::move(connection);
}

void ServerPool::record_share_notice(JobId job) {
  hit_probe<"client.job_exceeded_its_share">();
  const TimePoint now = runtime_.clock.now();
  absl::erase_if(share_notice_times_,
                 [&](const auto& entry) { return entry.second <= now - kShareNoticeLifetime; });
  share_notice_times_[job] = now;
}

bool ServerPool::has_exceeded_share(JobId job) const {
  const auto found = share_notice_times_.find(job);
  return found != share_notice_times_.end() &&
         runtime_.clock.now() < found->second + kShareNoticeLifetime;
}

std::shared_ptr<Connection> ServerPool::open_tunnel(ServerId server, Relay& selected_relay) {
  for (size_t count = 0; count < links_.size(); ++count) {
    const auto relay = static_cast<ServerId>(++relay_rotation_ % links_.size());
    const Link& link = links_[relay];
    if (link.connection && link.connection->is_established() && !is_silent(relay) &&
        link.address != links_[server].address) {
      selected_relay = {relay, routes_.get_failover_count(relay)};
      RelayNetwork network(runtime_.clock, open_connection(relay, runtime_.network), server);
      return open_connection(server, network);
    }
  }
  return nullptr;
}

std::shared_ptr<Connection> ServerPool::open_probe(ServerId server, ConnectionProber::Path path) {
  return path == ConnectionProber::Path::kDirect ? open_connection(server, runtime_.network)
                                                 : open_tunnel(server, links_[server].probe_relay);
}

void ServerPool::try_replace_connection(ServerId server) {
  Link& link = links_[server];
  if (!link.prober || !link.prober->get_candidate().connection) return;
  const auto [successor, path] = link.prober->get_candidate();
  connect(server);  // It may get the connection of another disk of the host.
  const bool is_better = is_bypassing(link) && loss_detector_.is_lossy(link.address)
                             ? path == ConnectionProber::Path::kRelayed
                             : is_unreachable(server);
  const Reservations reservations = is_better && !successor->is_closed()
                                        ? handlers_.reserve_resends(server, successor)
                                        : Reservations::kRefused;
  if (reservations == Reservations::kRefused) link.prober->close_candidate();
  if (reservations != Reservations::kGranted) return;
  link.prober.reset();
  if (link.connection->is_established()) hit_probe<"client.connection_replaced">();
  reset_connection(server, make_error(ETIMEDOUT, "a new connection answered first"),
                   /*is_planned=*/true);
  adopt_connection(server, successor);
  if (path == ConnectionProber::Path::kRelayed) link.relay = link.probe_relay;
  query_fences(server);
}

// A tunnel ends with its relay, even in a planned stop, which makes its pieces late. The switch
// waits until no piece that could become late is in flight.
bool ServerPool::leave_tunnel(ServerId server) {
  Link& link = *std::ranges::find(links_, links_[server].connection, &Link::connection);
  const TimePoint now = runtime_.clock.now();
  if (!link.direct_prober) {
    link.direct_probe_time = now;
    link.direct_prober = std::make_unique<ConnectionProber>(
        runtime_.clock,
        ConnectionProber::Handlers{std::bind_front(&ServerPool::open_probe, this, server),
                                   [this, index = &link - links_.data()] {
                                     links_[index].direct_probe_time = runtime_.clock.now();
                                   }});
  }
  const std::shared_ptr<Connection> successor = link.direct_prober->get_candidate().connection;
  if (!successor) {
    if (now >= link.direct_probe_time + kDirectProbeInterval &&
        !link.direct_prober->is_in_series()) {
      link.direct_probe_time = now;
      link.direct_prober->probe_direct_link();
    }
    return false;
  }
  if (!successor->is_closed() &&
      handlers_.reserve_resends(server, nullptr) == Reservations::kGranted) {
    hit_probe<"client.tunnel_left">();
    reset_connection(server, make_error(ECONNRESET, "the direct link works again"),
                     /*is_planned=*/true);
    adopt_connection(server, successor);
    return true;
  }
  if (now < link.direct_probe_time + options_.stall_threshold) return true;
  link.direct_prober->close_candidate();
  return false;
}

bool ServerPool::is_connection_fresh(ServerId server) {
  if (links_[server].connection->get_idle_time() < kMaxIdleTime)
    return !links_[server].relay || !leave_tunnel(server);
  if (links_[server].relay) {
    try_reset_connection(server, make_error(ECONNRESET, "the direct link may work again"));
  }
  return false;
}

void ServerPool::query_fences(ServerId server) {
  if (links_[server].address.empty() || has_fence_query(server)) return;
  record_query(server);
  links_[server].has_fence_query = true;
  links_[server].fence_query_time = runtime_.clock.now();
  connect(server).start_call(
      GetFencesRequest{},
      [this, server, send_time = runtime_.clock.now()](StatusOr<GetFencesReply> reply) {
        links_[server].has_fence_query = false;
        links_[server].last_failure = reply.status();
        if (reply.ok()) {
          links_[server].clock.record_reply({send_time, runtime_.clock.now()}, reply->server_time);
          // In a newer map, the groups that the reply leaves out may have another primary.
          if (reply->map_revision > routes_.get_revision()) routes_.deactivate_server(server);
          record_fences(server, reply->map_revision, reply->fences);
          routes_.record_outage(server, runtime_.clock.now(), /*includes_active=*/false);
        }
        changed_.notify_all();
      },
      Destination::make(server));
}

TimePoint ServerPool::poll_fences(ServerId server) {
  if (has_fence_query(server)) return TimePoint::max();
  Backoff& backoff = links_[server].backoff;
  const TimePoint now = runtime_.clock.now();
  if (now < backoff.get_next_time()) return backoff.get_next_time();
  backoff.record_attempt(now);
  query_fences(server);
  return TimePoint::max();
}

void ServerPool::query_routes(ServerId server, Duration max_wait, Callback on_finish) {
  record_query(server);
  links_[server].has_route_query = true;
  connect(server).start_call(
      GetRoutesRequest{routes_.get_revision(), max_wait, longest_stall_},
      [this, server, on_finish = std::move(on_finish)](StatusOr<RouteDelta> delta) mutable {
        links_[server].has_route_query = false;
        links_[server].last_failure = delta.status();
        if (delta.ok()) {
          ++route_reply_count_;
          apply_routes(*delta);
        }
        if (on_finish) on_finish();
      },
      Destination::make(server));
}

bool ServerPool::poll_routes(ServerId server, Duration max_wait) {
  Link& link = links_[server];
  if (link.has_route_query) check_liveness(server);
  if (link.address.empty() || link.has_route_query || is_silent(server)) return false;
  if (!link.last_failure.ok()) {
    const TimePoint now = runtime_.clock.now();
    if (now < link.backoff.get_next_time()) return false;
    link.backoff.record_attempt(now);
  }
  query_routes(server, max_wait);
  return true;
}

void ServerPool::check_liveness(ServerId server) {
  Link& link = links_[server];
  const TimePoint now = runtime_.clock.now();
  if (now < link.check_time + get_check_interval()) return;
  const TimePoint previous_check_time = std::exchange(link.check_time, now);
  if (now > previous_check_time + kMaxQueryTime) {
    if (!is_bypassing(link)) link.prober.reset();
    link.round_trip = {};
  }
  const bool was_silent = is_silent(server);  // Before this check sends a keepalive.
  const Duration silent_time =
      link.connection ? link.silence.check_connection(*link.connection, now, get_check_interval())
                      : 0s;
  const Duration previous_silent_time = std::exchange(link.silent_time, silent_time);
  if (silent_time > options_.keepalive_timeout) {
    hit_probe<"client.dead_connection">();
    reset_connection(server, make_error(ETIMEDOUT, "no answer to keepalives"));
  } else if (link.relay && is_silent(server) &&
             routes_.get_failover_count(link.relay->server) != link.relay->failover_count) {
    hit_probe<"client.relay_failed_over">();
    reset_connection(server, make_error(ECONNRESET, "the relaying server has failed"));
  } else if (link.connection && link.connection->is_established() &&
             now - link.connection->get_idle_time() > previous_check_time) {
    link.round_trip = std::max(previous_silent_time, link.round_trip * 15 / 16);
    if (!is_bypassing(link)) link.prober.reset();
  }
  if (was_silent && is_silent(server) && !link.relay)
    loss_detector_.record_stall(server, link.address, now - link.connection->get_idle_time());
  if (is_unreachable(server)) {
    probe_unreachable_server(server);
  } else if (!is_bypassing(link)) {
    link.prober.reset();
  }
  try_replace_connection(server);
}

void ServerPool::probe_unreachable_server(ServerId server) {
  Link& link = links_[server];
  const TimePoint now = runtime_.clock.now();
  if (is_silent(server) && !link.connection->is_established()) record_outage(server);
  if (!link.prober) {
    // A piece has one reservation, so the candidates of two probers would cancel each other's.
    for (Link& sibling : links_) {
      if (!sibling.prober || sibling.address != link.address) continue;
      if (now <= sibling.check_time + 2 * get_check_interval() || is_bypassing(sibling)) return;
      sibling.prober.reset();
    }
    start_prober(server);
  }
  link.prober->handle_failed_check();
  // No failover tells a client that a server has failed after giving up its last primary.
  if (link.prober->has_failed_to_connect() && link.connection &&
      link.connection->is_established() &&
      !absl::c_linear_search(routes_.list_primaries(), server)) {
    try_reset_connection(server, make_error(ETIMEDOUT, "a former primary does not answer"));
  }
}

void ServerPool::record_transit_time(ServerId server, Duration transit_time) {
  const Link& link = links_[server];
  if (transit_time < LossDetector::kMinStallTime || link.relay || is_bypassing(link)) return;
  loss_detector_.record_stall(server, link.address, runtime_.clock.now() - transit_time);
}

void ServerPool::bypass_link(ServerId server, std::shared_ptr<Connection> tunnel) {
  Link& link = links_[server];
  if (!link.connection || link.relay) return;
  for (Link& sibling : links_) {
    if (sibling.address != link.address || &sibling == &link) continue;
    sibling.prober.reset();
    sibling.bypass_deadline = TimePoint::min();
  }
  link.bypass_deadline = runtime_.clock.now() + LossDetector::kResultLifetime;
  if (!link.prober) start_prober(server);
  try_replace_connection(server);  // Closes a direct candidate, which would exclude the tunnel.
  if (!link.prober || link.prober->get_candidate().connection) return;
  if (tunnel && !tunnel->is_closed()) {
    link.probe_relay = loss_test_relay_;
  } else {
    tunnel = open_tunnel(server, link.probe_relay);
  }
  if (tunnel) link.prober->probe_relayed_link(std::move(tunnel));
}

size_t ServerPool::count_connected_hosts() const {
  absl::flat_hash_set<const Connection*> connections;
  for (const Link& link : links_) {
    if (link.connection) connections.insert(link.connection.get());
  }
  return connections.size();
}

void ServerPool::start_prober(ServerId server) {
  links_[server].prober = std::make_unique<ConnectionProber>(
      runtime_.clock, ConnectionProber::Handlers{
                          std::bind_front(&ServerPool::open_probe, this, server),
                          std::bind_front(&ServerPool::try_replace_connection, this, server)});
}

bool ServerPool::is_unreachable(ServerId server) const {
  const Link& link = links_[server];
  const bool is_connected = link.connection && link.connection->is_established();
  if (!is_connected) return is_silent(server) || !link.last_failure.ok();
  return is_silent(server) && link.silent_time >= kMinSilentRoundTrips * link.round_trip;
}

bool ServerPool::is_silent(ServerId server) const {
  const Link& link = links_[server];
  return link.connection &&
         link.silence.has_unanswered_keepalive(*link.connection, runtime_.clock.now());
}

void ServerPool::try_reset_connection(ServerId server, const Status& reason) {
  if (handlers_.reserve_resends(server, nullptr) == Reservations::kGranted)
    reset_connection(server, reason, /*is_planned=*/true);
}

void ServerPool::reset_connection(ServerId server, const Status& reason, bool is_planned) {
  const std::shared_ptr<Connection> connection = links_[server].connection;
  if (!connection) return;
  connection->close();
  for (ServerId id = 0; id < links_.size(); ++id) {
    Link& link = links_[id];
    if (link.connection != connection) continue;
    link.connection.reset();
    link.last_failure = reason;
    link.silence = {};
    link.silent_time = {};
    link.bypass_deadline = TimePoint::min();
    link.relay.reset();
    link.direct_prober.reset();
    link.has_fence_query = false;
    link.has_route_query = false;
    routes_.deactivate_server(id);
    if (!connection->is_established()) record_outage(id);
    handlers_.on_disconnect(id, !is_planned && connection->is_established());
  }
  changed_.notify_all();
}

}  // namespace ldfs
