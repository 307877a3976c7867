#include "transport/request_memory.h"

namespace ldfs {
namespace {

// An estimate of the receiver's state for one request.
constexpr size_t kRequestOverhead = 512;

}  // namespace

RequestMemory::Reservation::Reservation(std::shared_ptr<RequestMemory> memory, size_t frame_size,
                                        Callback on_grant)
    : memory_(std::move(memory)),
      size_(frame_size + kRequestOverhead),
      on_grant_(std::move(on_grant)) {
  if (on_grant_ && memory_->is_full()) {
    queue_position_ = memory_->waiters_.insert(memory_->waiters_.end(), this);
  } else {
    memory_->used_bytes_ += size_;
  }
}

RequestMemory::Reservation::~Reservation() {
  if (queue_position_) {
    memory_->waiters_.erase(*queue_position_);
    return;
  }
  release_bytes(size_);
}

void RequestMemory::Reservation::share_buffer(std::shared_ptr<Reservation> buffer_reservation) {
  buffer_reservation_ = std::move(buffer_reservation);
  release_bytes(size_ - kRequestOverhead);
}

void RequestMemory::Reservation::release_bytes(size_t size) {
  size_ -= size;
  memory_->used_bytes_ -= size;
  while (memory_->has_waiters() && !memory_->is_full()) {
    Reservation& waiter = *memory_->waiters_.front();
    memory_->waiters_.pop_front();
    memory_->used_bytes_ += waiter.size_;
    waiter.queue_position_.reset();
    waiter.on_grant_();
  }
}

}  // namespace ldfs
