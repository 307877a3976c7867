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
  return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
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
  const LockClient& locks = client_.get_leases().get_locks();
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
  lock_loss_.prepare_release(client_.get_leases(), {key}, std::chrono::steady_clock::now());
}

LockKeySet OpenFile::get_lock_keys() const {
  LockKeySet keys = file_.description->lock_keys;
  keys.insert(process_lock_keys_.begin(), process_lock_keys_.end());
  return keys;
}

bool OpenFile::are_locks_valid() const {
  return client_.get_leases().get_locks().are_locks_valid(get_lock_keys());
}

Task<Status> OpenFile::check_locks() {
  const Status status = co_await client_.get_leases().get_locks().confirm_locks(
      get_lock_keys(), /*deadline=*/TimePoint::min());
  co_return get_errno(status) == ENOLCK ? report_failure(status) : OkStatus();
}

Task<Status> OpenFile::confirm_locks() {
  co_return report_failure(co_await client_.get_leases().get_locks().confirm_locks(
      get_lock_keys(), mount_.clock.now() + mount_.timeout));
}

template <typename Result, typename Change>
Task<Result> OpenFile::run_change(ChangeKind kind, IoOptions options, Change change,
                                  const EarlyReply* early_reply) {
  std::optional<FileHandle> locked_file;
  if (!process_lock_keys_.empty()) {
    locked_file = file_;
    locked_file->description = std::make_shared<FileDescription>(*file_.description);
    locked_file->description->lock_keys = get_lock_keys();
  }
  const FileHandle& file = locked_file ? *locked_file : file_;
  std::optional<Status> status;
  const absl::Cleanup record_outcome = [&] {
    // A truncate whose name is gone must not update the modification time of the renamed file.
    if (kind == ChangeKind::kResize && status && get_errno(*status) == ENOENT) return;
    ++inode_->change_count;
    const bool has_replied = early_reply != nullptr && early_reply->send_time;
    inode_->change_time =
        std::max(inode_->change_time, has_replied ? *early_reply->send_time : mount_.clock.now());
    if (!status) {
      status = report_failure(
          make_error(EIO, "inode {}: a change was cancelled", file_.capability.layout.inode));
    }
    if (kind == ChangeKind::kWrite) write_error_.Update(*status);
  };
  options = complete_options(std::move(options));
  Result result =
      co_await (file.description->lock_keys.empty()
                    ? change(file, std::move(options))
                    : lock_loss_.run_call(std::chrono::steady_clock::now(), std::move(options),
                                          std::bind_front(change, std::cref(file))));
  if constexpr (std::is_same_v<Result, Status>) {
    status = report_failure(result);
  } else {
    status = report_failure(result.status());
  }
  LDFS_CO_RETURN_IF_ERROR(*status);
  co_return result;
}

Task<StatusOr<size_t>> OpenFile::read(std::span<char> destination, uint64_t offset,
                                      EarlyReply* early_reply) {
  const IoRange range{offset, destination};
  const StatusOr<uint64_t> end_offset = co_await read_list({&range, 1}, {}, early_reply);
  LDFS_CO_RETURN_IF_ERROR(end_offset.status());
  co_return range.count_bytes_below(*end_offset);
}

Task<Status> OpenFile::write(std::string_view data, uint64_t offset, IoOptions options,
                             EarlyReply* early_reply) {
  const IoRange range = make_write_range(data, offset);
  co_return co_await write_list({&range, 1}, std::move(options), /*call=*/nullptr, early_reply);
}

Task<StatusOr<uint64_t>> OpenFile::append(std::string_view data,
                                          std::function<bool()> is_caller_alive) {
  const auto end_offset = co_await run_change<StatusOr<uint64_t>>(
      ChangeKind::kWrite, {.is_caller_alive = std::move(is_caller_alive)},
      [&](const FileHandle& file, const IoOptions& call_options) {
        return client_.append(file, data, call_options);
      });
  if (end_offset.ok()) record_min_size(*end_offset);
  // Other appends can land between the pieces of a longer one.
  const bool is_range_known = end_offset.ok() && data.size() <= get_layout().stripe_size;
  co_await refresh_shared_mappings(is_range_known
                                       ? ByteRange{*end_offset - data.size(), *end_offset}
                                       : ByteRange{0, kMaxFileSize});
  co_return end_offset;
}

