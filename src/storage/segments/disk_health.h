#pragma once

#include <memory>

#include "runtime/clock.h"
#include "runtime/disk.h"

namespace ldfs::storage {

inline constexpr Duration kResourceRetryDelay = 200ms;

// Whether `status` reports a shortage of space, descriptors or memory, which may end.
bool is_resource_shortage(const Status& status);

// Reads exactly `length` bytes. Blocks that are past the end of the file or that repeatedly fail
// with EIO read as zeros, so that checksums confine the damage.
Task<StatusOr<Buffer>> read_or_zero_fill(std::shared_ptr<File> file, uint64_t offset,
                                         size_t length);

// Latches the first write error, after which the disk's contents are unknown and all writes fail.
class DiskHealth {
 public:
  // `on_failure` runs once, from the event loop.
  DiskHealth(Clock& clock, Callback on_failure)
      : clock_(clock), report_failure_(clock, std::move(on_failure)) {}

  const Status& get_status() const { return status_; }
  void set_failed(const Status& status);
  // Waits out a resource shortage. Any other error is latched.
  Task<Status> write_durably(std::shared_ptr<File> file, uint64_t offset,
                             std::vector<Buffer> parts);
  bool has_blocked_write() const { return blocked_write_count_ > 0; }

 private:
  Clock& clock_;
  Status status_;
  size_t blocked_write_count_ = 0;
  DeferredCall report_failure_;
};

// Runs `tasks` concurrently to completion and returns the first error.
Task<Status> run_concurrently(Clock& clock, std::vector<Task<Status>> tasks);

}  // namespace ldfs::storage
