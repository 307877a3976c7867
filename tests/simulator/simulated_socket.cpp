#include "simulator/simulated_socket.h"

#include <array>
#include <utility>

#include "common/checksum.h"

namespace ldfs {
namespace {

// Arrival times are multiples of this, so that one loop iteration can see several I/O events.
constexpr Duration kArrivalGranularity = 10us;
// The duration of a loop iteration whose handler leaves bytes unread.
constexpr Duration kIterationTime = 1us;
// A write of one packet passes the queue of a rate-limited host, as with fair queueing.
constexpr size_t kMaxUnqueuedSize = 1500;
// Linux's first retransmission timeouts. Both double with each attempt.
constexpr Duration kMinRetransmissionTimeout = 200ms;
constexpr Duration kSynTimeout = 1s;
constexpr Duration kMaxRetransmissionTimeout = 120s;

}  // namespace

class SimulatedSocket::OwningStream final : public Stream {
 public:
  explicit OwningStream(std::shared_ptr<SimulatedSocket> socket) : socket_(std::move(socket)) {}
  OwningStream(const OwningStream&) = delete;
  OwningStream& operator=(const OwningStream&) = delete;
  ~OwningStream() override {
    socket_->close();
    socket_->handlers_.reset();
  }

  void set_handlers(Callback on_readable, Callback on_writable) override {
    socket_->handlers_ = std::make_shared<Handlers>(std::move(on_readable), std::move(on_writable));
    socket_->schedule_handlers();
  }
  void set_reading_enabled(bool is_enabled) override {
    socket_->is_reading_enabled_ = is_enabled;
    socket_->schedule_handlers(kIterationTime);
  }
  StatusOr<size_t> read(std::span<char> destination) override { return socket_->read(destination); }
  StatusOr<size_t> write(std::span<const std::string_view> sources) override {
    return socket_->write(sources);
  }
  bool is_closed_by_peer() override { return socket_->is_reset_delivered_; }

