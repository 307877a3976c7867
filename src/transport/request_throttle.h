#pragma once

#include "transport/frame_reader.h"
#include "transport/request_memory.h"

namespace ldfs {

// Flow control of one client connection: reserves memory before a frame is read, keeps the client
// from timing out while it waits, and takes the reservation back from a frame that stalls.
class RequestThrottle {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;

    // Reads the bytes that have arrived. The result keeps the throttle alive.
    virtual std::shared_ptr<void> read_arrived_frames() = 0;
    // is_waiting() has changed.
    virtual void update_reading() = 0;
    virtual void send_liveness_frame() = 0;
  };

  RequestThrottle(Clock& clock, std::shared_ptr<RequestMemory> memory, FrameReader& reader,
                  Owner& owner)
      : clock_(clock), memory_(std::move(memory)), reader_(reader), owner_(owner), timer_(clock) {}

  bool is_waiting() const { return reservation_ && !reservation_->is_granted(); }
  // Returns the destination of the next read, which is empty if that has to wait for memory.
  std::span<char> prepare_read();
  // Call it after a read, once the complete frames have been taken.
  void finish_read(size_t size);
  // Returns the reservation of the frame that has just become complete. It covers all memory that
  // `body` keeps allocated.
  std::shared_ptr<void> take_reservation(const Buffer& body);
  void cancel_reservation();

 private:
  void start_keepalive_timer();
  void start_stall_timer();
  void check_for_stall();

  Clock& clock_;
  std::shared_ptr<RequestMemory> memory_;
  FrameReader& reader_;
  Owner& owner_;
  std::shared_ptr<RequestMemory::Reservation> reservation_;  // For the next frame.
  // For the buffer at `buffer_address_`, while any frame in it is in progress.
  std::weak_ptr<RequestMemory::Reservation> buffer_reservation_;
  const char* buffer_address_ = nullptr;
  TimePoint keepalive_time_ = TimePoint::min();  // When the next one is due.
  size_t bytes_since_stall_check_ = 0;
  Timer timer_;  // The next keepalive or the next stall check.
};

}  // namespace ldfs
