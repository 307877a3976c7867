#include "fuse/open_file.h"

#include <absl/cleanup/cleanup.h>

#include "common/log.h"
#include "fuse/compatibility/caller.h"
#include "fuse/connection.h"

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

void OpenFile::set_split_write(pid_t thread_id, SplitWrite write) {
  split_writes_[thread_id] = std::move(write);
}

std::optional<SplitWrite> OpenFile::take_split_write(pid_t thread_id) {
  const auto entry = split_writes_.extract(thread_id);
  return entry ? std::optional(entry.mapped()) : std::nullopt;
}

void OpenFile::set_read_remainder(pid_t thread_id, ReadRemainder remainder) {
  read_remainders_[thread_id] = std::move(remainder);
}

std::optional<ReadRemainder> OpenFile::take_read_remainder(pid_t thread_id) {
  const auto entry = read_remainders_.extract(thread_id);
  return entry ? std::optional(entry.mapped()) : std::nullopt;
}

uint64_t OpenFile::resolve_lock_owner(uint64_t kernel_owner) const {
  // The kernel's owners are encrypted addresses, so the sum is no other owner.
  const auto found = inode_->lock_owner_generations.find(kernel_owner);
  return kernel_owner + (found == inode_->lock_owner_generations.end() ? 0 : found->second);
}

void OpenFile::retire_lock_owners() {
  auto& generations = inode_->lock_owner_generations;
  for (const LockKey& key : file_.description->lock_keys) {
    if (key.kind != LockKind::kFcntl) continue;
    const auto found = std::ranges::find_if(
        generations, [&](const auto& entry) { return entry.first + entry.second == key.owner; });
    ++generations[found == generations.end() ? key.owner : found->first];
  }
}

void OpenFile::add_process_locks(pid_t thread_id) {
  const LockClient& locks = mount_.client.get_leases().get_locks();
  std::erase_if(inode_->lock_process_ids,
                [&](const auto& entry) { return !locks.has_lock(entry.first); });
  std::erase_if(process_lock_keys_, [&](const LockKey& key) { return !locks.has_lock(key); });
  if (inode_->lock_process_ids.empty()) return;
  const uint32_t caller_id = read_process_id(thread_id);
  for (const auto& [key, process_id] : inode_->lock_process_ids) {
    if (process_id == caller_id) process_lock_keys_.insert(key);
  }
}

void OpenFile::prepare_unlock(const LockKey& key) {
  if (!file_.description->lock_keys.contains(key) && !process_lock_keys_.contains(key)) return;
  lock_loss_.prepare_release(mount_.client.get_leases(), {key}, std::chrono::steady_clock::now());
}

LockKeySet OpenFile::get_lock_keys() const {
  LockKeySet keys = file_.description->lock_keys;
  keys.insert(process_lock_keys_.begin(), process_lock_keys_.end());
  return keys;
}

bool OpenFile::are_locks_valid() const {
  return mount_.client.get_leases().get_locks().are_locks_valid(get_lock_keys());
}

Task<Status> OpenFile::check_locks() {
  const Status status = co_await mount_.client.get_leases().get_locks().confirm_locks(
      get_lock_keys(), /*deadline=*/TimePoint::min());
  co_return get_errno(status) == ENOLCK ? report_failure(status) : OkStatus();
}

Task<Status> OpenFile::confirm_locks() {
  co_return report_failure(co_await mount_.client.get_leases().get_locks().confirm_locks(
      get_lock_keys(), mount_.clock.now() + mount_.timeout));
}

template <typename Result, typename Change>
Task<Result> OpenFile::run_change(ChangeKind kind, IoOptions options, Change change) {
  FileHandle file = file_;
  if (!process_lock_keys_.empty()) {
    file.description = std::make_shared<FileDescription>(*file_.description);
    file.description->lock_keys = get_lock_keys();
  }
  const TimePoint start_time =
      file.description->lock_keys.empty() ? TimePoint::max() : std::chrono::steady_clock::now();
  std::optional<Status> status;
  const absl::Cleanup record_outcome = [&] {
    ++inode_->change_count;
    inode_->change_time = mount_.clock.now();
    if (!status) {
      status = report_failure(
          make_error(EIO, "inode {}: a change was cancelled", file_.capability.layout.inode));
    }
    if (kind == ChangeKind::kWrite) write_error_.Update(*status);
  };
  Result result = co_await lock_loss_.run_call(start_time, complete_options(std::move(options)),
                                               std::bind_front(change, std::cref(file)));
  if constexpr (std::is_same_v<Result, Status>) {
    status = report_failure(result);
  } else {
    status = report_failure(result.status());
  }
  LDFS_CO_RETURN_IF_ERROR(*status);
  co_return result;
}

Task<StatusOr<size_t>> OpenFile::read(std::span<char> destination, uint64_t offset,
                                      std::vector<DeferredCopy>* deferred_copies) {
  const StatusOr<size_t> count = co_await mount_.client.read(
      file_, destination, offset, {.timeout = mount_.timeout, .deferred_copies = deferred_copies});
  LDFS_CO_RETURN_IF_ERROR(report_failure(count.status()));
  co_return count;
}

