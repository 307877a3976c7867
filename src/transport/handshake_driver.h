#pragma once

#include <variant>

#include "transport/frame_writer.h"
#include "transport/handshake.h"

namespace ldfs {

// Runs either side of the handshake on the first frames of a connection.
class HandshakeDriver {
 public:
  using Side = std::variant<ConnectorHandshake, AcceptorHandshake>;

  explicit HandshakeDriver(Side side) : side_(std::move(side)) {}

  // Appends the answer, if there is one, to `output`.
  Status handle_frame(const Frame& frame, FrameWriter& output);

  // Empty until the handshake has succeeded. Only the acceptor learns the session.
  const std::optional<AcceptorHandshake::Peer>& get_connector() const { return connector_; }

 private:
  Side side_;
  std::optional<AcceptorHandshake::Peer> connector_;
};

}  // namespace ldfs
