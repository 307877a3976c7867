#include "fuse/operations/file_operations.h"

#include <absl/cleanup/cleanup.h>
#include <elf.h>

#include "fuse/compatibility/split_read.h"
#include "fuse/operations/attribute_operations.h"
#include "fuse/operations/page_operations.h"

namespace ldfs {
namespace {

constexpr size_t kCopyBufferSize = 16 * kMiB;
// The caller cannot be interrupted during a request, so a longer copy returns a short count.
constexpr size_t kMaxCopyLength = 256 * kMiB;

// Returns the size of a file that a create request found to exist, after applying O_TRUNC, or
// nothing if it is unknown.
Task<StatusOr<std::optional<uint64_t>>> prepare_existing_file(FileSystem& file_system,
                                                              const FuseRequest& request,
                                                              std::shared_ptr<OpenFile> file,
                                                              Location location, int flags) {
  const Capability& capability = file->get_capability();
  if ((flags & O_TRUNC) != 0) {
    PathWalks& walks = file_system.get_path_walks();
    walks.record_entry({request.get_thread_id(), request.get_uid()}, location,
                       capability.layout.inode, S_IFREG);
    std::vector<PathSegment> path =
        walks.take_path({request.get_thread_id(), request.get_uid()}, capability.layout.inode);
    LDFS_CO_RETURN_IF_ERROR(
        co_await truncate_by_name(file_system, request, *file, 0, std::move(path)));
    co_return 0;
  }
  if (capability.can_write &&
      file_system.get_kernel_cache().should_use_sentinel(capability.layout.inode)) {
    co_return std::nullopt;
  }
  co_return (co_await file_system.get_sizes().query_size_for_cache(capability)).value_or(0);
}

// The lookup before an open reports only the last known size. A writer's sentinel does not depend
// on the real one.
Task<Status> load_size_for_open(FileSystem& file_system, const OpenResult& opened) {
  const Capability& capability = opened.capability;
  const InodeId inode = capability.layout.inode;
  KernelCache& cache = file_system.get_kernel_cache();
  SizeReporter& sizes = file_system.get_sizes();
  if (cache.should_use_sentinel(inode) && (capability.can_write || opened.is_granted)) {
    cache.record_unknown_size(inode);
    co_return OkStatus();
  }
  StatusOr<uint64_t> size = co_await sizes.query_size_for_cache(capability);
  if (!size.ok()) {
    cache.record_unknown_size(inode);
    if (capability.can_read) cache.request_sentinel(inode);
    // The kernel would end a reader's copies and mappings at an outdated size.
    if (!capability.can_read || cache.should_use_sentinel(inode)) co_return OkStatus();
    size = co_await sizes.query_size(capability);
    LDFS_CO_RETURN_IF_ERROR(size.status());
  }
  cache.record_unreported_size(inode, *size);
  co_return OkStatus();
}

// An open that has relied on the sentinel can finish before the kernel has it, if the file has
// other handles. The kernel would then end copies and mappings at an outdated size.
Task<Status> ensure_size_for_reader(FileSystem& file_system, Capability capability) {
  const InodeId inode = capability.layout.inode;
  KernelCache& cache = file_system.get_kernel_cache();
  if (!capability.can_read || cache.has_sentinel(inode)) co_return OkStatus();
  if (cache.is_size_unknown(inode))
    LDFS_CO_RETURN_IF_ERROR((co_await file_system.get_sizes().query_size(capability)).status());
  co_await cache.refresh_size(inode);
  co_return OkStatus();
}

// Fails with ENOSPC if writing `range` cannot succeed. The bytes below the size count as stored.
Task<Status> check_free_space(FileSystem& file_system, Capability capability, ByteRange range) {
  SpaceCache& cache = file_system.get_space_cache();
  if ((co_await cache.check_space(range.size(), range.size())).ok()) co_return OkStatus();
  const StatusOr<uint64_t> size = co_await file_system.get_sizes().query_size(capability);
  LDFS_CO_RETURN_IF_ERROR(size.status());
  co_return co_await cache.check_space(range.end - std::clamp(*size, range.begin, range.end),
                                       range.size());
}

}  // namespace

Task<Status> serve_open(FileSystem& file_system, FuseRequest& request, InodeId inode, int flags) {
  if (try_open_for_mapping(file_system, request, inode, flags)) co_return OkStatus();
  const TimePoint start_time = file_system.get_clock().now();
  LDFS_CO_RETURN_IF_ERROR(co_await file_system.check_opener(request, flags));
  const bool executes = (flags & kExecuteFlag) != 0;
  // The kernel only checks that somebody may execute the file.
  if (executes) {
    LDFS_CO_RETURN_IF_ERROR(co_await serve_access(file_system, request, inode, X_OK));
  }
  const StatusOr<OpenParameters> parameters = make_open_parameters(flags & O_ACCMODE, 0);
  LDFS_CO_RETURN_IF_ERROR(parameters.status());
  SystemCall call;
  if (!executes)
    call = co_await file_system.get_callers().read_system_call(request.get_thread_id());
  if (parameters->can_write && is_truncating_open(call)) flags |= O_TRUNC;
  const auto opened =
      co_await file_system.open_file(request, {.base = inode}, *parameters, flags, call);
  LDFS_CO_RETURN_IF_ERROR(request_new_lookup_if_deleted(opened.status()));
  absl::Cleanup remove_file = [&] { file_system.remove_file(opened->handle); };
  OpenInode& open_inode = file_system.get_file(opened->handle)->get_inode();
  if (executes) open_inode.executing_handles.insert(opened->handle);
  if (executes || parameters->can_write) {
    LDFS_CO_RETURN_IF_ERROR(co_await file_system.check_write_exclusion(open_inode));
  }
  if (executes) {
    co_await file_system.get_fortran_guard().examine_program(file_system.get_file(opened->handle));
  }
  KernelCache& cache = file_system.get_kernel_cache();
  // The kernel sends no FLUSH request for a program.
  if (!executes) cache.get_own_calls().add_handle(opened->handle, request.get_thread_id());
  if ((flags & kLargeFileFlag) == 0) cache.record_32_bit_opener(inode);
  // For any other reader, lseek(SEEK_END) could fail, and sendfile could not be refused.
  if (!parameters->can_write && call.is_identified) cache.request_sentinel(inode);
  if ((flags & O_TRUNC) != 0) {
    open_inode.truncating_opens[request.get_thread_id()] = {
        opened->handle, std::min(start_time, opened->request_time)};
  }
  LDFS_CO_RETURN_IF_ERROR(co_await load_size_for_open(file_system, *opened));
  co_await cache.prepare_handle(
      inode, opened->handle, file_system.get_file(opened->handle)->get_inode().handle_count == 1);
  LDFS_CO_RETURN_IF_ERROR(co_await ensure_size_for_reader(file_system, opened->capability));
  // Only the open's own truncate verifies a shared lookup.
  if (call.is_identified && !is_truncating_open(call))
    file_system.get_recent_replies().take_shared_lookup(request.get_thread_id());
  if (request.reply_open(opened->handle, /*has_direct_io=*/true)) std::move(remove_file).Cancel();
  co_return OkStatus();
}

Task<Status> serve_create(FileSystem& file_system, FuseRequest& request, Location location,
                          int flags, mode_t mode) {
  LDFS_CO_RETURN_IF_ERROR(co_await file_system.check_opener(request, flags));
  // If another node has just created a symbolic link here, the kernel must resolve it.
  StatusOr<OpenParameters> parameters = make_open_parameters(flags | O_NOFOLLOW, mode);
  LDFS_CO_RETURN_IF_ERROR(parameters.status());
  const auto opened = co_await file_system.open_file(request, location, *parameters, flags);
  if (get_errno(opened.status()) == ELOOP) co_return make_error(ESTALE, "the name is now a link");
  LDFS_CO_RETURN_IF_ERROR(opened.status());

  absl::Cleanup remove_file = [&] { file_system.remove_file(opened->handle); };
  // The kernel would take the size in this reply at any later time, without the inode's lock.
  if (!opened->is_created &&
      file_system.get_kernel_cache().has_reference(opened->attributes.layout.inode)) {
    co_return make_error(ESTALE, "a file that the kernel knows has been renamed to this name");
  }
  file_system.get_kernel_cache().get_own_calls().add_handle(opened->handle,
                                                            request.get_thread_id());
  StatusOr<std::optional<uint64_t>> size = 0;
  if (!opened->is_created) {
    size = co_await prepare_existing_file(file_system, request,
                                          file_system.get_file(opened->handle), location, flags);
  }
  if (size.ok() && request.reply_create(opened->attributes, size->value_or(0), opened->handle)) {
    std::move(remove_file).Cancel();
    if (!*size) file_system.get_kernel_cache().record_unknown_size(opened->attributes.layout.inode);
    file_system.get_node_aliases().add_name(location, opened->attributes);
    file_system.get_recent_lookups().add_entry(std::move(location), {opened->attributes});
  }
  co_return size.status();
}

Task<Status> serve_read(FileSystem& file_system, FuseRequest& request, FilePosition position,
                        size_t length, int flags) {
  const std::shared_ptr<OpenFile> file = file_system.get_file(position.handle);
  const auto offset = static_cast<uint64_t>(position.offset);
  const IoRequest io_request{request.get_thread_id(),
                             file->get_capability().layout.inode,
                             {offset, offset + length},
                             flags};
  const auto call =
      co_await file->get_ring_guard().check_read(file_system.get_callers(), io_request);
  if (get_errno(call.status()) == EOPNOTSUPP)
    co_return file_system.refuse_request(request, EOPNOTSUPP, get_message(call.status()));
  LDFS_CO_RETURN_IF_ERROR(call.status());
  StatusOr<size_t> count = make_status(EINTR, "");  // If a signal cancels this task.
  const absl::Cleanup record_failure = [&, thread_id = request.get_thread_id()] {
    file->get_ring_guard().record_read(io_request, *call, count.value_or(0));
    if (count.ok() && *count == length) return;
    file->set_read_failure(thread_id, {offset, get_errno(count.status())});
  };
  const StatusOr<Buffer> bytes = co_await read_whole_pieces(
      file_system.get_callers(), *file, io_request, *call,
      [&](Buffer data) { return request.prepare_data_reply(std::move(data)); });
  if (bytes.ok()) {
    count = bytes->size();
    if (offset == 0 && bytes->view().starts_with(ELFMAG)) file->record_mapping_hint();
    request.reply_data(*bytes);
  } else {
    count = bytes.status();
    co_await file_system.get_fortran_guard().handle_failure(request.get_thread_id(),
                                                            count.status());
  }
  co_return count.status();
}

Task<Status> serve_seek(FileSystem& file_system, FuseRequest& request, FilePosition start,
                        int whence) {
  const std::shared_ptr<OpenFile> file = file_system.get_file(start.handle);
  const StatusOr<uint64_t> offset = co_await file->seek(start.offset, whence);
  LDFS_CO_RETURN_IF_ERROR(offset.status());
  request.reply_offset(static_cast<off_t>(*offset));
  co_return OkStatus();
}

Task<Status> serve_fallocate(FileSystem& file_system, FuseRequest& request, FilePosition start,
                             off_t length, int mode) {
  const std::shared_ptr<OpenFile> file = file_system.get_file(start.handle);
  file->get_inode().truncate_guard.consume_announcement(request.get_thread_id());
  if (mode != 0) co_return make_error(EOPNOTSUPP, "fallocate mode {:#x} is not supported", mode);
  file->add_process_locks(request.get_thread_id());
  const ByteRange range{static_cast<uint64_t>(start.offset),
                        static_cast<uint64_t>(start.offset + length)};
  LDFS_CO_RETURN_IF_ERROR(co_await check_free_space(file_system, file->get_capability(), range));
  LDFS_CO_RETURN_IF_ERROR(co_await file->extend(range.end));
  const InodeId inode = file->get_capability().layout.inode;
  KernelCache& cache = file_system.get_kernel_cache();
  co_await cache.drop_padding(inode);
  cache.record_extension(inode, range.end);
  co_return OkStatus();
}

Task<Status> serve_copy_file_range(FileSystem& file_system, FuseRequest& request,
                                   FilePosition source, FilePosition target, size_t length) {
  const std::shared_ptr<OpenFile> source_file = file_system.get_file(source.handle);
  const std::shared_ptr<OpenFile> target_file = file_system.get_file(target.handle);
  target_file->get_inode().truncate_guard.consume_announcement(request.get_thread_id());
  target_file->add_process_locks(request.get_thread_id());
  // A copy within one file can extend its own source.
  const StatusOr<uint64_t> size =
      co_await file_system.get_sizes().query_size(source_file->get_capability());
  LDFS_CO_RETURN_IF_ERROR(size.status());
  length = std::min({length, kMaxCopyLength, *size - std::min<uint64_t>(*size, source.offset)});
  Buffer buffer = Buffer::allocate(std::min(length, kCopyBufferSize));
  size_t copied = 0;
  while (copied < length) {
    const std::span<char> chunk = buffer.span().first(std::min(length - copied, buffer.size()));
    const StatusOr<size_t> count = co_await source_file->read(chunk, source.offset + copied);
    LDFS_CO_RETURN_IF_ERROR(count.status());
    if (*count == 0) break;
    LDFS_CO_RETURN_IF_ERROR(
        co_await target_file->write(buffer.view().substr(0, *count), target.offset + copied));
    copied += *count;
  }
  // The kernel cuts `length` at its cached size, where the next call would see the end of the file.
  if (*size > source.offset + copied) {
    co_await file_system.get_kernel_cache().raise_size(source_file->get_capability().layout.inode,
                                                       *size);
  }
  const InodeId target_inode = target_file->get_capability().layout.inode;
  co_await file_system.get_kernel_cache().drop_padding(target_inode);
  // The kernel does not raise the size after an empty copy, and an old kernel never does.
  file_system.get_kernel_cache().record_possible_extension(target_inode, target.offset + copied);
  if (copied > 0)
    co_await file_system.get_kernel_cache().raise_under_lock(target_inode, target.offset + copied);
  request.reply_written(copied);
  co_return OkStatus();
}

Task<Status> serve_own_lookup(FileSystem& file_system, FuseRequest& request, Location location) {
  if (location.base != OwnCalls::kDirectoryInode) {
    request.reply_entry({.layout = {.inode = OwnCalls::kDirectoryInode}, .mode = S_IFDIR},
                        /*size=*/0);
    co_return OkStatus();
  }
  if (OwnCalls::parse_name(location.path) == OwnCalls::kProbeInode) {
    request.reply_entry({.layout = {.inode = OwnCalls::kProbeInode}, .mode = S_IFREG}, /*size=*/1);
    co_return OkStatus();
  }
  KernelCache& cache = file_system.get_kernel_cache();
  const InodeId inode =
      cache.resolve_own_name(request.get_thread_id(), location.path.c_str()).value_or(0);
  const std::shared_ptr<OpenInode> open_inode = file_system.find_open_inode(inode);
  if (!open_inode) co_return make_error(ENOENT, "inode {} needs no new size", inode);
  request.reply_entry(open_inode->attributes, cache.get_last_size(inode));
  co_return OkStatus();
}

Task<Status> serve_own_setattr(FileSystem& file_system, FuseRequest& request, InodeId inode) {
  const std::shared_ptr<OpenInode> open_inode = file_system.find_open_inode(inode);
  if (!open_inode) co_return make_error(ENOENT, "inode {} is no longer open", inode);
  request.mark_as_setattr();
  KernelCache& cache = file_system.get_kernel_cache();
  // The last size is about to replace the sentinel.
  if (cache.is_size_unknown(inode) && !cache.should_use_sentinel(inode))
    (co_await file_system.get_sizes().query_size_for_lookup(open_inode->capability)).IgnoreError();
  request.reply_attributes(open_inode->attributes, cache.get_last_size(inode));
  co_return OkStatus();
}

Task<Status> serve_flush(FileSystem& file_system, FuseRequest& request, uint64_t handle) {
  request.ignore_signals();
  const std::shared_ptr<OpenFile> file = file_system.get_file(handle);
  co_await file_system.get_kernel_cache().drop_pages(file->get_capability().layout.inode);
  co_await file_system.try_update_modification_time(file);
  co_return file->get_write_error();
}

Task<Status> serve_fsync(FileSystem& file_system, FuseRequest& request, uint64_t handle) {
  LDFS_CO_RETURN_IF_ERROR(co_await serve_flush(file_system, request, handle));
  const std::shared_ptr<OpenFile> file = file_system.get_file(handle);
  file->add_process_locks(request.get_thread_id());
  co_return co_await file->check_locks();
}

}  // namespace ldfs
