#include "transport/connection.h"

#include <absl/cleanup/cleanup.h>

#include <variant>

#include "common/log.h"
#include "common/probe.h"
#include "common/units.h"
#include "transport/handshake.h"

namespace ldfs {
namespace {

// A connection yields to the others after reading this much in one loop iteration.
constexpr size_t kClientReadQuantum = 32 * kKiB;
constexpr size_t kReplyReadQuantum = kMiB;
constexpr size_t kServerReadQuantum = 8 * kMiB;

// Frames up to this size carry no payload worth limiting, and may be what frees memory.
constexpr size_t kMaxSmallFrameSize = kKiB;
// A client's requests are not read while more than this of its replies is unsent.
constexpr size_t kMaxUnsentReplyBytes = kMiB;
constexpr Duration kPausedKeepaliveInterval = 200ms;
// An incomplete frame that advances more slowly than this loses its reservation.
constexpr Duration kStallCheckInterval = 50ms;
constexpr size_t kMinBytesPerStallCheck = 4 * kKiB;

ErrorReply make_error_reply(const Status& error) { return {get_errno(error), get_message(error)}; }

Status decode_error(const Buffer& body) {
  const auto reply = decode<ErrorReply>(body);
  return reply.ok() ? make_status(reply->error_number, reply->message) : reply.status();
}

}  // namespace

struct Connection::HandshakeState {
  std::variant<ConnectorHandshake, AcceptorHandshake> side;
  Callback on_established;
  FrameWriter queued_frames;
};

Connection::Connection(Clock& clock, std::unique_ptr<Stream> stream, HandshakeState handshake)
    : clock_(clock),
      stream_(std::move(stream)),
      handshake_(std::make_unique<HandshakeState>(std::move(handshake))),
      receive_time_(clock.now()),
      read_quantum_(kClientReadQuantum),
      timer_(clock) {
  stream_->set_handlers([this] { shared_from_this()->read_frames(); }, [this] { flush_frames(); });
}

Connection::~Connection() { close(); }

std::shared_ptr<Connection> Connection::connect(Runtime runtime, const std::string& address,
                                                const Credential& credential,
                                                SessionId session_nonce, Handlers handlers) {
  const ConnectorHandshake handshake(credential, session_nonce, runtime.random);
  std::shared_ptr<Connection> connection(
      new Connection(runtime.clock, runtime.network.connect(address), {handshake}));
  connection->set_handlers(std::move(handlers));
  connection->read_quantum_ = kReplyReadQuantum;
  connection->writer_.append_frame(HelloMessage::kType, 0, handshake.get_hello());
  connection->schedule_flush();
  return connection;
}

std::shared_ptr<Connection> Connection::accept(Runtime runtime, std::unique_ptr<Stream> stream,
                                               const ClusterKey& cluster_key, Duration timeout,
                                               Callback on_established) {
  std::shared_ptr<Connection> connection(
      new Connection(runtime.clock, std::move(stream),
                     {AcceptorHandshake(cluster_key, runtime.random), std::move(on_established)}));
  connection->timer_.start(timeout, [&self = *connection] {
    self.shared_from_this()->reject_peer(make_error(ECONNRESET, "the handshake timed out"));
  });
  return connection;
}

void Connection::set_handlers(Handlers handlers) {
  if (!is_closed()) handlers_ = std::make_shared<Handlers>(std::move(handlers));
}

void Connection::send_error(uint64_t request_id, const Status& error) {
  if (request_id != 0) send_frame(MessageType::kError, request_id, make_error_reply(error));
}

void Connection::send_keepalive() {
  // Before that, the peer's part of the handshake has the same effect.
  if (is_established_) send_frame(MessageType::kKeepaliveRequest, 0, EmptyReply{});
}

size_t Connection::get_unsent_bytes() const {
  return writer_.get_size() + (handshake_ ? handshake_->queued_frames.get_size() : 0);
}

Task<StatusOr<Buffer>> Connection::wait_for_reply(uint64_t request_id, Duration timeout) {
  if (is_closed()) co_return close_error_;
  const Future<StatusOr<Buffer>> reply(clock_);
  // close() destroys the callback without calling it.
  auto report_close = absl::MakeCleanup([this, reply] {
    if (is_closed()) reply.set_value(close_error_);
  });
  calls_[request_id] = [reply, report_close = std::move(report_close)](
                           const StatusOr<Buffer>& body) { reply.set_value(body); };
  const absl::Cleanup remove_call = [&] { calls_.erase(request_id); };
  Timer timer(clock_);
  timer.start(timeout, [&] {
    const Duration rounded = std::chrono::ceil<std::chrono::milliseconds>(timeout);
    reply.set_value(make_error(ETIMEDOUT, "no reply within {}", format_duration(rounded)));
  });
  co_return co_await reply;
}

FrameWriter& Connection::prepare_writer() {
  if (handshake_) return handshake_->queued_frames;
  schedule_flush();
  return writer_;
}

void Connection::schedule_flush() {
  if (std::exchange(is_flush_pending_, true)) return;
  clock_.post([weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) self->flush_frames();
  });
}

