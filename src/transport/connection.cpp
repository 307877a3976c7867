#include "transport/connection.h"

#include "common/log.h"
#include "common/probe.h"
#include "protocol/message_rules.h"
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
// Until the receipt, the peer cannot reuse the buffers that it has lent. So a client's receipt for
// many bytes, of which its own packet is a small part, waits less.
constexpr Duration kMaxReceiptDelay = 100ms;
constexpr Duration kMaxLargeReceiptDelay = 10ms;
constexpr size_t kMinLargeReceiptBytes = 256 * kKiB;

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
  connection->reply_destinations_ = std::make_shared<ReplyDestinationTable>();
  connection->reader_.set_destinations(connection->reply_destinations_);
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
  if (flush_delay_) {
    flush_delay_->timer.cancel();
    flush_delay_->receipt_timer.cancel();
  }
  if (std::exchange(is_flush_pending_, true)) return;
  clock_.post_flush([weak_self = weak_from_this()] {
    if (const auto self = weak_self.lock()) self->flush_frames();
  });
}

void Connection::flush_frames() {
  if (is_closed()) return;
  bytes_since_flush_ = 0;
  lend_buffers();
  // The reading side reports a failure, after the frames that arrived before it.
  if (!writer_.write_to(*stream_).ok()) writer_ = {};
  is_flush_pending_ = writer_.get_size() > 0;
  unsent_bytes_.store(get_send_queue().get_size(), std::memory_order_relaxed);
  update_reading();
}

// The kernel does not report when it releases spliced pages, so the peer does. One that replies
// too early can read later contents of the buffers, so it must be entitled to all files.
void Connection::lend_buffers() {
  if (!is_established_ || peer_identity_.role == Role::kUser || !stream_->can_send_pages()) return;
  std::vector<BlockLoan> loans = writer_.lend_buffers();
  if (loans.empty()) return;
  const uint32_t request_id = calls_.allocate_request_id();
  writer_.append_frame(MessageType::kReceiptRequest, request_id, EmptyReply{});
  calls_.add_call(request_id,
                  [loans = std::move(loans)](const StatusOr<MessageBody>& receipt) mutable {
                    if (receipt.ok()) std::ranges::for_each(loans, &BlockLoan::finish);
                  });
}

// An acknowledgement or the next request normally follows soon, and shares the packet.
void Connection::send_receipt(uint64_t request_id) {
  writer_.append_frame(MessageType::kReply, request_id, EmptyReply{});
  if (!flush_delay_) flush_delay_ = std::make_unique<FlushDelay>(clock_);
  const bool is_large =
      peer_identity_.role != Role::kServer && bytes_since_flush_ >= kMinLargeReceiptBytes;
  const TimePoint deadline = receive_time_ + (is_large ? kMaxLargeReceiptDelay : kMaxReceiptDelay);
  Timer& timer = flush_delay_->receipt_timer;
  if (is_flush_pending_ || (timer.is_pending() && flush_delay_->receipt_deadline <= deadline))
    return;
  flush_delay_->receipt_deadline = deadline;
  timer.start(deadline - receive_time_, [this] { post_flush(); });
}

size_t Connection::get_unsent_bytes() const {
  return unsent_bytes_.load(std::memory_order_relaxed);
}

void Connection::watch_stream() {
  stream_->set_handlers([this] { read_arrived_frames(); }, [this] { flush_frames(); });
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
  bool is_drained = false;
  for (size_t total_size = 0; total_size < read_quantum_ && !is_drained && !is_reading_paused();) {
    // The reader then uses the buffer that the throttle has prepared.
    if (throttle_ && throttle_->prepare_read().empty()) break;
    const StatusOr<FrameReader::ReadResult> result = reader_.read_stream(*stream_);
    if (!result.ok()) {
      fail(result.status());
      return;
    }
    if (result->size > 0) receive_time_ = clock_.now();
    total_size += result->size;
    bytes_since_flush_ += result->size;
    if (!dispatch_frames()) return;
    if (throttle_) throttle_->finish_read(result->size);
    is_drained = result->is_short;
  }
  stream_->expect_bytes(is_drained ? reader_.count_missing_bytes() : 0);
  update_reading();
}

bool Connection::dispatch_frames() {
  bool is_peer_verified_open = false;
  while (!is_closed() && !is_unowned()) {
    auto frame = reader_.take_frame(get_max_frame_size());
    if (frame.ok() && !frame->has_value()) return true;
    if (throttle_ && !std::exchange(is_peer_verified_open, true) && stream_->is_closed_by_peer()) {
      // P5: the client may have reported these requests as failed, or have died. Its SendGuard may
      // have damaged them.
      hit_probe<"transport.frame_after_close">();
      fail(make_error(ECONNRESET, "Connection reset by peer"));
    } else if (!frame.ok()) {
      reject_peer(frame.status());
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
  } else if (frame.type == MessageType::kReceiptRequest) {
    send_receipt(frame.request_id);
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
  handshake_.reset();
  flush_delay_.reset();
  is_closed_ = true;
  unsent_bytes_ = 0;
  if (throttle_) throttle_->cancel_reservation();
  reader_ = {};
  writer_ = {};
}

}  // namespace ldfs
