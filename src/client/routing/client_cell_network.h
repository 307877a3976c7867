#pragma once

#include "client/routing/route_poller.h"
#include "parity/cell_network.h"

namespace ldfs {

// Reaches cells over the session's connections.
class ClientCellNetwork final : public CellNetwork {
 public:
  ClientCellNetwork(Clock& clock, ServerPool& pool, RoutePoller& poller)
      : clock_(clock), pool_(pool), poller_(poller) {}

  Clock& get_clock() override { return clock_; }
  std::span<const CodeTable> get_code_tables() const override {
    return pool_.get_routes().get_code_tables();
  }
  std::shared_ptr<Connection> connect(ServerId server) override;
  bool is_suspected(ServerId server) override;
  void check_liveness(ServerId server) override;
  void refresh_tables() override { poller_.request_polling(0s); }

 private:
  Clock& clock_;
  ServerPool& pool_;
  RoutePoller& poller_;
};

}  // namespace ldfs
