#pragma once

#include <atomic>
#include <optional>

#include "fuse/client_pool.h"
#include "fuse/request_sequencer.h"
#include "runtime/threaded_loop_group.h"

namespace ldfs {

// Reads the kernel's requests and passes them in order to the main loop. The last loops read them
// while `clients` uses I/O threads and several callers send data. Otherwise the handover costs
// more than it saves. Stop `group` before destroying it.
class RequestReader {
 public:
  // The loops that it needs at the end of a group with I/O threads.
  static constexpr size_t kLoopCount = 3;
  // Gets each request, and at last an error, which is ENODEV after an unmount.
  using Handler = absl::AnyInvocable<void(StatusOr<Buffer>)>;

  // `device` is a non-blocking descriptor of /dev/fuse.
  RequestReader(ThreadedLoopGroup& group, ClientPool& clients, int device, Handler handler);

  // Afterwards `device` may be closed. Requests that have been read still reach the handler.
  void stop();

 private:
  struct Reader {
    size_t loop_index = 0;
    bool is_enabled = false;  // For the main loop.
    // These belong to the reader's loop.
    std::unique_ptr<Watch> watch;
    Buffer buffer;
  };

  // These run on the loop of the reader `index`.
  void update_watch(size_t index, bool is_enabled);
  void read_requests(size_t index);
  void send_error(size_t index, Status error);

  void deliver_requests();
  void record_request(const Buffer& request);
  // With a `loop_count` of 0, the main loop reads.
  void enable_loops(size_t loop_count);

  ThreadedLoopGroup& group_;
  ClientPool& clients_;
  int device_;
  Handler handler_;
  std::vector<Reader> readers_;  // The first is on the main loop.
  RequestSequencer sequencer_;
  // Until these times, one other loop reads, and all of them.
  TimePoint one_loop_expiry_ = TimePoint::min();
  TimePoint all_loops_expiry_ = TimePoint::min();
  uint32_t last_writer_id_ = 0;
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace ldfs
