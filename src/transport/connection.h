// An authenticated, framed and checksummed connection that carries messages, requests and replies.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "common/codec.h"
#include "protocol/credential.h"
#include "runtime/future.h"
#include "runtime/runtime.h"
#include "transport/frame_reader.h"
#include "transport/frame_writer.h"
#include "transport/request_memory.h"

namespace ldfs {

// Handlers and callbacks run from the event loop, never inside a call to the connection, and may
// close it or drop the last reference. None runs after close() or destruction.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  // Either may be empty.
  struct Handlers {
    absl::AnyInvocable<void(Frame)> on_message;
    // The connection failed. Runs after the callbacks of the unanswered calls.
    absl::AnyInvocable<void(Status)> on_close;
  };

  // Returns at once; what is sent before the handshake ends is queued. Connections with the same
  // credential and `session_nonce` have the same session. The nonce must be random and secret.
  static std::shared_ptr<Connection> connect(Runtime runtime, const std::string& address,
                                             const Credential& credential, SessionId session_nonce,
                                             Handlers handlers);
  ~Connection();

  void set_handlers(Handlers handlers);

  // Frames go out in order, batched at the end of the loop iteration, without a copy of large
  // buffers. On a closed connection they are dropped.
  template <typename Message>
  void send(const Message& message) {
    send_frame(Message::kType, 0, message);
  }
  template <typename Reply>
  void send_reply(uint64_t request_id, const Reply& reply) {
    if (request_id != 0) send_frame(MessageType::kReply, request_id, reply);
  }
  void send_error(uint64_t request_id, const Status& error);

  // `on_reply` gets the reply, the peer's error or the connection's error, in which case
  // is_closed() is true. It is dropped without a call on close() and on destruction, and if the
  // connection is closed already.
  template <typename Request>
  void start_call(const Request& request,
                  absl::AnyInvocable<void(StatusOr<typename Request::Reply>)> on_reply) {
    if (is_closed()) return;
    calls_[send_request(request)] =
        [on_reply = std::move(on_reply)](const StatusOr<Buffer>& body) mutable {
          on_reply(decode_reply<Request>(body));
        };
  }
  // As start_call(). Also fails with ETIMEDOUT after `timeout`, and with ECONNRESET on close(). The
  // task keeps the connection alive.
  template <typename Request>
  Task<StatusOr<typename Request::Reply>> call(Request request, Duration timeout) {
    return run_call(shared_from_this(), std::move(request), timeout);
  }

  // Resets the connection and discards unsent frames.
  void close();
  bool is_closed() const { return !stream_; }
  // Whether the handshake has succeeded. It stays true after a close, so false then means that no
  // frame was transmitted.
  bool is_established() const { return is_established_; }
  // The size of the frames that the kernel has not accepted yet.
  size_t get_unsent_bytes() const;

  // Of an accepted connection.
  const Identity& get_peer_identity() const { return peer_identity_; }
  const SessionId& get_session() const { return session_; }

  // The time since bytes last arrived, or since the connection was created.
  Duration get_idle_time() const { return clock_.now() - receive_time_; }
  // Makes a live peer send bytes.
  void send_keepalive();

 private:
  friend class Acceptor;
  struct HandshakeState;

  Connection(Clock& clock, std::unique_ptr<Stream> stream, HandshakeState handshake);
  static std::shared_ptr<Connection> accept(Runtime runtime, std::unique_ptr<Stream> stream,
                                            const ClusterKey& cluster_key, Duration timeout,
                                            Callback on_established);

  template <typename Body>
  void send_frame(MessageType type, uint64_t request_id, const Body& body) {
    if (!is_closed()) prepare_writer().append_frame(type, request_id, body);
  }
  template <typename Request>
  uint64_t send_request(const Request& request) {
    send_frame(Request::kType, ++last_request_id_, request);
    return last_request_id_;
  }
  template <typename Request>
  static StatusOr<typename Request::Reply> decode_reply(const StatusOr<Buffer>& body) {
    return body.ok() ? decode<typename Request::Reply>(*body) : body.status();
  }
  template <typename Request>
  static Task<StatusOr<typename Request::Reply>> run_call(std::shared_ptr<Connection> self,
                                                          Request request, Duration timeout) {
    const uint64_t request_id = self->send_request(request);
    co_return decode_reply<Request>(co_await self->wait_for_reply(request_id, timeout));
  }
  Task<StatusOr<Buffer>> wait_for_reply(uint64_t request_id, Duration timeout);

  // An event that runs handlers holds one reference. Returns whether that is the only one left.
  bool is_unowned() const { return weak_from_this().use_count() == 1; }

  // Returns the queue for new frames, and schedules their transmission.
  FrameWriter& prepare_writer();
  void schedule_flush();
  void flush_frames();

  std::span<char> prepare_read();
  void read_frames();
  // Returns false if the connection ended.
  bool dispatch_frames();
  size_t get_max_frame_size() const;
  void dispatch_frame(Frame frame);
  void finish_call(uint64_t request_id, const StatusOr<Buffer>& body);
  Status continue_handshake(const Frame& frame);
  void finish_handshake(Role connector_role);

  // Flow control of a client's requests. Returns whether the next read may proceed.
  bool admit_read();
  bool is_reading_paused() const;
  void update_reading();
  void send_liveness_frame();
  void start_keepalive_timer();
  void start_stall_timer();
  void check_for_stall();

  // Tells the peer the cause, if the kernel takes it at once, and then fails.
  void reject_peer(const Status& error);
  void fail(const Status& error);
  void release_resources(const Status& error);

  Clock& clock_;
  std::unique_ptr<Stream> stream_;
  std::unique_ptr<HandshakeState> handshake_;  // Null once established or closed.
  std::shared_ptr<Handlers> handlers_;
  Identity peer_identity_;
  SessionId session_{};
  Status close_error_;

  FrameReader reader_;
  FrameWriter writer_;
  std::map<uint64_t, absl::AnyInvocable<void(const StatusOr<Buffer>&)>> calls_;
  uint64_t last_request_id_ = 0;
  TimePoint receive_time_;
  size_t read_quantum_;

  std::shared_ptr<RequestMemory> request_memory_;            // Set only if the peer is a client.
  std::shared_ptr<RequestMemory::Reservation> reservation_;  // For the next frame.
  size_t bytes_since_stall_check_ = 0;
  Timer timer_;  // The handshake timeout, the next keepalive or the next stall check.

  bool is_established_ = false;
  bool is_reading_enabled_ = true;
  bool is_flush_pending_ = false;  // A flush is posted, or waits for the stream to be writable.
};

}  // namespace ldfs
