#include "server/relay_service.h"

#include "common/probe.h"
#include "protocol/packet_size.h"
#include "protocol/relay_messages.h"
#include "server/replication/peer_channels.h"

namespace ldfs {
namespace {

// The share of one credential is enough for 4,096 nodes.
constexpr uint64_t kMaxTunnelCount = 5464;
// A tunnel takes a second descriptor, from the part of the DescriptorBudget that is not assigned.
constexpr uint64_t kConnectionsPerTunnel = 5;
// Unwritten bytes hold request memory, so a tunnel whose server stops reading ends.
constexpr Duration kWriteTimeout = 2s;
constexpr Duration kReportDuration = 1s;

}  // namespace

RelayService::RelayService(ServerContext& context, const GroupTable& groups)
    : context_(context),
      groups_(groups),
      quota_(std::min(kMaxTunnelCount,
                      context.options.max_client_connections / kConnectionsPerTunnel)) {}

Status RelayService::handle_frame(const std::shared_ptr<Session>& session, Frame frame) {
  const auto found = tunnels_.find(session->id);
  if ((frame.type == MessageType::kOpenRelay) != (found == tunnels_.end())) {
    return make_error(EPROTO, "a connection has one tunnel, which OpenRelay starts");
  }
  if (frame.type == MessageType::kOpenRelay) return open_tunnel(session, frame);
  Tunnel& tunnel = found->second;
  const bool is_read = frame.type == MessageType::kReadRelay;
  if ((is_read ? tunnel.read_request_ids.size() : tunnel.writes.size()) >= kMaxRelayChunkCount) {
    return make_error(EPROTO, "the tunnel has {} unanswered requests", kMaxRelayChunkCount);
  }
  if (is_read) {
    tunnel.read_request_ids.push_back(frame.request_id);
    tunnel.stream->set_reading_enabled(true);
    return OkStatus();
  }
  StatusOr<WriteRelayRequest> request = decode<WriteRelayRequest>(frame.body);
  if (!request.ok()) return request.status();
  if (request->bytes.size() > kMaxRelayChunkSize) {
    return make_error(EPROTO, "the chunk has {} bytes, expected at most {}", request->bytes.size(),
                      kMaxRelayChunkSize);
  }
  frame.body = MessageBody(std::move(request->bytes));
  tunnel.writes.push_back(std::move(frame));
  forward_writes(tunnel);
  return OkStatus();
}

void RelayService::handle_close(const Session& session) {
  const uint64_t credential_id = session.connection->get_peer_identity().credential_id;
  if (tunnels_.erase(session.id) != 0) quota_.release(credential_id);
}

void RelayService::report_tunnels(std::map<ServerId, PeerReport>& reports) {
  std::erase_if(unanswered_open_times_, [this](const auto& entry) {
    return entry.second + kReportDuration < context_.now();
  });
  for (const auto& [server, time] : unanswered_open_times_) {
    reports[server].has_unanswered_tunnel = true;
  }
}

Status RelayService::open_tunnel(const std::shared_ptr<Session>& session, const Frame& frame) {
  const StatusOr<OpenRelayRequest> request = decode<OpenRelayRequest>(frame.body);
  if (!request.ok()) return request.status();
  const std::string address = find_server_address(groups_.get_map(), request->server);
  if (address.empty()) return make_error(EINVAL, "server {} is not in the map", request->server);
  const uint64_t credential_id = session->connection->get_peer_identity().credential_id;
  if (!quota_.can_acquire(credential_id)) {
    return make_error(EAGAIN, "credential {:016x} has its share of {} tunnels", credential_id,
                      quota_.get_count(credential_id));
  }
  quota_.acquire(credential_id);
  hit_probe<"server.tunnel_opened">();
  Tunnel& tunnel = tunnels_.try_emplace(session->id, context_.runtime.clock).first->second;
  tunnel.session = session;
  tunnel.server = request->server;
  unanswered_open_times_[tunnel.server] = context_.now();
  tunnel.stream = context_.runtime.network.connect(address);
  tunnel.stream->set_reading_enabled(false);
  tunnel.stream->set_handlers([this, &tunnel] { answer_read(tunnel); },
                              [this, &tunnel] { forward_writes(tunnel); });
  session->connection->send_reply(frame.request_id, EmptyReply{});
  return OkStatus();
}

void RelayService::forward_writes(Tunnel& tunnel) {
  while (!tunnel.writes.empty()) {
    Frame& frame = tunnel.writes.front();
    const std::string_view bytes = frame.body.view();
    const StatusOr<size_t> size = tunnel.stream->write({&bytes, 1});
    if (!size.ok()) {
      close_tunnel(tunnel, size.status());
      return;
    }
    frame.body = MessageBody(frame.body.slice(*size, bytes.size() - *size));
    if (!frame.body.empty()) break;
    tunnel.session->connection->send_reply(frame.request_id, EmptyReply{});
    tunnel.writes.pop_front();
    tunnel.write_timer.cancel();
  }
  if (tunnel.writes.empty() || tunnel.write_timer.is_pending()) return;
  tunnel.write_timer.start(kWriteTimeout, [this, &tunnel] {
    close_tunnel(tunnel, make_error(ETIMEDOUT, "the server does not read from the tunnel"));
  });
}

void RelayService::answer_read(Tunnel& tunnel) {
  // Without a request, reading is disabled, so the stream has been reset.
  if (tunnel.read_request_ids.empty()) {
    close_tunnel(tunnel, make_error(ECONNRESET, "Connection reset by peer"));
    return;
  }
  Buffer bytes = Buffer::allocate(kMaxRelayChunkSize);
  const StatusOr<size_t> size = tunnel.stream->read(bytes.span());
  if (!size.ok()) {
    close_tunnel(tunnel, size.status());
  } else if (*size > 0) {
    // The handshake also passes a link that drops large packets, unlike the client's probe.
    tunnel.read_bytes += *size;
    if (tunnel.read_bytes > kMaxPacketSize) unanswered_open_times_.erase(tunnel.server);
    tunnel.session->connection->send_reply(tunnel.read_request_ids.front(),
                                           ReadRelayReply{bytes.slice(0, *size)});
    tunnel.read_request_ids.pop_front();
    tunnel.stream->set_reading_enabled(!tunnel.read_request_ids.empty());
  }
}

void RelayService::close_tunnel(Tunnel& tunnel, const Status& error) {
  const std::shared_ptr<Session> session = tunnel.session;
  for (const Frame& frame : tunnel.writes) session->connection->send_error(frame.request_id, error);
  for (const uint64_t id : tunnel.read_request_ids) session->connection->send_error(id, error);
  handle_close(*session);
}

}  // namespace ldfs
