#include "fuse/operations/write_operations.h"

#include "fuse/compatibility/caller.h"
#include "fuse/operations/split_writes.h"
#include "preload/kernel_io.h"

namespace ldfs {
namespace {

struct WriteOutcome {
  size_t byte_count = 0;
  bool may_append = false;
};

// Acknowledges a later request of a record that has been appended whole.
Status continue_append(SplitAppend& append, std::string_view data) {
  const bool is_unchanged = append.remainder.view().starts_with(data);
  append.remainder =
      is_unchanged ? append.remainder.slice(data.size(), append.remainder.size() - data.size())
                   : Buffer();
  append.next_offset += data.size();
  return is_unchanged ? OkStatus() : make_error(EIO, "the buffer changed during an append");
}

Task<Status> append_data(FileSystem& file_system, FuseRequest& request, OpenFile& file,
                         uint64_t offset, Buffer data, std::optional<CallerWrite> call) {
  // The kernel holds the inode's lock from a call's first request to its last.
  SplitAppend& split_append = file.get_inode().split_append;
  const pid_t thread_id = request.get_thread_id();
  if (!split_append.remainder.empty() && split_append.thread_id == thread_id &&
      split_append.next_offset == offset) {
    co_return continue_append(split_append, data.view());
  }
  split_append = {};
  const FileLayout& layout = file.get_capability().layout;
  Buffer record = data;
  if (call && call->count_bytes() > data.size()) {
    const uint64_t length = find_call_length(thread_id, *call, offset).value_or(0);
    if (length <= layout.stripe_size)
      record = co_await complete_data(file_system, thread_id, *call, data, {0, length});
  }
  request.mark_as_unrepeatable();
  const StatusOr<uint64_t> end_offset =
      co_await file.append(record.view(), [&request] { return request.is_caller_alive(); });
  LDFS_CO_RETURN_IF_ERROR(end_offset.status());
  // The kernel's own new size leaves out other nodes' appends, and a mapping ends there.
  if (file.get_inode().mapping_handle_count > 0) co_await file.publish_end_offset(*end_offset);
  if (record.size() > data.size()) {
    split_append = {thread_id, offset + data.size(),
                    record.slice(data.size(), record.size() - data.size())};
  }
  co_return OkStatus();
}

// For a write that may be positional or an append at the cached size. It is applied only if both
// readings agree: if `offset` is the end of the file. See journal/untraceable-callers.md.
Task<StatusOr<WriteOutcome>> write_ambiguous_data(FileSystem& file_system, FuseRequest& request,
                                                  OpenFile& file, uint64_t offset, Buffer data) {
  const InodeId inode = file.get_capability().layout.inode;
  KernelCache& cache = file_system.get_kernel_cache();
  request.mark_as_unrepeatable();
  const StatusOr<WriteAtEndResult> result = co_await file.write_at_end(
      data.view(), offset, [&request] { return request.is_caller_alive(); });
  LDFS_CO_RETURN_IF_ERROR(result.status());
  if (result->byte_count > 0) co_return WriteOutcome{result->byte_count, /*may_append=*/true};
  const bool is_repeatable = co_await cache.correct_size(inode, result->file_size, offset);
  if (is_repeatable) file.record_write_refusal(request.get_thread_id());
  co_return file_system.refuse_request(
      request, is_repeatable ? EINTR : EIO,
      fmt::format("a write that may be an append at offset {} of inode {}, which has {} bytes",
                  offset, inode, result->file_size));
}

// Another thread's F_SETFL changes `flags`, but does not make a running call an append.
bool is_announced_positional_write(const AnnouncedWrite& call, WriteKind kind, int flags) {
  return !call.is_traceable && (call.split.stream != nullptr || kind == WriteKind::kPositional ||
                                (kind == WriteKind::kUnknown && (flags & O_APPEND) == 0));
}

// The FailedWriteGuard of `file` does not apply to the other programs that share the description.
Task<Status> check_write_guard(FileSystem& file_system, FuseRequest& request, OpenFile& file,
                               ByteRange range) {
  const Status status = file.get_write_guard().check_range(range);
  if (status.ok() ||
      !co_await may_ignore_failed_write(file_system.get_callers(), request.get_thread_id(),
                                        file.get_layout().inode))
    co_return OkStatus();
  co_return file_system.refuse_request(request, EIO, get_message(status));
}

Task<StatusOr<WriteOutcome>> write_or_append(FileSystem& file_system, FuseRequest& request,
                                             OpenFile& file, uint64_t offset, Buffer data,
                                             int flags) {
  const InodeId inode = file.get_capability().layout.inode;
  KernelCache& cache = file_system.get_kernel_cache();
  CallerReader& callers = file_system.get_callers();
  const ByteRange range{offset, offset + data.size()};
  const IoRequest io_request{request.get_thread_id(), inode, range, flags};
  if (const Status status = co_await file.get_ring_guard().check_write(callers, io_request);
      !status.ok()) {
    co_return file_system.refuse_request(request, get_errno(status), get_message(status));
  }
  std::optional<AnnouncedWrite> announced;
  if (file.get_announced_writes().contains(request.get_thread_id())) {
    auto taken = co_await take_announced_write(request, file, offset, data.view());
    LDFS_CO_RETURN_IF_ERROR(taken.status());
    announced = *std::move(taken);
  }
  const WriteKind kind = cache.classify_write(inode, offset);
  if (announced && is_announced_positional_write(*announced, kind, flags)) {
    LDFS_CO_RETURN_IF_ERROR(co_await write_announced_data(file_system, request, file, offset, data,
                                                          *std::move(announced)));
    co_return WriteOutcome{data.size(), /*may_append=*/false};
  }
  std::optional<CallerWrite> call;
  if (kind != WriteKind::kPositional)
    call = co_await callers.read_write_call(request.get_thread_id(), offset);
  if (kind == WriteKind::kUnknown && !call && is_io_uring_thread(request.get_thread_id()))
    call = co_await find_ring_write(callers, io_request, data.view());
  if ((flags & O_APPEND) != 0) cache.require_exact_size(inode);
  if (kind == WriteKind::kAppend ||
      (kind != WriteKind::kPositional && preload::is_append(flags, call ? call->flags : 0))) {
    if (call && call->uses_file_offset) cache.require_exact_size(inode);
    LDFS_CO_RETURN_IF_ERROR(
        co_await append_data(file_system, request, file, offset, data, std::move(call)));
    co_return WriteOutcome{data.size(), /*may_append=*/true};
  }
  if (kind == WriteKind::kInvalid) {
    co_return file_system.refuse_request(
        request, EFBIG,
        fmt::format("a write at the file offset {}, which an append has left", offset));
  }
  LDFS_CO_RETURN_IF_ERROR(co_await check_write_guard(file_system, request, file, range));
  FailedWriteGuard& guard = file.get_write_guard();
  StatusOr<WriteOutcome> outcome = WriteOutcome{data.size(), /*may_append=*/false};
  if (kind == WriteKind::kUnknown && !call) {
    outcome = co_await write_ambiguous_data(file_system, request, file, offset, data);
  } else if (const Status status = co_await write_whole_pieces(
                 file_system, request, file, offset, data, std::move(call),
                 announced ? announced->is_call_running : nullptr);
             !status.ok()) {
    outcome = status;
  }
  const int error_number = get_errno(outcome.status());
  if (outcome.ok()) {
    guard.record_success({offset, offset + outcome->byte_count});
  } else if (error_number != EINTR && error_number != EFBIG &&
             co_await may_ignore_failed_write(callers, request.get_thread_id(), inode)) {
    guard.record_failure(range);
  }
  co_return outcome;
}

}  // namespace

Task<Status> serve_write(FileSystem& file_system, FuseRequest& request, FilePosition position,
                         Buffer data, int flags) {
  const std::shared_ptr<OpenFile> file = file_system.get_file(position.handle);
  OpenInode& inode = file->get_inode();
  file->add_process_locks(request.get_thread_id());
  file_system.get_kernel_cache().get_own_calls().add_handle(position.handle,
                                                            request.get_thread_id());
  file->take_write_refusal(request.get_thread_id());
  const StatusOr<WriteOutcome> outcome =
      co_await write_or_append(file_system, request, *file, position.offset, data, flags);
  if (!outcome.ok()) {
    inode.truncate_guard.discard_announcements(request.get_thread_id());
    // Fortran runtimes repeat the call after EINTR.
    if (get_errno(outcome.status()) != EINTR) {
      co_await file_system.get_fortran_guard().handle_failure(request.get_thread_id(),
                                                              outcome.status());
    }
    co_return outcome.status();
  }
  if (inode.has_unprivileged_writer && (inode.attributes.mode & (S_ISUID | S_ISGID)) != 0) {
    co_await file_system.try_update_modification_time(file);  // Clears those bits.
  }
  const auto [byte_count, may_append] = *outcome;
  KernelCache& cache = file_system.get_kernel_cache();
  const InodeId number = inode.attributes.layout.inode;
  if (request.has_early_reply()) {
    cache.record_extension(number, position.offset + byte_count);
  } else {
    co_await cache.finish_write(number, position.offset + byte_count, byte_count, may_append);
  }
  request.reply_written(byte_count);
  co_return OkStatus();
}

}  // namespace ldfs
