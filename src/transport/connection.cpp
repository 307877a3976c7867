#include "transport/connection.h"

#include "common/log.h"
#include "common/probe.h"
#include "protocol/message_rules.h"
#include "runtime/io_loops.h"
#include "transport/frame_relay.h"
#include "transport/handshake_driver.h"

namespace ldfs {
namespace {

// A connection yields to the others after reading this much in one loop iteration.
constexpr size_t kClientReadQuantum = 256 * kKiB;
constexpr size_t kReplyReadQuantum = kMiB;
constexpr size_t kServerReadQuantum = 8 * kMiB;

// A client's requests are not read while more than this of its replies is unsent.
constexpr size_t kMaxUnsentReplyBytes = kMiB;
// A larger batch saves few further packets and system calls.
constexpr size_t kMaxDelayedBytes = 256 * kKiB;

Status decode_error(const MessageBody& body) {
  const auto reply = decode<ErrorReply>(body);
  return reply.ok() ? reply->get_status() : reply.status();
}

}  // namespace

struct Connection::HandshakeState {
  HandshakeState(Clock& clock, HandshakeDriver::Side side)
      : driver(std::move(side)), timer(clock) {}

  HandshakeDriver driver;
  Timer timer;
  Callback on_established;
  FrameWriter queued_frames;
};

Connection::Connection(Clock& clock, std::unique_ptr<Stream> stream)
    : clock_(clock),
      stream_(std::move(stream)),
      read_quantum_(kClientReadQuantum),
      receive_time_(clock.now()) {
  watch_stream();
}

Connection::~Connection() { close(); }

std::shared_ptr<Connection> Connection::connect(Runtime runtime, const std::string& address,
                                                const Credential& credential,
                                                SessionId session_nonce, Handlers handlers,
                                                Destination destination,
                                                const std::string& client_name) {
  const ConnectorHandshake handshake(credential, session_nonce, runtime.random, client_name,
                                     runtime.release);
  std::shared_ptr<Connection> connection(
      new Connection(runtime.clock, runtime.network.connect(address)));
  connection->handshake_ = std::make_unique<HandshakeState>(runtime.clock, handshake);
  connection->set_handlers(std::move(handlers));
  connection->destination_ = destination;
  connection->read_quantum_ = kReplyReadQuantum;
  connection->writer_.append_frame(HelloMessage::kType, 0, handshake.get_hello(), destination);
  connection->schedule_flush();
  return connection;
}

std::shared_ptr<Connection> Connection::accept(Clock& clock, std::unique_ptr<Stream> stream,
                                               std::string_view received_bytes,
                                               const AcceptorHandshake& handshake, Duration timeout,
                                               Callback on_established) {
  std::shared_ptr<Connection> connection(new Connection(clock, std::move(stream)));
  if (!received_bytes.empty()) {
    std::ranges::copy(received_bytes,
                      connection->reader_.prepare_read(kMaxHandshakeFrameSize).begin());
    connection->reader_.commit_read(received_bytes.size());
  }
  connection->handshake_ = std::make_unique<HandshakeState>(clock, handshake);
  connection->handshake_->on_established = std::move(on_established);
  connection->handshake_->timer.start(timeout, [&self = *connection] {
    self.shared_from_this()->reject_peer(make_error(ECONNRESET, "the handshake timed out"));
  });
  return connection;
}

void Connection::limit_requests(std::shared_ptr<RequestMemory> memory) {
  throttle_ = std::make_unique<RequestThrottle>(clock_, std::move(memory), reader_,
                                                static_cast<Owner&>(*this));
}

void Connection::set_handlers(Handlers handlers) {
  if (!is_closed()) handlers_ = std::make_shared<Handlers>(std::move(handlers));
}

void Connection::send_error(uint64_t request_id, const Status& error) {
  if (request_id != 0) send_frame(MessageType::kError, request_id, ErrorReply::make(error));
}

void Connection::reject_message(const Frame& frame) {
  if (frame.request_id != 0) send_error(frame.request_id, make_unknown_message_error(frame.type));
}

void Connection::send_keepalive() {
  // Before that, the peer's part of the handshake has the same effect.
  if (is_established_) send_frame(MessageType::kKeepaliveRequest, 0, EmptyReply{});
}

void Connection::send_frames(FrameWriter frames) {
  if (is_closed()) return;
  get_send_queue().append_frames(std::move(frames));
  schedule_flush();
}

FrameWriter& Connection::get_send_queue() {
  return handshake_ ? handshake_->queued_frames : writer_;
}

void Connection::schedule_flush() {
  const size_t queued_size = get_send_queue().get_size();
  unsent_bytes_.store(queued_size, std::memory_order_relaxed);
  if (!flush_delay_ || flush_delay_->duration == 0s || queued_size >= kMaxDelayedBytes) {
    post_flush();
  } else if (!is_flush_pending_ && !has_delayed_frames()) {
    flush_delay_->timer.start(flush_delay_->duration, [this] { post_flush(); });
  }
}

void Connection::set_flush_delay(Duration max_delay) {
  if (max_delay == 0s) {
    flush_delayed_frames();
  } else if (!flush_delay_ && !is_closed()) {
    flush_delay_ = std::make_unique<FlushDelay>(clock_);
  }
  if (flush_delay_) flush_delay_->duration = max_delay;
}

void Connection::flush_delayed_frames() {
  if (has_delayed_frames()) post_flush();
}

void Connection::post_flush() {
  if (flush_delay_) flush_delay_->timer.cancel();
  if (std::exchange(is_flush_pending_, true)) return;
  clock_.post([weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) self->flush_frames();
  });
}

