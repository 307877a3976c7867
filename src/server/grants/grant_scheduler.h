#pragma once

#include "server/grants/grant_window.h"

namespace ldfs {

// The flow control of one disk. Reads have their own window, because they must work while writes
// wait for a server or for space. All loops of the process share it, so it is thread-safe.
class GrantScheduler {
 public:
  explicit GrantScheduler(uint64_t min_window_bytes)
      : reads_(kReadWindowFactor * min_window_bytes), writes_(min_window_bytes) {}

  GrantWindow& get_window(bool is_read) { return is_read ? reads_ : writes_; }
  // Of the writes.
  Duration get_window_time() const { return writes_.get_window_time(); }

  Backlog get_backlog(TimePoint now) {
    const Backlog reads = reads_.get_backlog(now);
    const Backlog writes = writes_.get_backlog(now);
    return {reads.waiting_bytes + writes.waiting_bytes, reads.total_time + writes.total_time,
            reads.byte_microseconds + writes.byte_microseconds};
  }

  // See Grant::handover_revision.
  void record_handover(Revision revision) {
    const std::lock_guard lock(mutex_);
    handover_revision_ = std::max(handover_revision_.load(), revision);
  }
  Revision get_handover_revision() const { return handover_revision_; }

 private:
  // A read stays in its window until a slow client has received it.
  static constexpr uint64_t kReadWindowFactor = 8;

  GrantWindow reads_;
  GrantWindow writes_;
  std::mutex mutex_;
  std::atomic<Revision> handover_revision_ = 0;
};

}  // namespace ldfs