Task<Status> OpenFile::write(std::string_view data, uint64_t offset, IoOptions options) {
  const IoRange range = make_write_range(data, offset);
  co_return co_await write_list({&range, 1}, std::move(options));
}

Task<StatusOr<uint64_t>> OpenFile::append(std::string_view data,
                                          std::function<bool()> is_caller_alive) {
  const auto end_offset = co_await run_change<StatusOr<uint64_t>>(
      ChangeKind::kWrite, {.is_caller_alive = std::move(is_caller_alive)},
      [&](const FileHandle& file, const IoOptions& call_options) {
        return mount_.client.append(file, data, call_options);
      });
  if (end_offset.ok()) record_min_size(*end_offset);
  co_return end_offset;
}

Task<StatusOr<WriteAtEndResult>> OpenFile::write_at_end(std::string_view data, uint64_t offset,
                                                        std::function<bool()> is_caller_alive) {
  const auto result = co_await run_change<StatusOr<WriteAtEndResult>>(
      ChangeKind::kWrite, {.is_caller_alive = std::move(is_caller_alive)},
      [&](const FileHandle& file, const IoOptions& call_options) {
        return mount_.client.write_at_end(file, data, offset, call_options);
      });
  if (result.ok()) record_min_size(result->file_size);
  co_return result;
}

Task<StatusOr<uint64_t>> OpenFile::read_list(std::span<const IoRange> ranges, IoOptions options) {
  options.timeout = mount_.timeout;
  StatusOr<uint64_t> end_offset;
  if (ranges.size() == 1) {
    end_offset =
        co_await mount_.client.read(file_, ranges[0].bytes, ranges[0].offset, std::move(options));
    if (end_offset.ok()) *end_offset += ranges[0].offset;
  } else {
    end_offset = co_await mount_.client.read_list(file_, ranges, std::move(options));
  }
  LDFS_CO_RETURN_IF_ERROR(report_failure(end_offset.status()));
  co_return end_offset;
}

Task<Status> OpenFile::write_list(std::span<const IoRange> ranges, IoOptions options) {
  uint64_t begin_offset = kMaxFileSize;
  uint64_t end_offset = 0;
  for (const IoRange& range : ranges) {
    if (const Status status = check_offset(range.offset); !status.ok()) {
      write_error_.Update(status);
      co_return status;
    }
    if (range.bytes.empty()) continue;
    begin_offset = std::min(begin_offset, range.offset);
    end_offset = std::max(end_offset, range.get_range().end);
  }
  const auto change = [&](const FileHandle& file, const IoOptions& call_options) {
    if (ranges.size() != 1) return mount_.client.write_list(file, ranges, call_options);
    return mount_.client.write(file, {ranges[0].bytes.data(), ranges[0].bytes.size()},
                               ranges[0].offset, call_options);
  };
  const Status status = co_await run_change<Status>(ChangeKind::kWrite, std::move(options), change);
  if (inode_->mapping_handle_count > 0)
    co_await refresh_shared_mappings({begin_offset, end_offset});
  LDFS_CO_RETURN_IF_ERROR(status);
  record_min_size(end_offset);
  co_return OkStatus();
}

Task<Status> OpenFile::truncate(uint64_t size) {
  LDFS_CO_RETURN_IF_ERROR(report_failure(write_guard_.check_range({size, kMaxFileSize})));
  LDFS_CO_RETURN_IF_ERROR(check_offset(size));
  co_return co_await run_change<Status>(ChangeKind::kResize, {},
                                        [&](const FileHandle& file, const IoOptions& call_options) {
                                          return mount_.client.truncate(file, size, call_options);
                                        });
}

Task<Status> OpenFile::extend(uint64_t size) {
  LDFS_CO_RETURN_IF_ERROR(check_offset(size));
  const auto change = [&](const FileHandle& file, const IoOptions& call_options) {
    return mount_.client.extend(file, size, call_options);
  };
  LDFS_CO_RETURN_IF_ERROR(co_await run_change<Status>(ChangeKind::kResize, {}, change));
  record_min_size(size);
  co_return OkStatus();
}

Task<> OpenFile::refresh_shared_mappings(ByteRange range) {
  if (inode_->mapping_handle_count == 0 || range.begin >= range.end) co_return;
  co_await mount_.cache.drop_page_range(file_.capability.layout.inode, range);
}

IoOptions OpenFile::complete_options(IoOptions options) const {
  options.timeout = mount_.timeout;
  options.is_caller_alive = [device = mount_.device,
                             is_alive = std::move(options.is_caller_alive)] {
    return (!is_alive || is_alive()) && !is_connection_aborted(device);
  };
  return options;
}

Status OpenFile::check_offset(uint64_t offset) const {
  const InodeId inode = file_.capability.layout.inode;
  if (!mount_.cache.is_sentinel(inode, offset)) return OkStatus();
  return report_failure(make_error(
      EFBIG, "inode {}: offset {} is a file offset that an append has left", inode, offset));
}

void OpenFile::record_min_size(uint64_t size) const {
  mount_.cache.record_min_file_size(file_.capability.layout.inode, size);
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
