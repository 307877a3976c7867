#include "server/cells/server_cell_network.h"

namespace ldfs {
namespace {

constexpr Duration kCheckInterval = 100ms;
constexpr Duration kSilenceTimeout = 5s;

}  // namespace

std::shared_ptr<Connection> ServerCellNetwork::connect(ServerId server) {
  const std::shared_ptr<Channel> channel = channels_.get_channel(server);
  if (!channel) return nullptr;
  Peer& peer = peers_[server];
  if (auto connection = channel->get_connection(); connection != peer.connection)
    peer = {std::move(connection)};
  return peer.connection;
}

// A server that refuses connections fails each request at once, and needs no suspicion.
bool ServerCellNetwork::is_suspected(ServerId server) {
  const Peer& peer = peers_[server];
  if (!peer.connection || peer.connection->is_closed() ||
      !peer.silence.has_unanswered_keepalive(*peer.connection, context_.now())) {
    return false;
  }
  check_liveness(server);
  return true;
}

void ServerCellNetwork::check_liveness(ServerId server) {
  Peer& peer = peers_[server];
  if (peer.connection && !peer.connection->is_closed() &&
      peer.silence.check_connection(*peer.connection, context_.now(), kCheckInterval) >=
          kSilenceTimeout) {
    peer.connection->close();
  }
}

}  // namespace ldfs