void Connection::flush_frames() {
  if (is_closed()) return;
  // The reading side reports a failure, after the frames that arrived before it.
  if (!writer_.write_to(*stream_).ok()) writer_ = {};
  is_flush_pending_ = writer_.get_size() > 0;
  update_reading();
}

std::span<char> Connection::prepare_read() {
  const bool is_memory_full = request_memory_ && request_memory_->is_full();
  return reader_.prepare_read(is_memory_full ? kMaxSmallFrameSize : SIZE_MAX);
}

void Connection::read_frames() {
  if (is_reading_paused() && stream_->is_closed_by_peer()) {
    fail(make_error(ECONNRESET, "Connection reset by peer"));
    return;
  }
  for (size_t total_size = 0; total_size < read_quantum_;) {
    if (!admit_read()) break;
    const std::span<char> destination = prepare_read();
    const StatusOr<size_t> size = stream_->read(destination);
    if (!size.ok()) {
      fail(size.status());
      return;
    }
    if (*size > 0) receive_time_ = clock_.now();
    reader_.commit_read(*size);
    bytes_since_stall_check_ += *size;
    total_size += *size;
    if (!dispatch_frames()) return;
    if (*size < destination.size()) break;
  }
  if (reservation_ && !timer_.is_pending()) start_stall_timer();
  update_reading();
}

bool Connection::dispatch_frames() {
  bool is_peer_verified_open = false;
  while (!is_closed() && !is_unowned()) {
    auto frame = reader_.take_frame(get_max_frame_size());
    if (!frame.ok()) {
      reject_peer(frame.status());
    } else if (!frame->has_value()) {
      return true;
    } else if (request_memory_ && !std::exchange(is_peer_verified_open, true) &&
               stream_->is_closed_by_peer()) {
      // P5: the client may have reported these requests as failed, or have died.
      hit_probe<"transport.frame_after_close">();
      fail(make_error(ECONNRESET, "Connection reset by peer"));
    } else {
      dispatch_frame(**std::move(frame));
    }
  }
  return false;
}

size_t Connection::get_max_frame_size() const {
  if (!is_established_) return kMaxHandshakeFrameSize;
  return request_memory_ ? kMaxClientFrameSize : kMaxServerFrameSize;
}

void Connection::dispatch_frame(Frame frame) {
  if (reservation_) {
    timer_.cancel();
    frame.reservation = std::exchange(reservation_, nullptr);
  } else if (request_memory_) {
    frame.reservation =
        std::make_shared<RequestMemory::Reservation>(request_memory_, frame.body.size());
  }
  if (frame.type == MessageType::kError && frame.request_id == 0) {
    fail(add_context(decode_error(frame.body), "rejected by the peer"));
  } else if (!is_established_) {
    if (const Status status = continue_handshake(frame); !status.ok()) reject_peer(status);
  } else if (frame.type == MessageType::kReply) {
    finish_call(frame.request_id, std::move(frame.body));
  } else if (frame.type == MessageType::kError) {
    finish_call(frame.request_id, decode_error(frame.body));
  } else if (frame.type == MessageType::kKeepaliveRequest) {
    send_liveness_frame();
  } else if (frame.type != MessageType::kKeepalive && handlers_ && handlers_->on_message) {
    // The copy keeps the handler alive if it replaces itself.
    std::shared_ptr(handlers_)->on_message(std::move(frame));
  }
}

void Connection::finish_call(uint64_t request_id, const StatusOr<Buffer>& body) {
  if (auto call = calls_.extract(request_id)) call.mapped()(body);
}

