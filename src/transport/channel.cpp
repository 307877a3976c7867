#include "transport/channel.h"

#include "transport/handshake.h"

namespace ldfs {

Channel::Channel(Runtime runtime, std::string address, Credential credential,
                 Destination destination)
    : runtime_(runtime),
      address_(std::move(address)),
      credential_(std::move(credential)),
      destination_(destination),
      session_nonce_(generate_nonce(runtime.random)) {}

std::shared_ptr<Connection> Channel::get_connection() {
  if (!connection_ || connection_->is_closed()) {
    connection_ =
        Connection::connect(runtime_, address_, credential_, session_nonce_, {}, destination_);
  }
  return connection_;
}

void Channel::close() {
  if (connection_) std::exchange(connection_, nullptr)->close();
}

}  // namespace ldfs
