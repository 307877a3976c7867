#include "storage/segments/disk_health.h"

#include <algorithm>

#include "common/probe.h"
#include "runtime/future.h"
#include "storage/segments/chunk.h"

namespace ldfs::storage {

bool is_resource_shortage(const Status& status) {
  const int error_number = get_errno(status);
  return error_number == ENOSPC || error_number == EDQUOT || error_number == EMFILE ||
         error_number == ENFILE || error_number == ENOMEM;
}

Task<StatusOr<Buffer>> read_or_zero_fill(std::shared_ptr<File> file, uint64_t offset,
                                         size_t length) {
  constexpr int kMaxBlockAttempts = 4;
  StatusOr<Buffer> part = co_await file->read(offset, length);
  if (part.ok() && part->size() == length) co_return part;

  Buffer result = Buffer::allocate(length);
  std::ranges::fill(result.span(), 0);
  if (part.ok()) {
    std::ranges::copy(part->view(), result.data());
    co_return result;
  }
  for (size_t position = 0; position < length; position += kBlockSize) {
    for (int attempt = 0; attempt < kMaxBlockAttempts; ++attempt) {
      part = co_await file->read(offset + position, kBlockSize);
      if (part.ok()) {
        std::ranges::copy(part->view(), result.data() + position);
        break;
      }
      if (get_errno(part.status()) != EIO) co_return part;
    }
  }
  co_return result;
}

void DiskHealth::set_failed(const Status& status) {
  if (!status_.ok()) return;
  status_ = status;
  report_failure_.schedule();
}

Task<Status> DiskHealth::write_durably(std::shared_ptr<File> file, uint64_t offset,
                                       std::vector<Buffer> parts) {
  while (status_.ok()) {
    const Status status = co_await file->write_gathered(offset, parts, Durability::kSynced);
    if (status.ok()) break;
    if (is_resource_shortage(status)) {
      ++blocked_write_count_;
      co_await sleep_for(clock_, kResourceRetryDelay);
      --blocked_write_count_;
    } else {
      hit_probe<"storage.write_failed">();
      set_failed(status);
    }
  }
  co_return status_;
}

Task<Status> run_concurrently(Clock& clock, std::vector<Task<Status>> tasks) {
  Status first_error;
  for (const Status& status : co_await wait_for_all(clock, std::move(tasks))) {
    first_error.Update(status);
  }
  co_return first_error;
}

}  // namespace ldfs::storage