Status Connection::continue_handshake(const Frame& frame) {
  const auto* connector = std::get_if<ConnectorHandshake>(&handshake_->side);
  auto* acceptor = std::get_if<AcceptorHandshake>(&handshake_->side);
  if (connector && frame.type == ChallengeMessage::kType) {
    const auto proof = connector->answer_challenge(frame.body);
    if (!proof.ok()) return proof.status();
    writer_.append_frame(ProofMessage::kType, 0, *proof);
    writer_.append_frames(std::move(handshake_->queued_frames));
    schedule_flush();
    finish_handshake(connector->get_hello().identity.role);
  } else if (acceptor && frame.type == HelloMessage::kType && !acceptor->has_answered_hello()) {
    const auto challenge = acceptor->answer_hello(frame.body);
    if (!challenge.ok()) return challenge.status();
    writer_.append_frame(ChallengeMessage::kType, 0, *challenge);
    schedule_flush();
  } else if (acceptor && frame.type == ProofMessage::kType) {
    auto peer = acceptor->verify_proof(frame.body);
    if (!peer.ok()) return peer.status();
    peer_identity_ = std::move(peer->identity);
    session_ = peer->session;
    finish_handshake(peer_identity_.role);
  } else {
    return make_error(EPROTO, "unexpected message type {} during the handshake",
                      static_cast<int>(frame.type));
  }
  return OkStatus();
}

void Connection::finish_handshake(Role connector_role) {
  is_established_ = true;
  timer_.cancel();
  if (connector_role == Role::kServer) {
    read_quantum_ = kServerReadQuantum;
    stream_->raise_priority();
  }
  const std::unique_ptr<HandshakeState> handshake = std::move(handshake_);
  if (handshake->on_established) handshake->on_established();
}

bool Connection::admit_read() {
  if (is_reading_paused()) return false;
  if (!request_memory_ || reservation_) return true;
  const size_t frame_size = reader_.get_incomplete_frame_size();
  if (frame_size <= kMaxSmallFrameSize && !request_memory_->is_full_for_small_frames()) return true;
  reservation_ = std::make_shared<RequestMemory::Reservation>(request_memory_, frame_size, [this] {
    start_stall_timer();
    update_reading();
  });
  if (reservation_->is_granted()) return true;
  hit_probe<"transport.wait_for_memory">();
  reader_.shrink_buffer();
  start_keepalive_timer();
  return false;
}

bool Connection::is_reading_paused() const {
  return request_memory_ && (writer_.get_size() > kMaxUnsentReplyBytes ||
                             (reservation_ && !reservation_->is_granted()));
}

void Connection::update_reading() {
  const bool is_enabled = !is_reading_paused();
  if (std::exchange(is_reading_enabled_, is_enabled) != is_enabled) {
    stream_->set_reading_enabled(is_enabled);
  }
}

void Connection::send_liveness_frame() {
  if (writer_.get_size() == 0) send_frame(MessageType::kKeepalive, 0, EmptyReply{});
}

void Connection::start_keepalive_timer() {
  timer_.start(kPausedKeepaliveInterval, [this] {
    send_liveness_frame();
    start_keepalive_timer();
  });
}

void Connection::start_stall_timer() {
  bytes_since_stall_check_ = 0;
  timer_.start(kStallCheckInterval, [this] { shared_from_this()->check_for_stall(); });
}

void Connection::check_for_stall() {
  const size_t earlier_size = bytes_since_stall_check_;
  const std::weak_ptr<void> checked_reservation = reservation_;
  start_stall_timer();
  // Bytes that wait because this loop is busy are not the client's stall.
  read_frames();
  if (!reservation_ || reservation_ != checked_reservation.lock()) return;
  // The client's keepalive requests wait behind this frame.
  send_liveness_frame();
  if (earlier_size + bytes_since_stall_check_ >= kMinBytesPerStallCheck) return;
  hit_probe<"transport.stalled_frame">();
  timer_.cancel();
  reader_.shrink_buffer();
  reservation_.reset();
}

void Connection::reject_peer(const Status& error) {
  if (is_established_) log_warning("closing a connection: {}", get_message(error));
  writer_.append_frame(MessageType::kError, 0, make_error_reply(error));
  flush_frames();
  fail(error);
}

void Connection::fail(const Status& error) {
  release_resources(error);
  while (!calls_.empty() && !is_unowned()) finish_call(calls_.begin()->first, error);
  const std::shared_ptr<Handlers> handlers = std::exchange(handlers_, nullptr);
  if (handlers && handlers->on_close && !is_unowned()) handlers->on_close(error);
}

void Connection::close() {
  if (!is_closed()) release_resources(make_error(ECONNRESET, "the connection was closed locally"));
  // Destroyed last, because they may hold the last reference to this connection.
  const auto calls = std::exchange(calls_, {});
  const auto handlers = std::exchange(handlers_, nullptr);
}

void Connection::release_resources(const Status& error) {
  close_error_ = error;
  stream_.reset();
  handshake_.reset();
  timer_.cancel();
  reservation_.reset();
  reader_ = {};
  writer_ = {};
}

}  // namespace ldfs