void Connection::flush_frames() {
  if (is_closed()) return;
  if (io_loops_ && is_established_) {
    if (!relay_ && io_loops_->is_active()) start_relay();
    if (relay_ && !io_loops_->is_active()) try_stop_relay();
  }
  if (relay_) {
    relay_->send_frames(std::exchange(writer_, {}));
  } else if (!writer_.write_to(*stream_).ok()) {
    // The reading side reports the failure, after the frames that arrived before it.
    writer_ = {};
  }
  is_flush_pending_ = writer_.get_size() > 0;
  unsent_bytes_.store(get_send_queue().get_size(), std::memory_order_relaxed);
  update_reading();
}

size_t Connection::get_unsent_bytes() const {
  return unsent_bytes_.load(std::memory_order_relaxed) + (relay_ ? relay_->get_unsent_bytes() : 0);
}

void Connection::watch_stream() {
  stream_->set_handlers([this] { read_arrived_frames(); }, [this] { flush_frames(); });
}

void Connection::start_relay() {
  const auto handle_arrivals = [this](FrameRelay::Arrivals arrivals) {
    const std::shared_ptr<Connection> self = shared_from_this();
    receive_time_ = clock_.now();
    for (Frame& frame : arrivals.frames) {
      if (!is_closed() && !is_unowned()) dispatch_frame(std::move(frame));
    }
    if (!arrivals.error.ok() && !is_closed()) fail(arrivals.error);
  };
  relay_ = std::make_shared<FrameRelay>(io_loops_->get_group(), io_loops_->assign_socket(),
                                        handle_arrivals);
  relay_->start({std::move(stream_), std::exchange(reader_, {})});
}

void Connection::try_stop_relay() {
  std::optional<FrameRelay::Input> input = relay_->try_stop();
  if (!input) return;
  relay_.reset();
  stream_ = std::move(input->stream);
  reader_ = std::move(input->reader);
  watch_stream();
}

std::shared_ptr<void> Connection::read_arrived_frames() {
  std::shared_ptr<Connection> self = shared_from_this();
  read_frames();
  return self;
}

