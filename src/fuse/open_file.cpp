#include "fuse/open_file.h"

#include "common/log.h"

namespace ldfs {

preload::ReadFailure OpenFile::get_read_failure(pid_t thread_id) const {
  const auto found = read_failures_.find(thread_id);
  return found == read_failures_.end() ? preload::ReadFailure{} : found->second;
}

void OpenFile::set_read_failure(pid_t thread_id, preload::ReadFailure failure) {
  if (failure.error_number == 0) {
    read_failures_.erase(thread_id);
  } else {
    read_failures_[thread_id] = failure;
  }
}

Task<StatusOr<size_t>> OpenFile::read(std::span<char> destination, uint64_t offset,
                                      std::vector<DeferredCopy>* deferred_copies) {
  const StatusOr<size_t> count = co_await client_.read(
      file_, destination, offset, {.timeout = timeout_, .deferred_copies = deferred_copies});
  LDFS_CO_RETURN_IF_ERROR(report_failure(count.status()));
  co_return count;
}

Task<Status> OpenFile::write(std::string_view data, uint64_t offset,
                             std::function<bool()> is_caller_alive,
                             std::optional<uint32_t> checksum) {
  co_return finish_write(co_await client_.write(
      file_, data, offset,
      {.timeout = timeout_, .is_caller_alive = std::move(is_caller_alive), .checksum = checksum}));
}

Task<StatusOr<uint64_t>> OpenFile::append(std::string_view data,
                                          std::function<bool()> is_caller_alive) {
  const StatusOr<uint64_t> end_offset =
      co_await client_.append(file_, data, {timeout_, std::move(is_caller_alive)});
  LDFS_CO_RETURN_IF_ERROR(finish_write(end_offset.status()));
  co_return end_offset;
}

Task<StatusOr<WriteAtEndResult>> OpenFile::write_at_end(std::string_view data, uint64_t offset,
                                                        HolePolicy hole_policy,
                                                        std::function<bool()> is_caller_alive) {
  const StatusOr<WriteAtEndResult> result = co_await client_.write_at_end(
      file_, data, offset, hole_policy, {timeout_, std::move(is_caller_alive)});
  LDFS_CO_RETURN_IF_ERROR(finish_write(result.status()));
  co_return result;
}

Task<StatusOr<uint64_t>> OpenFile::read_list(std::span<const IoRange> ranges, IoOptions options) {
  options.timeout = timeout_;
  StatusOr<uint64_t> end_offset;
  if (ranges.size() == 1) {
    end_offset =
        co_await client_.read(file_, ranges[0].bytes, ranges[0].offset, std::move(options));
    if (end_offset.ok()) *end_offset += ranges[0].offset;
  } else {
    end_offset = co_await client_.read_list(file_, ranges, std::move(options));
  }
  LDFS_CO_RETURN_IF_ERROR(report_failure(end_offset.status()));
  co_return end_offset;
}

Task<Status> OpenFile::write_list(std::span<const IoRange> ranges, IoOptions options) {
  options.timeout = timeout_;
  if (ranges.size() != 1) {
    co_return finish_write(co_await client_.write_list(file_, ranges, std::move(options)));
  }
  const std::string_view data(ranges[0].bytes.data(), ranges[0].bytes.size());
  co_return finish_write(co_await client_.write(file_, data, ranges[0].offset, std::move(options)));
}

Task<Status> OpenFile::truncate(uint64_t size) {
  co_return finish_change(co_await client_.truncate(file_, size, {timeout_}));
}

Task<Status> OpenFile::extend(uint64_t size) {
  co_return finish_change(co_await client_.extend(file_, size, {timeout_}));
}

Status OpenFile::finish_write(const Status& status) {
  Status result = finish_change(status);
  write_error_.Update(result);
  return result;
}

Status OpenFile::finish_change(const Status& status) {
  ++inode_->change_count;
  return report_failure(status);
}

// Some middleware drops I/O errors, so the log keeps them. On ESTALE the kernel may repeat a call.
Status OpenFile::report_failure(const Status& status) {
  if (status.ok()) return status;
  log_error("{}", get_message(status));
  const int error_number = get_errno(status);
  return error_number == ESTALE || error_number == ENOLCK ? make_status(EIO, get_message(status))
                                                          : status;
}

}  // namespace ldfs
