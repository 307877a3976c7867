#include "transport/request_throttle.h"

#include "common/probe.h"

namespace ldfs {
namespace {

// Frames up to this size carry no payload worth limiting, and may be what frees memory.
constexpr size_t kMaxSmallFrameSize = kKiB;
// Well below the silence after which a client replaces a connection.
constexpr Duration kPausedKeepaliveInterval = 100ms;
// An incomplete frame that advances more slowly than this loses its reservation.
constexpr Duration kStallCheckInterval = 50ms;
constexpr size_t kMinBytesPerStallCheck = 4 * kKiB;

}  // namespace

std::span<char> RequestThrottle::prepare_read() {
  const size_t frame_size = reader_.get_incomplete_frame_size();
  if (!reservation_ && (frame_size > kMaxSmallFrameSize || memory_->is_full_for_small_frames())) {
    reservation_ = std::make_shared<RequestMemory::Reservation>(memory_, frame_size, [this] {
      start_stall_timer();
      owner_.update_reading();
    });
    if (is_waiting()) {
      hit_probe<"transport.wait_for_memory">();
      reader_.shrink_buffer();
      start_keepalive_timer();
    }
  }
  if (is_waiting()) return {};
  return reader_.prepare_read(memory_->is_full() ? kMaxSmallFrameSize : SIZE_MAX);
}

void RequestThrottle::finish_read(size_t size) {
  bytes_since_stall_check_ += size;
  if (reservation_ && !timer_.is_pending()) start_stall_timer();
}

std::shared_ptr<void> RequestThrottle::take_reservation(const Buffer& body) {
  timer_.cancel();
  std::shared_ptr<RequestMemory::Reservation> reservation = std::exchange(reservation_, nullptr);
  if (!reservation)
    reservation = std::make_shared<RequestMemory::Reservation>(memory_, body.size());
  const std::string_view buffer = reader_.find_shared_buffer(body);
  if (buffer.empty()) return reservation;
  std::shared_ptr<RequestMemory::Reservation> buffer_reservation = buffer_reservation_.lock();
  if (std::exchange(buffer_address_, buffer.data()) != buffer.data() || !buffer_reservation) {
    buffer_reservation = std::make_shared<RequestMemory::Reservation>(memory_, buffer.size());
    buffer_reservation_ = buffer_reservation;
  }
  reservation->share_buffer(std::move(buffer_reservation));
  return reservation;
}

void RequestThrottle::cancel_reservation() {
  timer_.cancel();
  reservation_.reset();
}

// A series of short waits shares one interval, since the client's keepalive requests wait behind
// all of its frames.
void RequestThrottle::start_keepalive_timer() {
  const TimePoint now = clock_.now();
  if (keepalive_time_ + kPausedKeepaliveInterval < now)
    keepalive_time_ = now + kPausedKeepaliveInterval;
  timer_.start(std::max(keepalive_time_ - now, Duration::zero()), [this] {
    keepalive_time_ = clock_.now() + kPausedKeepaliveInterval;
    owner_.send_liveness_frame();
    start_keepalive_timer();
  });
}

void RequestThrottle::start_stall_timer() {
  bytes_since_stall_check_ = 0;
  timer_.start(kStallCheckInterval, [this] { check_for_stall(); });
}

void RequestThrottle::check_for_stall() {
  const size_t earlier_size = bytes_since_stall_check_;
  const std::weak_ptr<void> checked_reservation = reservation_;
  start_stall_timer();
  // Bytes that wait because this loop is busy are not the client's stall.
  const std::shared_ptr<void> lifetime = owner_.read_arrived_frames();
  if (!reservation_ || reservation_ != checked_reservation.lock()) return;
  // The client's keepalive requests wait behind this frame.
  owner_.send_liveness_frame();
  if (earlier_size + bytes_since_stall_check_ >= kMinBytesPerStallCheck) return;
  hit_probe<"transport.stalled_frame">();
  reader_.shrink_buffer();
  cancel_reservation();
}

}  // namespace ldfs
