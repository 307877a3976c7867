#pragma once

#include <cstdint>
#include <mutex>
#include <vector>

#include "common/buffer.h"

namespace ldfs {

// Restores the kernel's order among the requests that several threads read from /dev/fuse at once.
// The kernel numbers its requests in that order, but with gaps. So a request is ready once each
// read that overlapped its own has ended, or once a request with a higher number is. Thread-safe.
class RequestSequencer {
 public:
  explicit RequestSequencer(size_t reader_count) : start_ticks_(reader_count, kNoRead) {}

  // These two enclose each read. `request` is empty if that has failed. Returns whether requests
  // have become ready.
  void start_read(size_t reader_index);
  bool finish_read(size_t reader_index, Buffer request);
  std::vector<Buffer> take_ready_requests();

 private:
  static constexpr uint64_t kNoRead = UINT64_MAX;

  struct PendingRequest {
    uint64_t number = 0;
    uint64_t end_tick = 0;  // Of its read.
    Buffer bytes;
  };

  std::mutex mutex_;  // Guards all members.
  uint64_t tick_ = 0;
  std::vector<uint64_t> start_ticks_;             // Of each reader's running read.
  std::vector<PendingRequest> pending_requests_;  // Sorted by number.
  std::vector<Buffer> ready_requests_;
};

}  // namespace ldfs
