#pragma once

#include "transport/connection.h"

namespace ldfs {

// Opens one stream to `server`, as a tunnel through the peer of `relay`; see relay_messages.h. The
// stream may outlive this object.
class RelayNetwork final : public Network {
 public:
  RelayNetwork(Clock& clock, std::shared_ptr<Connection> relay, ServerId server)
      : clock_(clock), relay_(std::move(relay)), server_(server) {}

  StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                             AcceptHandler on_accept) override;
  std::unique_ptr<Stream> connect(const std::string& address) override;

 private:
  Clock& clock_;
  std::shared_ptr<Connection> relay_;
  ServerId server_;
};

}  // namespace ldfs
