#include "client/server_pool.h"

#include "common/probe.h"
#include "transport/handshake.h"

namespace ldfs {

ServerPool::ServerPool(Runtime runtime, const ClientOptions& options, Handlers handlers)
    : runtime_(runtime),
      options_(options),
      handlers_(std::move(handlers)),
      session_nonce_(generate_nonce(runtime.random)),
      changed_(runtime.clock) {}

ServerPool::~ServerPool() {
  for (const Link& link : links_) {
    if (link.connection) link.connection->close();
  }
}

std::string ServerPool::describe_server(ServerId server) const {
  return fmt::format("server {:?} at {}", links_[server].name, links_[server].address);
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
    link.revision = entry.revision;
    link.name = entry.name;
    if (std::exchange(link.address, entry.address) != entry.address && link.connection) {
      reset_connection(entry.id, make_error(ECONNRESET, "the server's address changed"));
    }
  }
  const std::vector<ServerId> new_primaries = routes_.apply_delta(delta);
  for (const ServerId server : new_primaries) links_[server].backoff = {};
  if (!new_primaries.empty()) handlers_.on_primary_change();
  changed_.notify_all();
}

void ServerPool::record_fences(ServerId sender, Revision map_revision,
                               std::span<const GroupVersion> fences) {
  // A reply may be processed after its connection has ended, and must not activate a group then.
  if (!links_[sender].connection || !links_[sender].connection->is_established()) return;
  for (const auto& [group, fence] : fences) routes_.record_fence(sender, group, fence);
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
  } else {
    link.connection = Connection::connect(
        runtime_, link.address, options_.config.credential, session_nonce_,
        {.on_close = [this, server](const Status& error) { reset_connection(server, error); }});
    link.connection->set_io_loops(options_.io_loops);
  }
  return *link.connection;
}

void ServerPool::query_fences(ServerId server) {
  if (links_[server].address.empty() || has_fence_query(server)) return;
  links_[server].has_fence_query = true;
  connect(server).start_call(
      GetFencesRequest{},
      [this, server](StatusOr<GetFencesReply> reply) {
        links_[server].has_fence_query = false;
        links_[server].last_failure = reply.status();
        if (reply.ok()) {
          // In a newer map, the groups that the reply leaves out may have another primary.
          if (reply->map_revision > routes_.get_revision()) routes_.deactivate_server(server);
          record_fences(server, reply->map_revision, reply->fences);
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

void ServerPool::query_routes(ServerId server, Duration max_wait) {
  links_[server].has_route_query = true;
  connect(server).start_call(
      GetRoutesRequest{routes_.get_revision(), max_wait},
      [this, server](StatusOr<RouteDelta> delta) {
        links_[server].has_route_query = false;
        links_[server].last_failure = delta.status();
        if (!delta.ok()) return;
        ++route_reply_count_;
        apply_routes(*delta);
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
  if (link.connection &&
      link.silence.check_connection(*link.connection, now, get_check_interval()) >
          options_.keepalive_timeout) {
    hit_probe<"client.dead_connection">();
    reset_connection(server, make_error(ETIMEDOUT, "no answer to keepalives"));
  }
}

bool ServerPool::is_silent(ServerId server) const {
  const Link& link = links_[server];
  return link.connection &&
         link.silence.has_unanswered_keepalive(*link.connection, runtime_.clock.now());
}

void ServerPool::reset_connection(ServerId server, const Status& reason) {
  const std::shared_ptr<Connection> connection = links_[server].connection;
  if (!connection) return;
  connection->close();
  for (ServerId id = 0; id < links_.size(); ++id) {
    Link& link = links_[id];
    if (link.connection != connection) continue;
    link.connection.reset();
    link.last_failure = reason;
    link.silence = {};
    link.has_fence_query = false;
    link.has_route_query = false;
    routes_.deactivate_server(id);
    handlers_.on_disconnect(id);
  }
  changed_.notify_all();
}

}  // namespace ldfs
