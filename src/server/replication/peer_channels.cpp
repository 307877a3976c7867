#include "server/replication/peer_channels.h"

namespace ldfs {

std::string find_server_address(const ClusterMap& map, ServerId server) {
  return server < map.get_servers().size() ? map.get_servers()[server].address : std::string();
}

std::shared_ptr<Channel> PeerChannels::get_channel(ServerId server) {
  const std::string address = find_server_address(groups_.get_map(), server);
  if (address.empty()) return nullptr;
  Peer& peer = peers_[server];
  if (peer.address != address) {
    // With equal shard counts, this is the peer's shard for all groups of this one.
    const Destination destination = Destination::make(server, context_.shard_index);
    peer = {address,
            std::make_shared<Channel>(context_.runtime, address, context_.credential, destination)};
  }
  return peer.channel;
}

}  // namespace ldfs
