#include "preload/transfer.h"

#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <span>

#include "preload/jump_guard.h"
#include "preload/kernel_io.h"
#include "preload/mount_lookup.h"
#include "preload/slot.h"

namespace ldfs::preload {
namespace {

constexpr int kAppendFlags = RWF_APPEND | kNoAppendFlag;
// Every write is synchronous. The kernel judges the other flags.
constexpr int kSupportedFlags = RWF_HIPRI | RWF_DSYNC | RWF_SYNC | kAppendFlags;

std::span<const iovec> get_vectors(const IoCall& call) {
  return {call.vectors, static_cast<size_t>(call.vector_count)};
}

// Returns 0 if a vector is invalid or the total exceeds kMaxCallLength.
size_t compute_total_length(std::span<const iovec> vectors) {
  size_t length = 0;
  for (const auto& [base, size] : vectors) {
    if ((!base && size > 0) || size > kMaxCallLength - length) return 0;
    length += size;
  }
  return length;
}

bool fits_one_request(std::span<const iovec> vectors) {
  size_t page_count = 0;
  for (const auto& [base, size] : vectors) {
    page_count +=
        (reinterpret_cast<uintptr_t>(base) % kPageSize + size + kPageSize - 1) / kPageSize;
  }
  if (page_count <= kMinRequestPages) return true;
  return page_count <= kMaxRequestPages && is_kernel_at_least("4.20");
}

// Undoes a call that has advanced the file offset by `length` to `end`. If another call has taken
// the next range, the offset stays, because going back would use that range twice.
void restore_file_offset(int descriptor, off_t end, off_t length) {
  if (lseek(descriptor, 0, SEEK_CUR) == end &&
      lseek(descriptor, -length, SEEK_CUR) > end - length) {
    lseek(descriptor, length, SEEK_CUR);
  }
}

// The kernel would split the pieces of a long call, and apply RLIMIT_FSIZE.
bool can_write_through_kernel(const IoCall& call) {
  rlimit limit{};
  return fits_one_request(get_vectors(call)) && getrlimit(RLIMIT_FSIZE, &limit) == 0 &&
         limit.rlim_cur == RLIM_INFINITY;
}

// The range that a write takes from the file offset.
struct ReservedRange {
  const Slot& slot;
  off_t end = -1;
  off_t length = 0;

  // For a JumpGuard. Returns the part that has not been written, so that the next write follows no
  // hole. The transfers of a call start in ascending order, and have finished by now.
  void abandon_call() const {
    if (end < 0 || !slot.is_descriptor_unchanged()) return;
    const auto written_end = static_cast<off_t>(slot.get_written_end());
    restore_file_offset(slot.get_descriptor(), end, std::min(end - written_end, length));
  }
};

// One relative lseek reserves the range, so writers that share the offset never overlap.
std::optional<ssize_t> write_at_file_offset(Slot& slot, MemoryCursor memory, size_t size) {
  const auto length = static_cast<off_t>(size);
  ReservedRange range{.slot = slot, .length = length};
  const JumpGuard guard(range);
  run_without_handlers([&] {
    if (slot.is_descriptor_unchanged()) range.end = lseek(slot.get_descriptor(), length, SEEK_CUR);
  });
  const off_t end = range.end;
  if (end < 0) return std::nullopt;
  // A write through the kernel appends at the offset that its append has left.
  const bool is_sentinel = end - size >= kMinSentinel;
  const ssize_t result = is_sentinel ? -1 : slot.transfer_range({end - size, size}, memory);
  if (result >= 0) return result;
  const bool uses_kernel = is_sentinel || slot.should_use_kernel();
  if (!slot.is_descriptor_unchanged()) {
    if (uses_kernel) errno = EBADF;
    return -1;
  }
  range.end = -1;
  restore_file_offset(slot.get_descriptor(), end, length);
  return uses_kernel ? std::nullopt : std::optional(result);
}

// For a JumpGuard. Sets the file offset after an append.
struct OffsetUpdate {
  Slot& slot;