 private:
  std::shared_ptr<SimulatedSocket> socket_;
};

std::unique_ptr<Stream> SimulatedSocket::connect(SimulatedHost& source, SimulatedHost& destination,
                                                 const SimulatedNetwork::Binding& binding) {
  const auto sockets = std::make_shared<std::array<SimulatedSocket, 2>>();
  for (SimulatedSocket& socket : *sockets) {
    socket.allocation_ = sockets;
    socket.id_ = source.network_.next_socket_id_++;
  }
  auto& [initiator, acceptor] = *sockets;
  initiator.host_ = &source;
  initiator.peer_ = &acceptor;
  acceptor.host_ = &destination;
  acceptor.peer_ = &initiator;
  acceptor.binding_ = &binding;
  acceptor.state_ = State::kAccepting;
  acceptor.add_loss_delay(1);
  acceptor.schedule_arrival();
  return initiator.open_stream();
}

void SimulatedSocket::close() {
  if (std::exchange(state_, State::kClosed) == State::kClosed) return;
  host_->sockets_.erase(host_position_);
  SimulatedNetwork& network = get_network();
  const bool is_reachable = peer_->is_reachable_from_peer();
  if (!peer_->is_held_ &&
      (!is_reachable || network.random_.draw_bool(network.options_.discard_on_close_probability))) {
    const uint64_t end_offset = network.random_.draw_between(
        peer_->delivered_offset_,
        is_reachable ? peer_->get_sent_offset() : peer_->delivered_offset_);
    peer_->buffer_.resize(end_offset - peer_->buffer_offset_);
    peer_->arrived_offset_ = std::min(peer_->arrived_offset_, end_offset);
  }
  if (host_->has_power_) send_reset();
}

void SimulatedSocket::retransmit() {
  SimulatedNetwork& network = get_network();
  const Duration now = network.events_.now();
  if (!is_blocked_) block_time_ = now;
  is_blocked_ = true;
  if (!is_reachable_from_peer()) {
    network.blocked_receivers_.push_back(share());
    return;
  }
  const auto resume = [self = share()] {
    self->is_blocked_ = false;
    self->schedule_arrival();
  };
  if (!network.options_.has_retransmission_backoff) {
    resume();
    return;
  }
  const bool is_connecting = state_ == State::kAccepting || state_ == State::kConnecting;
  Duration time = block_time_;
  for (Duration timeout = is_connecting ? kSynTimeout : kMinRetransmissionTimeout; time < now;
       timeout *= 2) {
    time += timeout;
  }
  network.events_.schedule(time - now, resume);
}

size_t SimulatedSocket::get_free_space() const {
  const size_t capacity = get_network().options_.buffer_size;
  return capacity - std::min(capacity, get_sent_offset() - read_offset_);
}

bool SimulatedSocket::is_reachable_from_peer() const {
  return get_network().is_reachable(*peer_->host_, *host_) &&
         !(has_dropped_packet_ && get_network().drops_large_packets(*peer_->host_, *host_));
}

bool SimulatedSocket::is_readable() const {
  return state_ != State::kClosed &&
         (is_reset_delivered_ || (is_reading_enabled_ && read_offset_ < delivered_offset_));
}

bool SimulatedSocket::is_writable() const {
  return state_ != State::kClosed && is_waiting_to_write_ &&
         (is_reset_delivered_ || (state_ == State::kEstablished && peer_->get_free_space() > 0));
}

Status SimulatedSocket::make_reset_error() const {
  return is_refused_ ? make_error(ECONNREFUSED, "Connection refused")
                     : make_error(ECONNRESET, "Connection reset by peer");
}

StatusOr<size_t> SimulatedSocket::read(std::span<char> destination) {
  if (state_ == State::kClosed || (is_reset_delivered_ && read_offset_ == delivered_offset_)) {
    return make_reset_error();
  }
  const size_t size = std::min(destination.size(), delivered_offset_ - read_offset_);
  const std::span<char> unread = std::span(buffer_).subspan(read_offset_ - buffer_offset_);
  std::copy_n(unread.data(), size, destination.data());
  read_offset_ += size;
  host_->received_bytes_ += size;
  if (const auto remainder = unread.subspan(size); remainder.size() <= buffer_.size() / 4) {
    buffer_ = std::vector(remainder.begin(), remainder.end());
    buffer_offset_ = read_offset_;
  }
  peer_->schedule_handlers(kIterationTime);
  return size;
}

StatusOr<size_t> SimulatedSocket::write(std::span<const std::string_view> sources) {
  if (state_ == State::kClosed || is_reset_delivered_) return make_reset_error();
  SimulatedNetwork& network = get_network();
  size_t total_size = 0;
  for (const std::string_view source : sources) total_size += source.size();
  size_t size = state_ == State::kEstablished ? std::min(total_size, peer_->get_free_space()) : 0;
  if (size > 1 && network.random_.draw_bool(network.options_.short_write_probability)) {
    size = network.random_.draw_between(1, size - 1);
  }
  if (size > 0) {
    std::vector<char>& buffer = peer_->buffer_;
    const size_t new_size = buffer.size() + size;
    if (buffer.empty()) buffer.reserve(size);
    for (const std::string_view source : sources) {
      const std::string_view prefix = source.substr(0, new_size - buffer.size());
      buffer.insert(buffer.end(), prefix.begin(), prefix.end());
    }
    const std::span<char> accepted = std::span(buffer).last(size);
    network.events_.extend_trace(compute_crc32c({accepted.data(), size}));
    host_->sent_bytes_ += size;
    if (size > kMaxUnqueuedSize) {
      peer_->has_dropped_packet_ |= network.drops_large_packets(*host_, *peer_->host_);
      peer_->last_arrival_time_ =
          std::max(peer_->last_arrival_time_, network.add_transfer(*host_, *peer_->host_, size));
    }
    peer_->add_loss_delay((size + kMaxUnqueuedSize - 1) / kMaxUnqueuedSize);
    peer_->schedule_arrival();
    if (network.interceptor_) network.interceptor_(get_outgoing_flow(), accepted);
  }
  if (size < total_size) {
    is_waiting_to_write_ = true;
    schedule_handlers(kArrivalGranularity);
  }
  return size;
}

std::unique_ptr<Stream> SimulatedSocket::open_stream() {
  host_position_ = host_->sockets_.insert(host_->sockets_.end(), this);
  return std::make_unique<OwningStream>(share());
}

void SimulatedSocket::send_reset() {
  if (!std::exchange(peer_->is_reset_sent_, true)) peer_->schedule_arrival();
}

// The first retransmission of data takes a round trip, as a fast retransmit or a tail loss probe
// does. Each further one waits for a timeout, which a lost acknowledgement causes too.
void SimulatedSocket::add_loss_delay(size_t packet_count) {
  SimulatedNetwork& network = get_network();
  const double probability = network.get_loss_probability(*peer_->host_, *host_);
  if (probability == 0) return;
  const double round_trip_probability = 1 - ((1 - probability) * (1 - probability));
  const bool is_connecting = state_ == State::kAccepting || state_ == State::kConnecting;
  Duration delay{};
  for (size_t packet = 0; packet < packet_count; ++packet) {
    if (!network.random_.draw_bool(probability)) continue;
    delay += is_connecting ? kSynTimeout : 2 * network.options_.max_latency;
    for (Duration timeout = is_connecting ? 2 * kSynTimeout : kMinRetransmissionTimeout;
         timeout < kMaxRetransmissionTimeout && network.random_.draw_bool(round_trip_probability);
         timeout *= 2) {
      delay += timeout;
    }
  }
  last_arrival_time_ = std::max(last_arrival_time_, network.events_.now()) + delay;
}

void SimulatedSocket::schedule_arrival() {
  SimulatedNetwork& network = get_network();
  const SimulatedNetworkOptions& options = network.options_;
  const Duration now = network.events_.now();
  const Duration time =
      now + host_->extra_latency_ + peer_->host_->extra_latency_ +
      network.random_.draw_duration(options.min_latency,
                                    std::max(options.min_latency, options.max_latency));
  last_arrival_time_ =
      std::max(last_arrival_time_, time - time % kArrivalGranularity + kArrivalGranularity);
  network.events_.schedule(last_arrival_time_ - now, [self = share(), offset = get_sent_offset(),
                                                      has_reset = is_reset_sent_] {
    self->arrived_offset_ = std::min(offset, self->get_sent_offset());
    self->has_reset_arrived_ = has_reset;
    self->deliver_arrivals();
  });
}

void SimulatedSocket::deliver_arrivals() {
  if (is_held_ || is_blocked_) return;
  if (!is_reachable_from_peer()) {
    retransmit();
    return;
  }
  deliver_bytes();
  is_reset_delivered_ = is_reset_delivered_ || has_reset_arrived_;
  schedule_handlers();
}

void SimulatedSocket::deliver_bytes() {
  if (state_ == State::kAccepting) accept_connection();
  if (state_ == State::kConnecting) state_ = State::kEstablished;
  if (state_ == State::kClosed) send_reset();
  if (!is_reset_delivered_) delivered_offset_ = std::max(delivered_offset_, arrived_offset_);
}

void SimulatedSocket::accept_connection() {
  if (binding_->on_accept.expired() || binding_->host != host_) {
    state_ = State::kClosed;
    peer_->is_refused_ = true;
    return;
  }
  state_ = State::kEstablished;
  peer_->add_loss_delay(1);
  peer_->schedule_arrival();
  get_network().events_.schedule(
      0ns,
      [weak_handler = binding_->on_accept, stream = open_stream()]() mutable {
        if (const auto on_accept = weak_handler.lock()) (*on_accept)(std::move(stream));
      },
      &host_->owner_);
}

void SimulatedSocket::schedule_handlers(Duration delay) {
  if (!handlers_ || are_handlers_scheduled_ || (!is_readable() && !is_writable())) return;
  are_handlers_scheduled_ = true;
  get_network().events_.schedule(delay, [self = share()] { self->run_handlers(); }, &host_->owner_);
}

void SimulatedSocket::run_handlers() {
  // The copies of `handlers_` keep a running handler alive if it destroys the stream.
  if (const auto handlers = handlers_; is_writable()) {
    is_waiting_to_write_ = false;
    if (handlers->on_writable) handlers->on_writable();
  }
  if (const auto handlers = handlers_; is_readable() && handlers->on_readable) {
    handlers->on_readable();
  }
  are_handlers_scheduled_ = false;
  schedule_handlers(kIterationTime);
}

SimulatedHost& NetworkFlow::get_source() const { return *receiver_->peer_->host_; }

SimulatedHost& NetworkFlow::get_destination() const { return *receiver_->host_; }

NetworkFlow NetworkFlow::get_reverse() const { return receiver_->get_outgoing_flow(); }

uint64_t NetworkFlow::get_id() const { return receiver_->id_; }

size_t NetworkFlow::get_undelivered_size() const {
  return receiver_->get_sent_offset() - receiver_->delivered_offset_;
}

uint64_t NetworkFlow::get_sent_offset() const { return receiver_->get_sent_offset(); }

void NetworkFlow::hold() const { receiver_->is_held_ = true; }

void NetworkFlow::release_bytes(uint64_t end_offset) const {
  receiver_->arrived_offset_ = std::min(end_offset, get_sent_offset());
  receiver_->deliver_bytes();
  receiver_->schedule_handlers();
}

void NetworkFlow::release() const {
  const bool has_sender = receiver_->peer_->state_ != SimulatedSocket::State::kAccepting;
  if (std::exchange(receiver_->is_held_, false) && has_sender) receiver_->schedule_arrival();
}

void NetworkFlow::reset() const {
  receiver_->is_reset_delivered_ = true;
  receiver_->schedule_handlers();
}

}  // namespace ldfs
