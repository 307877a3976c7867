#include "fuse/operations/page_operations.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/syscall.h>

#include "fuse/compatibility/caller.h"
#include "preload/mapping_protocol.h"

namespace ldfs {
namespace {

constexpr Duration kMappingPollInterval = 1s;
constexpr Duration kMappingPollTimeout = 3s;

bool has_mapping(const StatusOr<MemoryMap>& map, InodeId inode) {
  return map.ok() && std::ranges::any_of(*map, [inode](const MemoryMapping& mapping) {
           // overlayfs can set the high bits.
           return static_cast<uint32_t>(mapping.inode) == static_cast<uint32_t>(inode);
         });
}

// A mount that may not trace a process can often still read its memory map. The page fault of
// process_vm_readv() comes from the reader, whereas the mapping belongs to a user of `file`.
Task<bool> is_file_mapped(CallerReader& callers, pid_t thread_id, OpenFile& file) {
  const InodeId inode = file.get_capability().layout.inode;
  const StatusOr<MemoryMap> map = co_await callers.read_memory_map(thread_id);
  // Another thread's mmap() has the lock of the map, and waits for this page.
  if (get_errno(map.status()) == ETIMEDOUT) file.mark_as_mapped();
  if (file.may_be_mapped() || (!map.ok() && file.has_mapping_hint())) co_return true;
  if (has_mapping(map, inode)) {
    file.set_mapper_process_id(static_cast<pid_t>(read_process_id(thread_id)));
    co_return true;
  }
  co_return has_mapping(co_await callers.read_memory_map(file.get_opener_process_id()), inode) ||
      has_mapping(co_await callers.read_memory_map(file.get_mapper_process_id()), inode);
}

// The copy-up of overlayfs splices, and has no fallback. It opens a lower file with O_NOATIME.
// overlayfs requires that such a file does not change, so its pages cannot be outdated.
bool may_be_overlay_read(const std::string& mount_point, pid_t thread_id, int flags) {
  if ((flags & O_NOATIME) == 0) return false;
  const std::string mounts = read_proc_file(thread_id, "mountinfo").value_or("");
  for (const absl::string_view line : absl::StrSplit(mounts, '\n')) {
    const size_t position = line.find(" - overlay ");
    if (position != line.npos && line.find(mount_point, position) != line.npos) return true;
  }
  return false;
}

// Whether the page read of an unidentified call needs a page cache, unlike a copy. Its request
// does not show that, so this returns false without evidence.
Task<bool> needs_page_cache(FileSystem& file_system, pid_t thread_id, uint64_t handle, int flags) {
  const std::shared_ptr<OpenFile> file = file_system.get_file(handle);
  if ((flags & kExecuteFlag) != 0 || FileSystem::is_mapping_handle(handle) || file->may_be_mapped())
    co_return true;
  CallerReader& callers = file_system.get_callers();
  if (co_await is_file_mapped(callers, thread_id, *file)) co_return true;
  // Unlike a copy-up of overlayfs or a fault in another process, a copy needs a descriptor.
  const std::optional<bool> has_descriptor =
      co_await callers.find_descriptor(thread_id, file->get_capability().layout.inode);
  co_return has_descriptor ? !*has_descriptor
                           : may_be_overlay_read(file_system.get_mount_point(), thread_id, flags);
}

// The kernel pads a short reply with zeros, which a copy would return up to the cached size. So
// this repeats the read until it ends at the last known size, and lowers a larger cached size.
Task<StatusOr<size_t>> read_pages(FileSystem& file_system, OpenFile& file, std::span<char> pages,
                                  uint64_t offset) {
  const InodeId inode = file.get_capability().layout.inode;
  KernelCache& cache = file_system.get_kernel_cache();
  const TimePoint deadline = file_system.get_clock().now() + file_system.get_timeout();
  do {
    const uint64_t previous_size = cache.get_last_size(inode);
    const StatusOr<size_t> count = co_await file.read(pages, offset);
    LDFS_CO_RETURN_IF_ERROR(count.status());
    const uint64_t end = offset + *count;
    cache.record_page_read(inode, *count < pages.size() ? std::optional(end) : std::nullopt);
    if (*count == pages.size()) co_return count;
    if (previous_size > end) {  // The file has been truncated.
      LDFS_CO_RETURN_IF_ERROR(
          (co_await file_system.get_sizes().query_size(file.get_capability())).status());
    }
    if (cache.get_last_size(inode) <= end && cache.may_exceed(inode, end)) {
      // An error would end the program. The kernel usually lowers the size by itself.
      (co_await cache.lower_size_for_page_read(inode)).IgnoreError();
    }
    if (cache.get_last_size(inode) <= end) {
      cache.record_padding(inode, end);
      co_return count;
    }
  } while (file_system.get_clock().now() < deadline);
  co_return make_error(ETIMEDOUT, "inode {} grew during each read of its last page", inode);
}

// Other nodes send no invalidations, but their writes advance the file's times. Without an answer
// from a manager, this assumes a change. See journal/shared-mappings.md.
Task<> poll_shared_mappings(FileSystem& file_system, std::shared_ptr<OpenInode> open_inode) {
  const auto get_times = [](const Attributes& attributes) {
    return std::pair(attributes.modification_time, attributes.change_time);
  };
  const InodeId inode = open_inode->attributes.layout.inode;
  auto times = get_times(open_inode->attributes);
  while (true) {
    co_await sleep_for(file_system.get_clock(), kMappingPollInterval);
    if (open_inode->mapping_handle_count == 0) break;
    const StatusOr<LookupReply> entry =
        co_await file_system.get_namespace().look_up({kMappingPollTimeout}, {.base = inode});
    if (entry.ok() && get_times(entry->attributes) == times) continue;
    const Status status = co_await refresh_mapped_file(file_system, open_inode);
    if (entry.ok() && status.ok()) times = get_times(entry->attributes);
  }
  open_inode->is_polled = false;
}

}  // namespace

Task<Status> refresh_mapped_file(FileSystem& file_system, std::shared_ptr<OpenInode> open_inode) {
  if (open_inode->mapping_handle_count == 0) co_return OkStatus();
  const InodeId inode = open_inode->attributes.layout.inode;
  KernelCache& cache = file_system.get_kernel_cache();
  co_await cache.drop_page_range(inode, {0, kMaxFileSize});
  LDFS_CO_RETURN_IF_ERROR(
      (co_await file_system.get_sizes().query_size(open_inode->capability)).status());
  co_await cache.refresh_size(inode);
  co_return OkStatus();
}

Task<Status> serve_page_read(FileSystem& file_system, FuseRequest& request, FilePosition position,
                             size_t length, int flags) {
  const SystemCall call =
      co_await file_system.get_callers().read_system_call(request.get_thread_id());
  if (call.number == SYS_sendfile || call.number == SYS_splice) {
    // On EINVAL, their callers fall back to read.
    co_return file_system.refuse_request(
        request, EINVAL, "sendfile or splice: the page cache would return outdated bytes");
  }
  // The kernel splices a copy to another mount.
  if (call.number == SYS_copy_file_range) {
    co_return make_error(EXDEV, "the page cache would return outdated bytes");
  }
  // These calls ignore the error. Their pages would stay in the cache for sendfile to find.
  if (call.number == SYS_fadvise64 || call.number == SYS_readahead) {
    co_return make_error(EINVAL, "readahead is not supported");
  }
  const std::shared_ptr<OpenFile> file = file_system.get_file(position.handle);
  const Capability& capability = file->get_capability();
  const InodeId inode = capability.layout.inode;
  KernelCache& cache = file_system.get_kernel_cache();
  SizeReporter& sizes = file_system.get_sizes();
  co_await cache.get_probe().probe_reads();
  if (cache.get_probe().get_features().does_splice_use_page_cache) {
    if (!call.is_identified &&
        !co_await needs_page_cache(file_system, request.get_thread_id(), position.handle, flags)) {
      co_return file_system.refuse_request(
          request, EINVAL,
          "a page read that may belong to sendfile or splice, which would return outdated bytes; "
          "for a mapping, use `ldfs run`, or run the mount as root in the host's pid namespace");
    }
    co_await file_system.get_splice_guard().add_inode(inode);
  }
  // The last size is about to replace the sentinel.
  if (cache.should_use_sentinel(inode) && !(co_await sizes.query_size_for_cache(capability)).ok() &&
      cache.is_size_unknown(inode)) {
    LDFS_CO_RETURN_IF_ERROR((co_await sizes.query_size(capability)).status());
  }
  Buffer buffer = Buffer::allocate(length);
  const StatusOr<size_t> count =
      co_await read_pages(file_system, *file, buffer.span(), position.offset);
  LDFS_CO_RETURN_IF_ERROR(count.status());
  request.reply_data(buffer.slice(0, *count));
  co_return OkStatus();
}

Task<Status> serve_mapping_announcement(FileSystem& file_system, FuseRequest& request,
                                        uint64_t handle, bool is_shared) {
  const std::shared_ptr<OpenFile> file = file_system.get_file(handle);
  if (!file->get_capability().can_read) co_return make_error(EACCES, "the descriptor cannot read");
  file->record_mapping_hint();
  file->set_mapper_process_id(static_cast<pid_t>(read_process_id(request.get_thread_id())));
  if (is_shared) {
    file->get_inode().announced_mappings.emplace(
        std::pair(request.get_uid(), request.get_thread_id()), handle);
  }
  request.reply_ioctl(0);
  co_return OkStatus();
}

bool try_open_for_mapping(FileSystem& file_system, FuseRequest& request, InodeId inode, int flags) {
  const std::shared_ptr<OpenInode> open_inode = file_system.find_open_inode(inode);
  if (!open_inode ||
      (flags & (O_ACCMODE | preload::kMappingOpenFlags)) != preload::kMappingOpenFlags)
    return false;
  const auto announcement =
      open_inode->announced_mappings.extract({request.get_uid(), request.get_thread_id()});
  if (!announcement) return false;
  const uint64_t handle = file_system.add_mapping_handle(announcement.mapped());
  if (!std::exchange(open_inode->is_polled, true))
    file_system.spawn_operation(poll_shared_mappings(file_system, open_inode));
  if (!request.reply_open(handle, /*has_direct_io=*/false)) file_system.remove_file(handle);
  return true;
}

}  // namespace ldfs
