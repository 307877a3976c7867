#include "node/standby_listener.h"

namespace ldfs {

StandbyListener::StandbyListener(Runtime runtime, AcceptorOptions options,
                                 std::function<std::string()> get_reason)
    : get_reason_(std::move(get_reason)),
      acceptor_(Acceptor::listen(runtime, std::move(options),
                                 std::bind_front(&StandbyListener::accept_connection, this))) {}

void StandbyListener::accept_connection(std::shared_ptr<Connection> connection) {
  const auto position = connections_.insert(connections_.end(), std::move(connection));
  const auto refuse_request = [this, position](const Frame& frame) {
    (*position)->send_error(frame.request_id, make_status(EAGAIN, get_reason_()));
  };
  (*position)->set_handlers(
      {refuse_request, [this, position](const Status&) { connections_.erase(position); }});
}

}  // namespace ldfs
