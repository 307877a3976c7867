#include "fuse/page_operations.h"

#include <sys/syscall.h>

#include "common/log.h"
#include "fuse/caller.h"

namespace ldfs {

Task<Status> serve_page_read(FileSystem& file_system, FuseRequest& request, FilePosition position,
                             size_t length) {
  const SystemCall call =
      co_await read_system_call(file_system.get_clock(), request.get_thread_id());
  if (call.number == SYS_sendfile || call.number == SYS_splice) {
    // On EINVAL, their callers fall back to read.
    co_return file_system.refuse_request(
        request, EINVAL, "sendfile or splice: the page cache would return outdated bytes");
  }
  const std::shared_ptr<OpenFile> file = file_system.get_file(position.handle);
  co_await file_system.get_splice_guard().add_inode(file->get_capability().layout.inode);
  Buffer buffer = Buffer::allocate(length);
  const StatusOr<size_t> count = co_await file->read(buffer.span(), position.offset);
  LDFS_CO_RETURN_IF_ERROR(count.status());
  if (auto& originals = file->get_inode().page_originals) {
    std::ranges::fill(buffer.span().subspan(*count), 0);
    const Status status =
        co_await originals->save_pages(file_system.get_disk_worker(), buffer, position.offset);
    if (!status.ok()) log_error("{}", get_message(status));
    LDFS_CO_RETURN_IF_ERROR(status);
  }
  file_system.get_kernel_cache().record_page_read(file->get_capability().layout.inode);
  request.reply_data(buffer.slice(0, *count));
  co_return OkStatus();
}

Task<Status> serve_page_write(FileSystem& file_system, FuseRequest& request, FilePosition position,
                              Buffer data) {
  const std::shared_ptr<OpenFile> file = file_system.get_file(position.handle);
  PageOriginals& originals = file->get_inode().page_originals.value();
  WorkerPool& worker = file_system.get_disk_worker();
  const auto changes = co_await originals.find_changes(worker, data, position.offset);
  LDFS_CO_RETURN_IF_ERROR(changes.status());
  std::vector<IoRange> ranges;
  for (const ByteRange& range : *changes) {
    ranges.push_back(
        {range.begin, data.span().subspan(range.begin - position.offset, range.size())});
  }
  LDFS_CO_RETURN_IF_ERROR(co_await file->write_list(ranges, /*is_caller_alive=*/{}));
  LDFS_CO_RETURN_IF_ERROR(co_await originals.save_pages(worker, data, position.offset));
  request.reply_written(data.size());
  co_return OkStatus();
}

}  // namespace ldfs