Task<StatusOr<WriteAtEndResult>> OpenFile::write_at_end(std::string_view data, uint64_t offset,
                                                        std::function<bool()> is_caller_alive) {
  const auto result = co_await run_change<StatusOr<WriteAtEndResult>>(
      ChangeKind::kWrite, {.is_caller_alive = std::move(is_caller_alive)},
      [&](const FileHandle& file, const IoOptions& call_options) {
        return client_.write_at_end(file, data, offset, call_options);
      });
  if (result.ok()) record_min_size(result->file_size);
  co_await refresh_shared_mappings({offset, offset + data.size()});
  co_return result;
}

Task<StatusOr<uint64_t>> OpenFile::read_list(std::span<const IoRange> ranges, IoOptions options,
                                             EarlyReply* early_reply) {
  options.timeout = mount_.timeout;
  client_.get_namespace().get_access_times().record_read(access_time_reader_);
  const StatusOr<uint64_t> end_offset = co_await mount_.clients.read_list(
      {file_, thread_file_, ranges, std::move(options), early_reply, nullptr, &read_stream_});
  LDFS_CO_RETURN_IF_ERROR(report_failure(end_offset.status()));
  co_return end_offset;
}

Task<Status> OpenFile::write_list(std::span<const IoRange> ranges, IoOptions options,
                                  SplitCall* call, EarlyReply* early_reply) {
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
  if (early_reply != nullptr && !can_reply_early()) early_reply = nullptr;
  const auto change = [&](const FileHandle& file, IoOptions call_options) {
    return mount_.clients.write_list(
        {file, thread_file_, ranges, std::move(call_options), early_reply, call, &write_stream_});
  };
  const StatusOr<uint64_t> result = co_await run_change<StatusOr<uint64_t>>(
      ChangeKind::kWrite, std::move(options), change, early_reply);
  if (inode_->mapping_handle_count > 0)
    co_await refresh_shared_mappings({begin_offset, end_offset});
  LDFS_CO_RETURN_IF_ERROR(result.status());
  record_min_size(end_offset);
  co_return OkStatus();
}

Task<Status> OpenFile::truncate(uint64_t size, IoOptions options) {
  LDFS_CO_RETURN_IF_ERROR(report_failure(write_guard_.check_range({size, kMaxFileSize})));
  LDFS_CO_RETURN_IF_ERROR(check_offset(size));
  co_return co_await run_change<Status>(ChangeKind::kResize, std::move(options),
                                        [&](const FileHandle& file, const IoOptions& call_options) {
                                          return client_.truncate(file, size, call_options);
                                        });
}

Task<Status> OpenFile::extend(uint64_t size) {
  LDFS_CO_RETURN_IF_ERROR(check_offset(size));
  const auto change = [&](const FileHandle& file, const IoOptions& call_options) {
    return client_.extend(file, size, call_options);
  };
  LDFS_CO_RETURN_IF_ERROR(co_await run_change<Status>(ChangeKind::kResize, {}, change));
  record_min_size(size);
  co_return OkStatus();
}

Task<StatusOr<uint64_t>> OpenFile::seek(uint64_t offset, int whence) {
  const StatusOr<uint64_t> result = co_await client_.seek(file_, offset, whence, {mount_.timeout});
  if (get_errno(result.status()) != ENXIO) LDFS_CO_RETURN_IF_ERROR(report_failure(result.status()));
  co_return result;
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

bool OpenFile::can_reply_early() const {
  return inode_->mapping_handle_count == 0 &&
         (inode_->attributes.mode & (S_ISUID | S_ISGID)) == 0 &&
         mount_.cache.has_stable_sentinel(get_layout().inode);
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
