// An authenticated, framed and checksummed connection that carries messages, requests and replies.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <memory>
#include <string>

#include "common/codec.h"
#include "protocol/credential.h"
#include "runtime/future.h"
#include "runtime/runtime.h"
#include "transport/call_table.h"
#include "transport/frame_reader.h"
#include "transport/frame_writer.h"
#include "transport/request_throttle.h"

namespace ldfs {

class AcceptorHandshake;

// Handlers and callbacks run from the event loop, never inside a call to the connection, and may
// close it or drop the last reference. None runs after close() or destruction.
class Connection final : public std::enable_shared_from_this<Connection>,
                         private RequestThrottle::Owner {
 public:
  // Either may be empty.
  struct Handlers {
    absl::AnyInvocable<void(Frame)> on_message;
    // The connection failed. Runs after the callbacks of the unanswered calls.
    absl::AnyInvocable<void(Status)> on_close;
  };

  // Returns at once; what is sent before the handshake ends is queued. Connections with the same
  // credential and `session_nonce` have the same session. The nonce must be random and secret.
  // `destination` applies to the frames that are sent without one.
  static std::shared_ptr<Connection> connect(Runtime runtime, const std::string& address,
                                             const Credential& credential, SessionId session_nonce,
                                             Handlers handlers, Destination destination = {},
                                             const std::string& client_name = {});
  ~Connection() override;

  void set_handlers(Handlers handlers);

  // Frames go out in order, batched at the end of the loop iteration, without a copy of large
  // buffers. On a closed connection they are dropped.
  template <typename Message>
  void send(const Message& message, std::optional<Destination> destination = std::nullopt) {
    send_frame(Message::kType, 0, message, destination);
  }
  template <typename Reply>
  void send_reply(uint64_t request_id, const Reply& reply) {
    if (request_id != 0) send_frame(MessageType::kReply, request_id, reply);
  }
  void send_error(uint64_t request_id, const Status& error);
  // For a type that the receiver does not handle. Answers a request with ENOSYS, and ignores a
  // message that has no reply.
  void reject_message(const Frame& frame);
  // Sends frames that were encoded elsewhere.
  void send_frames(FrameWriter frames);

  // Until the next call, frames wait for more to join them: for at most `max_delay`, and only while
  // they are few bytes. With 0, which is the initial value, the waiting frames go out.
  void set_flush_delay(Duration max_delay);
  // Sends the waiting frames at the end of the loop iteration, and keeps the delay for later ones.
  void flush_delayed_frames();
  bool has_delayed_frames() const { return flush_delay_ && flush_delay_->timer.is_pending(); }

  // `on_reply` gets the reply, the peer's error or the connection's error, in which case
  // is_closed() is true. It is dropped without a call on close() and on destruction, and if the
  // connection is closed already.
  template <typename Request>
  void start_call(const Request& request,
                  absl::AnyInvocable<void(StatusOr<typename Request::Reply>)> on_reply,
                  std::optional<Destination> destination = std::nullopt) {
    if (is_closed()) return;
    calls_.add_call(send_request(request, destination),
                    [on_reply = std::move(on_reply)](const StatusOr<MessageBody>& body) mutable {
                      on_reply(decode_reply<Request>(body));
                    });
  }
  // As start_call(). Also fails with ETIMEDOUT after `timeout`, and with ECONNRESET on close(). The
  // task keeps the connection alive.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call(
      Request request, Duration timeout, std::optional<Destination> destination = std::nullopt) {
    return run_call<Request>(shared_from_this(), std::move(request), timeout, destination);
  }
  // As call(), without a copy of `request`, which must outlive the task. `reply_destination` gets
  // the data of a ReplyWithData, and its memory is revoked when the task ends or is destroyed.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call_borrowed(
      const Request& request, Duration timeout, Destination destination,
      std::shared_ptr<ReplyDestination> reply_destination = nullptr) {
    return run_call<Request, const Request&>(shared_from_this(), request, timeout, destination,
                                             std::move(reply_destination));
  }

  // Resets the connection and discards unsent frames.
  void close();
  // Makes the peer close the connection, and fail its calls with `error`.
  void send_close_reason(const Status& error);
  // Tells the peer the cause first, if the kernel takes it at once.
  void close_with_error(const Status& error);
  // Thread-safe. Any thread may destroy a connection after close().
  bool is_closed() const { return is_closed_.load(std::memory_order_relaxed); }
  // Whether the handshake has succeeded. It stays true after a close, so false then means that no
  // frame was transmitted.
  bool is_established() const { return is_established_; }
  // The version that the handshake has selected, or 0 before that.
  uint16_t get_wire_version() const { return wire_version_; }
  // Thread-safe. The size of the frames that the kernel has not accepted yet.
  size_t get_unsent_bytes() const;

  // Of an accepted connection. Thread-safe.
  const Identity& get_peer_identity() const { return peer_identity_; }
  const SessionId& get_session() const { return session_; }
  std::string_view get_peer_name() const { return peer_name_ ? *peer_name_ : std::string_view(); }

  // The time since bytes last arrived, or since the connection was created.
  Duration get_idle_time() const { return clock_.now() - receive_time_; }
  // Makes a live peer send bytes.
  void send_keepalive();

 private:
  friend class Acceptor;
  friend class CredentialGuard;
  struct HandshakeState;
  struct FlushDelay {
    explicit FlushDelay(Clock& clock) : timer(clock), receipt_timer(clock) {}

    Timer timer;
    Timer receipt_timer;  // Pending while a receipt waits for other frames.
    TimePoint receipt_deadline;
    Duration duration{};
  };

  Connection(Clock& clock, std::unique_ptr<Stream> stream);
  // `received_bytes` were read from `stream` already, and are less than a frame.
  static std::shared_ptr<Connection> accept(Clock& clock, std::unique_ptr<Stream> stream,
                                            std::string_view received_bytes,
                                            const AcceptorHandshake& handshake, Duration timeout,
                                            Callback on_established);
  void limit_requests(std::shared_ptr<RequestMemory> memory);

  template <typename Body>
  void send_frame(MessageType type, uint64_t request_id, const Body& body,
                  std::optional<Destination> destination = std::nullopt) {
    if (is_closed()) return;
    get_send_queue().append_frame(type, request_id, body, destination.value_or(destination_));
    schedule_flush();
  }
  template <typename Request>
  uint32_t send_request(const Request& request, std::optional<Destination> destination) {
    const uint32_t request_id = calls_.allocate_request_id();
    send_frame(Request::kType, request_id, request, destination);
    return request_id;
  }
  template <typename Request>
  static StatusOr<typename Request::Reply> decode_reply(const StatusOr<MessageBody>& body) {
    return body.ok() ? decode<typename Request::Reply>(*body) : body.status();
  }
  template <typename Request, typename Parameter = Request>
  static Task<StatusOr<typename Request::Reply>> run_call(
      std::shared_ptr<Connection> self, Parameter request, Duration timeout,
      std::optional<Destination> destination,
      std::shared_ptr<ReplyDestination> reply_destination = nullptr) {
    if (self->is_closed()) co_return self->close_error_;
    const uint32_t request_id = self->send_request(request, destination);
    if (reply_destination)
      self->reply_destinations_->add_destination(request_id, reply_destination);
    const absl::Cleanup revoke_memory = [&] {
      if (!reply_destination) return;
      self->reply_destinations_->remove_destination(request_id);
      reply_destination->revoke_memory();
    };
    co_return decode_reply<Request>(
        co_await self->calls_.wait_for_reply(self->clock_, request_id, timeout));
  }

  // An event that runs handlers holds one reference. Returns whether that is the only one left.
  bool is_unowned() const { return weak_from_this().use_count() == 1; }

  // Returns the queue for new frames.
  FrameWriter& get_send_queue();
  void schedule_flush();
  void post_flush();
  void flush_frames();
  void lend_buffers();
  void send_receipt(uint64_t request_id);
  void watch_stream();

  std::shared_ptr<void> read_arrived_frames() override;
  void read_frames();
  // Returns false if the connection ended.
  bool dispatch_frames();
  size_t get_max_frame_size() const;
  void dispatch_frame(Frame frame);
  void continue_handshake(const Frame& frame);

  bool is_reading_paused() const;
  void update_reading() override;
  void send_liveness_frame() override;

  // As close_with_error(), but runs the handlers.
  void reject_peer(const Status& error);
  void fail(const Status& error);
  void release_resources(const Status& error);

  Clock& clock_;
  // An open connection has one of these two.
  std::unique_ptr<Stream> stream_;
  std::unique_ptr<HandshakeState> handshake_;  // Null once established or closed.
  std::shared_ptr<Handlers> handlers_;
  Identity peer_identity_;
  SessionId session_{};
  std::unique_ptr<std::string> peer_name_;  // Null unless a client has named itself.
  Status close_error_;

  FrameReader reader_;
  FrameWriter writer_;
  CallTable calls_;
  std::shared_ptr<ReplyDestinationTable> reply_destinations_;  // Null if it was accepted.
  std::unique_ptr<RequestThrottle> throttle_;                  // Set only if the peer is a client.
  Destination destination_;
  uint32_t read_quantum_;
  TimePoint receive_time_;
  size_t bytes_since_flush_ = 0;             // Received ones.
  std::unique_ptr<FlushDelay> flush_delay_;  // Null until the first delay.

  std::atomic<size_t> unsent_bytes_ = 0;
  std::atomic<bool> is_closed_ = false;
  uint16_t wire_version_ = 0;
  bool is_established_ = false;
  bool is_reading_enabled_ = true;
  bool is_flush_pending_ = false;  // A flush is posted, or waits for the stream to be writable.
};

}  // namespace ldfs
