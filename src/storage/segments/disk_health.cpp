#include "storage/segments/disk_health.h"

#include "runtime/future.h"

namespace ldfs::storage {

bool is_resource_shortage(const Status& status) {
  const int error_number = get_errno(status);
  return error_number == ENOSPC || error_number == EDQUOT || error_number == EMFILE ||
         error_number == ENFILE || error_number == ENOMEM;
}

void DiskHealth::set_failed(const Status& status) {
  if (!status_.ok()) return;
  status_ = make_status(EIO, get_message(status));
  report_failure_.schedule();
}

Task<Status> DiskHealth::write_durably(std::shared_ptr<File> file, uint64_t offset,
                                       std::vector<Buffer> parts) {
  while (true) {
    const Status status = co_await file->write_gathered(offset, parts, Durability::kSynced);
    if (!is_resource_shortage(status)) co_return status;
    ++blocked_write_count_;
    co_await sleep_for(clock_, kResourceRetryDelay);
    --blocked_write_count_;
  }
}

Task<Status> run_concurrently(Clock& clock, std::vector<Task<Status>> tasks) {
  Status first_error;
  for (const Status& status : co_await wait_for_all(clock, std::move(tasks))) {
    first_error.Update(status);
  }
  co_return first_error;
}

}  // namespace ldfs::storage
