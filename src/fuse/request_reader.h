#pragma once

#include <atomic>

#include "runtime/io_loops.h"
#include "runtime/threaded_loop_group.h"

namespace ldfs {

// Reads the kernel's requests and passes them in order to the main loop. Another loop reads them
// while `io_loops` is active and they carry data: for short ones, the handover costs more than it
// saves. Stop `group` before destroying it.
class RequestReader {
 public:
  // Gets each request, and at last an error, which is ENODEV after an unmount.
  using Handler = absl::AnyInvocable<void(StatusOr<Buffer>)>;

  // `device` is a non-blocking descriptor of /dev/fuse.
  RequestReader(ThreadedLoopGroup& group, IoLoops& io_loops, int device, Handler handler);

  // Afterwards `device` may be closed. Requests that have been read still reach the handler.
  void stop();

 private:
  // These run on the loop `index`.
  void start_reading(size_t index);
  void read_requests(size_t index);
  Buffer take_request(size_t size);
  void send_request(size_t index, StatusOr<Buffer> request);

  void choose_loop(size_t request_size);

  ThreadedLoopGroup& group_;
  IoLoops& io_loops_;
  int device_;
  Handler handler_;
  size_t other_index_;
  size_t current_index_ = IoLoops::kMainLoop;
  TimePoint large_request_expiry_ = TimePoint::min();
  bool is_moving_ = false;
  std::atomic<bool> is_stopped_ = false;
  std::vector<std::unique_ptr<Watch>> watches_;  // By loop.
  Buffer buffer_;                                // Belongs to the loop that reads.
};

}  // namespace ldfs
