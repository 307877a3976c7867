#pragma once

#include <atomic>

#include "mpiio/access.h"
#include "mpiio/error.h"
#include "mpiio/failure_record.h"

namespace ldfs::mpiio {

// The I/O of one nonblocking call.
struct BackgroundTransfer {
  // These two exist until `is_finished`.
  const MountFile& file;
  FailureRecord& failures;
  Access access;
  // These two are valid once `is_finished`.
  int64_t byte_count = 0;
  SavedError error;
  std::atomic<bool> is_finished = false;
  bool is_awaited = false;  // Guarded by the mutex of the queue.

  // Records the result, and sets `is_finished`.
  void finish();
};

using TransferList = std::vector<std::shared_ptr<BackgroundTransfer>>;

bool can_share_list(const BackgroundTransfer& first, const BackgroundTransfer& second);
// Accesses for which this adds up to at most preload::kSlotSize are one request to the mount.
size_t estimate_slot_usage(const Access& access);
// Sets the results of `transfers`, which can share a list, but not `is_finished`.
void run_as_one_list(const TransferList& transfers);

}  // namespace ldfs::mpiio
