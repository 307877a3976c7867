#include "server/frontend.h"

#include <absl/algorithm/container.h>

#include "common/log.h"
#include "common/probe.h"
#include "protocol/data_messages.h"
#include "protocol/message_rules.h"
#include "transport/serve_request.h"

namespace ldfs {
namespace {

constexpr Duration kMemoryPollInterval = 250ms;

bool is_client(const Connection& connection) {
  return connection.get_peer_identity().role != Role::kServer;
}

// It precedes the reply, so a probe also fails on a link that drops only large packets to the
// client.
void return_padding(Connection& connection, const Frame& frame) {
  const StatusOr<GetFencesRequest> request = decode<GetFencesRequest>(frame.body);
  if (request.ok() && !request->padding.empty()) connection.send(*request);
}

// The payload is still in the cache of the core that has received it. The shard forwards and
// stores a large one by reference, so its own core then never loads the bytes. It reports any
// error.
void verify_large_write(Frame& frame) {
  if (frame.type != WriteRequest::kType || frame.body.size() <= kMaxPayloadChunkSize) return;
  const StatusOr<WriteRequest> request = decode<WriteRequest>(frame.body);
  if (!request.ok() || request->payload.data.size() <= kMaxPayloadChunkSize) return;
  const RangeList ranges(request->range, request->range_table);
  if (!ranges.has_valid_table()) return;
  if (auto chunks = verify_chunks(ranges, request->payload)) {
    hit_probe<"server.payload_verified_by_frontend">();
    frame.verified_chunks = *std::move(chunks);
  }
}

}  // namespace

Frontend::Frontend(LoopGroup& loops, size_t loop_index, const ServerOptions& options,
                   size_t disk_count, ConnectionQuota& quota, RevocationHandler on_revocations)
    : loops_(loops),
      loop_index_(loop_index),
      runtime_(loops.get_runtime(loop_index)),
      quota_(quota),
      on_revocations_(std::move(on_revocations)),
      memory_timer_(runtime_.clock) {
  AcceptorOptions acceptor_options{
      .cluster_key = options.cluster_key,
      .request_memory_bytes = options.request_memory_bytes * disk_count / loops.size()};
  acceptor_options.small_frame_memory_bytes /= loops.size();
  if (disk_count > 1) max_held_bytes_ = acceptor_options.request_memory_bytes * 3 / 4;
  acceptor_.emplace(
      runtime_, acceptor_options,
      [this](const std::shared_ptr<Connection>& connection) { add_connection(connection); });
}

// The shards may keep a connection for longer, and its handlers refer to this object.
Frontend::~Frontend() {
  for (const auto& [id, peer] : peers_) peer.shared->connection->close();
}

void Frontend::add_stream(std::unique_ptr<Stream> stream, const FrameHeader& first_header) {
  runtime_.network.attach_stream(*stream);
  acceptor_->start_handshake(std::move(stream), encode(first_header));
}

void Frontend::add_server(ServerId server, std::vector<Shard*> shards) {
  const auto make_grants = [&, scheduler = shards.front()->get_grant_scheduler()](bool is_read) {
    return std::make_shared<GrantService>(loops_, loop_index_, scheduler, is_read);
  };
  servers_[server] = {std::move(shards), {make_grants(false), make_grants(true)}};
  poll_memory();
}

void Frontend::remove_server(ServerId server) {
  if (const auto removed = servers_.extract(server)) {
    for (const auto& grants : removed.mapped().grants) {
      grants->fail_requests(make_unavailable_error(MessageType::kRequestGrant));
    }
  }
}

void Frontend::poll_memory() {
  memory_timer_.start(kMemoryPollInterval, [this] { poll_memory(); });
  if (!acceptor_->is_memory_exhausted()) return;
  for (const auto& [id, server] : servers_) {
    for (Shard* shard : server.shards) {
      loops_.send(loop_index_, shard->get_loop_index(), [shard] { shard->release_memory(); });
    }
  }
}

void Frontend::add_connection(const std::shared_ptr<Connection>& connection) {
  std::optional<ConnectionQuota::Permit> permit = quota_.admit_connection(*connection);
  if (!permit) return;
  if (is_client(*connection)) ++own_client_count_;
  const uint64_t id = (++accepted_count_ * loops_.size()) + loop_index_;
  Peer& peer = peers_[id];
  peer.permit = *std::move(permit);
  peer.shared =
      std::make_shared<SharedConnection>(id, loop_index_, static_cast<Owner&>(*this), connection);
  connection->set_handlers({
      .on_message = [this, &peer](Frame frame) { handle_frame(peer, std::move(frame)); },
      .on_close = [this, id](const Status&) { close_connection(id); },
  });
  if (!close_reason_.ok() && is_client(*connection)) connection->send_close_reason(close_reason_);
}

void Frontend::close_connection(uint64_t connection_id) {
  const auto peer = peers_.extract(connection_id);
  if (!peer) return;
  Connection& connection = *peer.mapped().shared->connection;
  connection.close();
  if (is_client(connection)) --own_client_count_;
  for (const auto& [id, server] : servers_) {
    for (const auto& grants : server.grants) grants->handle_close(connection_id);
  }
  for (Shard* shard : peer.mapped().shards) {
    loops_.send(loop_index_, shard->get_loop_index(),
                [shard, connection_id] { shard->close_session(connection_id); });
  }
}

void Frontend::send_close_reason_to_clients(const Status& reason) {
  close_reason_ = reason;
  for (auto& [id, peer] : peers_) {
    Connection& connection = *peer.shared->connection;
    peer.is_lingering = is_client(connection);
    if (peer.is_lingering) connection.send_close_reason(reason);
  }
}

bool Frontend::has_lingering_client() const {
  return std::ranges::any_of(peers_, [](const auto& entry) { return entry.second.is_lingering; });
}

void Frontend::handle_frame(Peer& peer, Frame frame) {
  Connection& connection = *peer.shared->connection;
  const Role role = connection.get_peer_identity().role;
  const uint64_t request_id = frame.request_id;
  if (const Status status = check_message_sender(frame.type, role); !status.ok()) {
    connection.send_error(request_id, status);
    if (request_id == 0) close_connection(peer.shared->id);
    return;
  }
  const uint16_t number = frame.destination.server_number;
  const auto server = number == 0 ? servers_.begin() : servers_.find(number - 1);
  const bool is_served = server != servers_.end();
  const Status status = is_served ? forward_frame(peer, server->second, std::move(frame))
                                  : make_unavailable_error(frame.type);
  if (status.ok()) return;
  if (request_id != 0) {
    connection.send_error(request_id, status);
  } else if (is_served || role == Role::kServer) {
    close_connection(peer.shared->id);
  }
}

Status Frontend::forward_frame(Peer& peer, LocalServer& server, Frame frame) {
  if (frame.type == SyncRevocationsRequest::kType) return sync_revocations(peer, frame);
  if (frame.type == RequestGrant::kType) {
    const StatusOr<RequestGrant> request = decode<RequestGrant>(frame.body);
    if (!request.ok()) return request.status();
    return server.get_grants(request->is_read)
        .handle_request(*peer.shared, frame.request_id, *request);
  }
  if (frame.type == GetFencesRequest::kType) return_padding(*peer.shared->connection, frame);
  StatusOr<ShardRoute> route = route_frame(frame, server.shards.size());
  if (!route.ok()) return make_decode_refusal(route.status());
  LDFS_RETURN_IF_ERROR(limit_held_bytes(server, frame));
  if (frame.type == MessageType::kWrite || frame.type == MessageType::kRead ||
      frame.type == MessageType::kAppend) {
    // The service of the piece's own kind comes last, since each sets the connection's flush delay.
    const bool is_read = frame.type == MessageType::kRead;
    server.get_grants(!is_read).handle_piece(peer.shared->id, frame);
    server.get_grants(is_read).handle_piece(peer.shared->id, frame);
  }
  if (frame.type == MessageType::kWrite || frame.type == MessageType::kAppendRecord ||
      frame.type == MessageType::kStageAppend)
    peer.shared->has_written.store(true, std::memory_order_relaxed);
  const bool is_split = route->parts.size() > 1 && frame.request_id != 0;
  if (is_split) {
    peer.split_requests[next_part_id_] = {frame.request_id, std::move(route->merge_replies),
                                          std::vector<MessageBody>(route->parts.size())};
  }
  for (ShardRoute::Part& part : route->parts) {
    frame.body = std::move(part.body);
    if (is_split) frame.request_id = next_part_id_++;
    send_to_shard(peer, *server.shards[part.shard_index], frame);
  }
  return OkStatus();
}

Status Frontend::sync_revocations(const Peer& peer, const Frame& frame) {
  StatusOr<SyncRevocationsRequest> request = decode<SyncRevocationsRequest>(frame.body);
  if (!request.ok()) return request.status();
  on_revocations_(*std::move(request), [this, id = peer.shared->id, request_id = frame.request_id](
                                           const SyncRevocationsReply& reply) {
    const auto found = peers_.find(id);
    if (found != peers_.end()) found->second.shared->connection->send_reply(request_id, reply);
  });
  return OkStatus();
}

// A stalled disk must leave request memory to the others, since they share its connections.
Status Frontend::limit_held_bytes(LocalServer& server, Frame& frame) const {
  if (!max_held_bytes_ || !frame.reservation || frame.request_id == 0) return OkStatus();
  if (*server.held_bytes >= *max_held_bytes_) {
    hit_probe<"server.disk_memory_limit">();
    return make_refusal(Refusal::kBusy, "the disk has {} bytes of requests in progress",
                        *server.held_bytes);
  }
  *server.held_bytes += frame.body.size();
  frame.reservation = {
      &server, [held_bytes = server.held_bytes, size = frame.body.size(),
                reservation = std::move(frame.reservation)](void*) { *held_bytes -= size; }};
  return OkStatus();
}

void Frontend::send_to_shard(Peer& peer, Shard& shard, Frame frame) {
  if (!absl::c_linear_search(peer.shards, &shard)) peer.shards.push_back(&shard);
  const size_t shard_loop = shard.get_loop_index();
  if (shard_loop == loop_index_) {
    shard.handle_frame(peer.shared, std::move(frame));
    return;
  }
  verify_large_write(frame);
  if (frame.reservation) {
    // The shard releases the reservation by returning it to this loop.
    frame.reservation = {&shard, [&loops = loops_, shard_loop, owner_loop = loop_index_,
                                  reservation = std::move(frame.reservation)](void*) mutable {
                           loops.send(shard_loop, owner_loop,
                                      [reservation = std::move(reservation)] {});
                         }};
  }
  loops_.send(loop_index_, shard_loop,
              [&shard, shared = peer.shared, frame = std::move(frame)]() mutable {
                shard.handle_frame(shared, std::move(frame));
              });
}

void Frontend::finish_part(uint64_t connection_id, uint64_t part_id, StatusOr<MessageBody> reply) {
  const auto peer = peers_.find(connection_id);
  if (peer == peers_.end()) return;
  auto& requests = peer->second.split_requests;
  const auto found = requests.lower_bound(part_id);
  // The request has ended if another part has failed.
  if (found == requests.end() || part_id - found->first >= found->second.replies.size()) return;
  Connection& connection = *peer->second.shared->connection;
  SplitRequest& request = found->second;
  if (reply.ok()) {
    request.replies[part_id - found->first] = *std::move(reply);
    if (++request.reply_count < request.replies.size()) return;
    request.merge_replies(request.replies, connection, request.request_id);
  } else {
    connection.send_error(request.request_id, reply.status());
  }
  requests.erase(found);
}

}  // namespace ldfs