  void abandon_call() const { slot.update_file_offset(); }
};

std::optional<ssize_t> transfer_bytes(Slot& slot, const IoCall& call, size_t length) {
  const MemoryCursor memory(get_vectors(call));
  const bool appends =
      call.operation == Operation::kWrite && is_append(slot.get_status_flags(), call.flags);
  if (!call.offset && !appends) {
    // The kernel writes and advances the offset in one step. But without the sentinel, it runs the
    // node's extending writes one at a time.
    if (slot.has_sentinel() && can_write_through_kernel(call)) return std::nullopt;
    if (!slot.isolate_call(length, /*needs_duplicate=*/true)) return std::nullopt;
    return write_at_file_offset(slot, memory, length);
  }
  // A short append is one transfer, which precedes a handler's dup2() or falls back to the kernel.
  if ((!call.offset || length > kSlotSize) &&
      !slot.isolate_call(length, /*needs_duplicate=*/!can_write_through_kernel(call)))
    return std::nullopt;
  const uint64_t offset = appends ? kAppendOffset : call.offset.value_or(0);
  if (!call.offset) slot.request_offset_update();
  OffsetUpdate update{slot};
  const JumpGuard guard(update);
  const ssize_t result = slot.transfer_range({offset, length}, memory);
  if (result > 0) slot.update_file_offset();
  return result < 0 && slot.should_use_kernel() ? std::nullopt : std::optional(result);
}

std::optional<ssize_t> run_call(const IoCall& call) {
  for (;;) {
    Slot slot(call.operation, call.descriptor);
    const size_t length = slot.is_acquired() ? compute_total_length(get_vectors(call)) : 0;
    if (length == 0) return std::nullopt;
    const JumpGuard guard(slot);
    const std::optional<ssize_t> result = transfer_bytes(slot, call, length);
    slot.abandon_call();  // A handler can interrupt this too, so it needs the guard.
    if (!slot.should_restart_call()) return result;
  }
}

ReadFailure query_read_failure(const IoCall& call, ssize_t count) {
  ReadFailure failure;
  if (!has_anonymous_device(call.descriptor) ||
      ioctl(call.descriptor, kGetReadFailure, &failure) == 0) {
    return failure;
  }
  if (errno == ENOTTY || !is_mount_descriptor(call.descriptor)) return {};
  // The mount process has died, or the kernel refuses ioctls on another user's descriptor.
  const off_t end = call.offset ? *call.offset + count : lseek(call.descriptor, 0, SEEK_CUR);
  char byte = 0;
  const bool is_at_end = syscall(SYS_pread64, call.descriptor, &byte, 1, end) == 0;
  return {static_cast<uint64_t>(end), is_at_end ? 0 : EIO};
}

}  // namespace

std::optional<ssize_t> try_transfer(const IoCall& call) {
  // Only the kernel can advance a shared file offset by a short count atomically.
  if (call.operation == Operation::kRead && !call.offset) return std::nullopt;
  if (call.vectors == nullptr || call.vector_count <= 0 || call.vector_count > IOV_MAX ||
      call.offset.value_or(0) < 0 || (call.flags & ~kSupportedFlags) != 0 ||
      (call.flags & kAppendFlags) == kAppendFlags) {
    return std::nullopt;
  }
  const int saved_errno = errno;
  const std::optional<ssize_t> result = run_call(call);
  if (result != -1) errno = saved_errno;
  return result;
}

ssize_t check_short_read(const IoCall& call, ssize_t count) {
  if (count <= 0 || !is_request_boundary(get_vectors(call), count)) return count;
  const int saved_errno = errno;
  const auto [end, error_number] = query_read_failure(call, count);
  if (error_number == 0) {
    errno = saved_errno;
    return count;
  }
  if (!call.offset) restore_file_offset(call.descriptor, static_cast<off_t>(end), count);
  errno = static_cast<int>(error_number);
  return -1;
}

bool should_repeat_write(int descriptor) {
  if (errno != EINTR || !is_on_mount(Operation::kWrite, descriptor)) return false;
  const bool is_refused = ioctl(descriptor, kTakeWriteRefusal) == 1;
  errno = EINTR;
  return is_refused;
}

bool is_on_mount(Operation operation, int descriptor) {
  const int saved_errno = errno;
  DescriptorState state;
  const bool is_attached = find_attachment(operation, descriptor, state) != nullptr;
  errno = saved_errno;
  return is_attached;
}

bool refresh_cached_size(int descriptor) {
  struct stat status;
  return !is_on_mount(Operation::kRead, descriptor) || fstat(descriptor, &status) == 0;
}

}  // namespace ldfs::preload
