#pragma once

#include "parity/cell_network.h"
#include "server/replication/peer_channels.h"

namespace ldfs {

// Reaches cells over a shard's own connections, which no other traffic waits for.
class ServerCellNetwork final : public CellNetwork {
 public:
  ServerCellNetwork(ServerContext& context, const GroupTable& groups)
      : context_(context), groups_(groups), channels_(context, groups) {}

  Clock& get_clock() override { return context_.runtime.clock; }
  std::span<const CodeTable> get_code_tables() const override {
    return groups_.get_map().get_code_tables();
  }
  std::shared_ptr<Connection> connect(ServerId server) override;
  bool is_suspected(ServerId server) override;
  void check_liveness(ServerId server) override;
  void refresh_tables() override {}  // The managers send them.

 private:
  struct Peer {
    std::shared_ptr<Connection> connection;
    SilenceDetector silence;
  };

  ServerContext& context_;
  const GroupTable& groups_;
  PeerChannels channels_;
  std::map<ServerId, Peer> peers_;
};

}  // namespace ldfs
