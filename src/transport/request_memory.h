#pragma once

#include <list>
#include <memory>
#include <optional>

#include "runtime/clock.h"

namespace ldfs {

// The memory budget that the client connections of one acceptor share. Reservations are granted in
// arrival order while less than the limit is in use, so one larger than the limit is granted too.
class RequestMemory {
 public:
  // Holds or awaits bytes until it is destroyed.
  class Reservation {
   public:
    // Without `on_grant` it is granted regardless of the limit. Otherwise `on_grant` runs if it had
    // to wait, when another reservation releases bytes, and must not create or destroy one.
    Reservation(std::shared_ptr<RequestMemory> memory, size_t frame_size, Callback on_grant = {});
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation();

    bool is_granted() const { return !queue_position_; }
    // For a granted reservation whose frame shares a buffer with others. From now on
    // `buffer_reservation` counts instead of the frame's size, until the last of them is done.
    void share_buffer(std::shared_ptr<Reservation> buffer_reservation);

   private:
    void release_bytes(size_t size);

    std::shared_ptr<RequestMemory> memory_;
    size_t size_;
    Callback on_grant_;
    std::optional<std::list<Reservation*>::iterator> queue_position_;
    std::shared_ptr<Reservation> buffer_reservation_;
  };

  RequestMemory(uint64_t limit_bytes, uint64_t small_frame_bytes)
      : limit_bytes_(limit_bytes), small_frame_bytes_(small_frame_bytes) {}

  bool is_full() const { return used_bytes_ >= limit_bytes_; }
  // Whether the additional allowance for small frames is used up as well.
  bool is_full_for_small_frames() const { return used_bytes_ >= limit_bytes_ + small_frame_bytes_; }
  bool has_waiters() const { return !waiters_.empty(); }

 private:
  uint64_t limit_bytes_;
  uint64_t small_frame_bytes_;
  uint64_t used_bytes_ = 0;
  std::list<Reservation*> waiters_;  // Empty unless is_full().
};

}  // namespace ldfs
