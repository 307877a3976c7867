#pragma once

#include <map>
#include <memory>
#include <string>

#include "server/group_table.h"
#include "transport/channel.h"

namespace ldfs {

// One connection to each other server, opened on demand. Traffic that must not queue behind other
// traffic uses its own instance.
class PeerChannels {
 public:
  PeerChannels(ServerContext& context, const GroupTable& groups)
      : context_(context), groups_(groups) {}

  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call(ServerId server, Request request, Duration timeout) {
    const std::shared_ptr<Channel> channel = get_channel(server);
    if (!channel) co_return make_error(EAGAIN, "server {} has no address in the map", server);
    co_return co_await channel->call(std::move(request), timeout);
  }
  // Returns null if the map has no address of `server`.
  std::shared_ptr<Channel> get_channel(ServerId server);

 private:
  struct Peer {
    std::string address;
    std::shared_ptr<Channel> channel;
  };

  ServerContext& context_;
  const GroupTable& groups_;
  std::map<ServerId, Peer> peers_;
};

// Returns an empty string if the entry of `server` has not arrived yet.
std::string find_server_address(const ClusterMap& map, ServerId server);

}  // namespace ldfs
