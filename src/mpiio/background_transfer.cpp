#include "mpiio/background_transfer.h"

namespace ldfs::mpiio {
namespace {

// Lower than for a blocking call, since several threads may have such a list.
constexpr int64_t kMaxListRangeCount = 2 * preload::kMaxQueuedRanges;
// With this much of the slot counted for each range, a batch has at most kMaxQueuedRanges.
constexpr int64_t kRangeCost = preload::kSlotSize / preload::kMaxQueuedRanges;

void run_alone(BackgroundTransfer& transfer) {
  transfer.error = save_error([&] {
    transfer.byte_count =
        transfer_independently(transfer.file, transfer.access, kMaxListRangeCount);
  });
}

}  // namespace

void BackgroundTransfer::finish() {
  failures.add_result(access, error);
  is_finished = true;
}

bool can_share_list(const BackgroundTransfer& first, const BackgroundTransfer& second) {
  return &first.file == &second.file && first.access.operation == second.access.operation;
}

size_t estimate_slot_usage(const Access& access) {
  const int64_t length = std::min<int64_t>(access.get_length(), preload::kSlotSize);
  return length + kRangeCost * std::max(access.view.get_range_limit(length),
                                        access.memory.get_range_limit(length));
}

void run_as_one_list(const TransferList& transfers) {
  BackgroundTransfer& first = *transfers.front();
  if (transfers.size() == 1) {
    run_alone(first);
    return;
  }
  int64_t missing_count = 0;
  const SavedError error = save_error([&] {
    IoList list;
    for (const auto& transfer : transfers) {
      list.add_part(transfer->access, 0, transfer->access.get_length());
      missing_count += transfer->access.get_length();
    }
    missing_count -= first.file.transfer_list(first.access.operation, list.ranges, list.vectors);
  });
  for (const auto& transfer : transfers) {
    transfer->error = error;
    if (error.error_class != MPI_SUCCESS) continue;
    transfer->byte_count = transfer->access.get_length();
    // The total does not tell which reads have reached the end of the file.
    if (missing_count > 0) run_alone(*transfer);
  }
}

}  // namespace ldfs::mpiio
