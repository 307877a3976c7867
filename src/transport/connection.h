// An authenticated, framed and checksummed connection that carries messages, requests and replies.
#pragma once

#include <memory>
#include <string>

#include "common/codec.h"
#include "protocol/credential.h"
#include "protocol/message_type.h"
#include "runtime/future.h"
#include "runtime/runtime.h"

namespace ldfs {

// A received message or request.
struct Frame {
  MessageType type{};
  uint64_t request_id = 0;  // 0 if the sender expects no reply.
  Buffer body;              // Pass to decode<Message>().
  // Counts against AcceptorOptions::request_memory_bytes until the last copy is dropped.
  std::shared_ptr<void> reservation;
};

// Handlers and callbacks run from the event loop, never inside a call to the connection, and may
// close it or drop the last reference. None runs after close() or destruction.
class Connection {
 public:
  struct Handlers {
    absl::AnyInvocable<void(Frame)> on_message;
    // The connection failed. Runs after the callbacks of the unanswered calls.
    absl::AnyInvocable<void(Status)> on_close;
  };

  // Returns at once; what is sent before the handshake ends is queued. Connections with the same
  // credential and `session_nonce` have the same session.
  static std::shared_ptr<Connection> connect(Runtime runtime, const std::string& address,
                                             const Credential& credential, SessionId session_nonce,
                                             Handlers handlers);

  void set_handlers(Handlers handlers);

  // Frames go out in order, batched at the end of the loop iteration, without a copy of large
  // buffers. On a closed connection they are dropped.
  template <typename Message>
  void send(const Message& message);
  template <typename Reply>
  void send_reply(uint64_t request_id, const Reply& reply);
  void send_error(uint64_t request_id, const Status& error);

  // `on_reply` gets the reply, the peer's error or the connection's error, in which case
  // is_closed() is true. It is dropped without a call on close() and on destruction.
  template <typename Request>
  void start_call(const Request& request,
                  absl::AnyInvocable<void(StatusOr<typename Request::Reply>)> on_reply);
  // As start_call(). Also fails with ETIMEDOUT after `timeout`, and with ECONNRESET on close(). The
  // task keeps the connection alive.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call(Request request, Duration timeout);

  // Resets the connection and discards unsent frames.
  void close();
  bool is_closed() const;
  bool is_established() const;
  size_t get_unsent_bytes() const;

  // Of an accepted connection.
  const Identity& get_peer_identity() const;
  const SessionId& get_session() const;

  // The time since bytes last arrived, or since the connection was created.
  Duration get_idle_time() const;
  // Makes a live peer send bytes.
  void send_keepalive();
};

}  // namespace ldfs
