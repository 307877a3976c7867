#include "transport/acceptor.h"

#include "common/log.h"
#include "transport/handshake.h"

namespace ldfs {

Acceptor::Acceptor(Runtime runtime, AcceptorOptions options, AcceptHandler on_accept)
    : runtime_(runtime),
      options_(std::move(options)),
      on_accept_(std::move(on_accept)),
      request_memory_(std::make_shared<RequestMemory>(options_.request_memory_bytes,
                                                      options_.small_frame_memory_bytes)) {}

StatusOr<std::unique_ptr<Acceptor>> Acceptor::listen(Runtime runtime, AcceptorOptions options,
                                                     AcceptHandler on_accept) {
  std::unique_ptr<Acceptor> acceptor(
      new Acceptor(runtime, std::move(options), std::move(on_accept)));
  auto listener = runtime.network.listen(acceptor->options_.address,
                                         [&self = *acceptor](std::unique_ptr<Stream> stream) {
                                           self.start_handshake(std::move(stream));
                                         });
  if (!listener.ok()) return listener.status();
  acceptor->listener_ = *std::move(listener);
  return acceptor;
}

void Acceptor::start_handshake(std::unique_ptr<Stream> stream, std::string_view received_bytes) {
  const uint64_t id = next_handshake_id_++;
  const AcceptorHandshake handshake(
      options_.cluster_key, runtime_.random, runtime_.release,
      [this](const Identity& identity) { return guard_.check_identity(identity); });
  auto connection =
      Connection::accept(runtime_.clock, std::move(stream), received_bytes, handshake,
                         options_.handshake_timeout, [this, id] { hand_over_connection(id); });
  connection->set_handlers({.on_close = [this, id](const Status& error) {
    log_failed_handshake(error);
    handshakes_.erase(id);
  }});
  handshakes_[id] = connection;
  connection->dispatch_frames();  // Rejects an invalid header in `received_bytes`.
}

void Acceptor::hand_over_connection(uint64_t handshake_id) {
  std::shared_ptr<Connection> connection = std::move(handshakes_.extract(handshake_id).mapped());
  connection->handlers_.reset();
  if (connection->get_peer_identity().role != Role::kServer) {
    connection->limit_requests(request_memory_);
    guard_.watch_connection(connection);
  }
  on_accept_(std::move(connection));
}

void Acceptor::log_failed_handshake(const Status& error) {
  // Anyone can connect, so the rate is limited.
  const TimePoint now = runtime_.clock.now();
  if (get_errno(error) == ECONNRESET || now < next_log_time_) return;
  next_log_time_ = now + 10s;
  log_warning("handshake failed: {:?}", get_message(error));
}

}  // namespace ldfs
