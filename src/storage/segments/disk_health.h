#pragma once

#include <memory>

#include "runtime/clock.h"
#include "runtime/disk.h"

namespace ldfs::storage {

inline constexpr Duration kResourceRetryDelay = 200ms;

// Whether `status` reports a shortage of space, descriptors or memory, which may end.
bool is_resource_shortage(const Status& status);

// Latches the first failure of a disk, after which the disk's contents are unknown and all writes
// fail.
class DiskHealth {
 public:
  // `on_failure` runs once, from the event loop.
  DiskHealth(Clock& clock, Callback on_failure)
      : clock_(clock), report_failure_(clock, std::move(on_failure)) {}

  const Status& get_status() const { return status_; }
  // The latched status has errno EIO, so that no caller takes it for a resource shortage.
  void set_failed(const Status& status);
  // Waits out a resource shortage. `file` belongs to a CheckedDisk, which latches any other error.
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