void Connection::read_frames() {
  if (is_reading_paused() && stream_->is_closed_by_peer()) {
    fail(make_error(ECONNRESET, "Connection reset by peer"));
    return;
  }
  for (size_t total_size = 0; total_size < read_quantum_ && !is_reading_paused();) {
    const std::span<char> destination =
        throttle_ ? throttle_->prepare_read() : reader_.prepare_read();
    if (destination.empty()) break;
    const StatusOr<size_t> size = stream_->read(destination);
    if (!size.ok()) {
      fail(size.status());
      return;
    }
    if (*size > 0) receive_time_ = clock_.now();
    reader_.commit_read(*size);
    total_size += *size;
    if (!dispatch_frames()) return;
    if (throttle_) throttle_->finish_read(*size);
    if (*size < destination.size()) break;
  }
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
    } else if (throttle_ && !std::exchange(is_peer_verified_open, true) &&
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
  return throttle_ ? kMaxClientFrameSize : kMaxServerFrameSize;
}

void Connection::dispatch_frame(Frame frame) {
  if (throttle_) frame.reservation = throttle_->take_reservation(frame.body);
  frame.arrival_time = receive_time_;
  if (frame.type == MessageType::kError && frame.request_id == 0) {
    fail(add_context(decode_error(frame.body), "rejected by the peer"));
  } else if (!is_established_) {
    continue_handshake(frame);
  } else if (frame.type == MessageType::kReply) {
    calls_.finish_call(frame.request_id, std::move(frame.body));
  } else if (frame.type == MessageType::kError) {
    calls_.finish_call(frame.request_id, decode_error(frame.body));
  } else if (frame.type == MessageType::kKeepaliveRequest) {
    send_liveness_frame();
  } else if (frame.type != MessageType::kKeepalive && handlers_ && handlers_->on_message) {
    // The copy keeps the handler alive if it replaces itself.
    std::shared_ptr(handlers_)->on_message(std::move(frame));
  } else {
    reject_message(frame);
  }
}

void Connection::continue_handshake(const Frame& frame) {
  if (const Status status = handshake_->driver.handle_frame(frame, writer_); !status.ok()) {
    reject_peer(status);
    return;
  }
  schedule_flush();
  if (!handshake_->driver.get_connector()) return;
  const std::unique_ptr<HandshakeState> handshake = std::move(handshake_);
  writer_.append_frames(std::move(handshake->queued_frames));
  peer_identity_ = handshake->driver.get_connector()->identity;
  session_ = handshake->driver.get_connector()->session;
  if (const std::string& name = handshake->driver.get_connector()->name; !name.empty()) {
    peer_name_ = std::make_unique<std::string>(name);
  }
  wire_version_ = handshake->driver.get_connector()->wire_version;
  is_established_ = true;
  if (peer_identity_.role == Role::kServer) {
    read_quantum_ = kServerReadQuantum;
    stream_->raise_priority();
  }
  if (handshake->on_established) handshake->on_established();
}

bool Connection::is_reading_paused() const {
  return throttle_ && (writer_.get_size() > kMaxUnsentReplyBytes || throttle_->is_waiting());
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

void Connection::reject_peer(const Status& error) {
  if (is_established_) log_warning("closing a connection: {}", get_message(error));
  send_close_reason(error);
  fail(error);
}

void Connection::close_with_error(const Status& error) {
  send_close_reason(error);
  close();
}

void Connection::send_close_reason(const Status& error) {
  writer_.append_frame(MessageType::kError, 0, ErrorReply::make(error));
  flush_frames();
}

void Connection::fail(const Status& error) {
  release_resources(error);
  for (bool has_calls = true; has_calls && !is_unowned();) has_calls = calls_.fail_next_call(error);
  const std::shared_ptr<Handlers> handlers = std::exchange(handlers_, nullptr);
  if (handlers && handlers->on_close && !is_unowned()) handlers->on_close(error);
}

void Connection::close() {
  if (!is_closed()) release_resources(make_error(ECONNRESET, "the connection was closed locally"));
  // Destroyed last, because they may hold the last reference to this connection.
  const auto handlers = std::exchange(handlers_, nullptr);
  calls_.drop_calls();
}

void Connection::release_resources(const Status& error) {
  close_error_ = error;
  stream_.reset();
  if (relay_) std::exchange(relay_, nullptr)->stop();
  handshake_.reset();
  flush_delay_.reset();
  is_closed_ = true;
  unsent_bytes_ = 0;
  if (throttle_) throttle_->cancel_reservation();
  reader_ = {};
  writer_ = {};
}

}  // namespace ldfs
