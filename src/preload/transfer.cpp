#include "preload/transfer.h"

#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <climits>
#include <span>
#include <utility>

#include "preload/jump_guard.h"
#include "preload/kernel_io.h"
#include "preload/mount_lookup.h"
#include "preload/queue.h"
#include "preload/slot.h"

namespace ldfs::preload {
namespace {

constexpr int kAppendFlags = RWF_APPEND | kNoAppendFlag;
// Every write is synchronous. The kernel judges the other flags.
constexpr int kSupportedFlags = RWF_HIPRI | RWF_DSYNC | RWF_SYNC | kAppendFlags;

// The innermost call between its announcement and its end. Another TLS model could allocate memory.
[[gnu::tls_model("initial-exec")]] constinit thread_local KernelWrite* announced_write = nullptr;

std::span<const iovec> get_vectors(const IoCall& call) {
  return {call.vectors, static_cast<size_t>(call.vector_count)};
}

bool is_valid_vector(const iovec& vector) {
  return vector.iov_base != nullptr || vector.iov_len == 0;
}

// Returns 0 if a vector is invalid or the total exceeds kMaxCallLength.
size_t compute_total_length(std::span<const iovec> vectors) {
  size_t length = 0;
  for (const iovec& vector : vectors) {
    if (!is_valid_vector(vector) || vector.iov_len > kMaxCallLength - length) return 0;
    length += vector.iov_len;
  }
  return length;
}

// Returns the number of bytes that the first request of a call has at least, on any kernel.
size_t compute_min_request_length(std::span<const iovec> vectors) {
  size_t length = 0;
  for (size_t page_count = kMinRequestPages; const auto& [base, size] : vectors) {
    if (page_count == 0) break;
    const size_t page_offset = reinterpret_cast<uintptr_t>(base) % kPageSize;
    const size_t count = std::min(size, page_count * kPageSize - page_offset);
    length += count;
    page_count -= (page_offset + count + kPageSize - 1) / kPageSize;
  }
  return length;
}

// On any kernel.
bool fits_one_request(std::span<const iovec> vectors) {
  size_t length = 0;
  for (const iovec& vector : vectors) length += std::min(vector.iov_len, kMaxCallLength);
  return length == compute_min_request_length(vectors);
}

// Undoes a read that has advanced the file offset by `length` to `end`. If another call has taken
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

// For a JumpGuard. Sets the file offset after an append.
struct OffsetUpdate {
  Slot& slot;

  void abandon_call() const { slot.update_file_offset(); }
};

std::optional<ssize_t> transfer_bytes(Slot& slot, const IoCall& call, size_t length) {
  const MemoryCursor memory(get_vectors(call));
  const bool appends =
      call.operation == Operation::kWrite && is_append(slot.get_status_flags(), call.flags);
  // A short append is one transfer, which precedes a handler's dup2() or falls back to the kernel.
  if ((!call.offset || length > kSlotSize) &&
      !slot.isolate_call(length, /*needs_duplicate=*/!can_write_through_kernel(call)))
    return std::nullopt;
  const ListRange range{static_cast<uint64_t>(appends ? 0 : call.offset.value_or(0)), length};
  if (!call.offset) slot.request_offset_update();
  OffsetUpdate update{slot};
  const JumpGuard guard(update);
  const ssize_t result = slot.transfer_list({&range, 1}, memory, appends);
  if (result > 0) slot.update_file_offset();
  return result < 0 && slot.should_use_kernel() ? std::nullopt : std::optional(result);
}

// Only the kernel can transfer bytes and advance the file offset in one step.
bool uses_file_offset(const IoCall& call, int status_flags) {
  return !call.offset && !is_append(status_flags, call.flags);
}

std::optional<ssize_t> run_call(const IoCall& call, KernelWrite& kernel_write) {
  for (;;) {
    DescriptorState state;
    Attachment* const attachment = find_attachment(call.operation, call.descriptor, state);
    if (!attachment) return std::nullopt;
    if (uses_file_offset(call, state.status_flags)) {
      // Without the sentinel, an untraceable caller's write could be taken for an append.
      if (!state.has_sentinel || !fits_one_request(get_vectors(call)))
        kernel_write.attachment = attachment;
      return std::nullopt;
    }
    Slot slot(call.operation, call.descriptor, attachment, state);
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

std::optional<ssize_t> try_transfer(const IoCall& call, KernelWrite& kernel_write) {
  if (call.operation == Operation::kRead && !call.offset) return std::nullopt;
  if (call.vectors == nullptr || call.vector_count <= 0 || call.vector_count > IOV_MAX ||
      call.offset.value_or(0) < 0 || (call.flags & ~kSupportedFlags) != 0 ||
      (call.flags & kAppendFlags) == kAppendFlags) {
    return std::nullopt;
  }
  const int saved_errno = errno;
  const std::optional<ssize_t> result = run_call(call, kernel_write);
  if (result != -1) errno = saved_errno;
  return result;
}

// A JumpGuard must find the slot either locked or released.
void KernelWrite::lock_slot() {
  run_without_handlers([&] {
    slot_index = attachment->acquire_slot();
    if (slot_index && !lock_owner_mutex(get_queue_control(attachment->get_slot(*slot_index))))
      attachment->release_slot(*std::exchange(slot_index, std::nullopt));
  });
}

void KernelWrite::send_announcement() {
  WriteAnnouncement announcement{
      .length = length, .min_request_length = compute_min_request_length(get_vectors(call))};
  MemoryCursor(get_vectors(call))
      .gather_bytes(announcement.prefix.data(), announcement.prefix.size());
  if (slot_index) {
    announcement.token = attachment->get_token();
    announcement.slot_index = *slot_index;
  }
  is_announced = true;  // A handler can run as soon as the mount has the announcement.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  announced_write = this;
  is_announced = ioctl(call.descriptor, kAnnounceWrite, &announcement) == 1;
}

bool KernelWrite::collect_result() {
  bool is_known = false;
  run_without_handlers([&] {
    WriteResult new_result;
    is_known = ioctl(call.descriptor, kFinishWrite, &new_result) == 0;
    if (!is_known || new_result.lost_length == 0) return;
    lseek(call.descriptor, -static_cast<off_t>(new_result.lost_length), SEEK_CUR);
    result = new_result;
  });
  return is_known || result.lost_length > 0;
}

void KernelWrite::announce_call() {
  if (call.operation != Operation::kWrite) return;
  const int saved_errno = errno;
  // The mount must not take a signal handler's request for one of the interrupted call.
  if (announced_write && announced_write->is_announced && has_anonymous_device(call.descriptor)) {
    interrupted_write = std::exchange(announced_write, nullptr);
    interrupted_write->is_interrupted = true;
    interrupted_write->collect_result();
  }
  if (attachment != nullptr && std::ranges::all_of(get_vectors(call), is_valid_vector)) {
    for (const iovec& vector : get_vectors(call))
      length += std::min(vector.iov_len, kMaxCallLength - length);
    if (length > kMaxRequestPages * kPageSize) lock_slot();
    if (length > 0) send_announcement();
  }
  errno = saved_errno;
}

ssize_t KernelWrite::finish_call(ssize_t count) {
  if (announced_write == this) announced_write = nullptr;
  std::atomic_signal_fence(std::memory_order_seq_cst);
  count = correct_count(count);
  if (slot_index) {
    run_without_handlers([&] {
      pthread_mutex_unlock(&get_queue_control(attachment->get_slot(*slot_index)).owner_mutex);
      attachment->release_slot(*std::exchange(slot_index, std::nullopt));
    });
  }
  if (interrupted_write) {
    const int saved_errno = errno;
    // Its system call may be yet to come.
    std::exchange(interrupted_write, nullptr)->send_announcement();
    errno = saved_errno;
  }
  return count;
}

ssize_t KernelWrite::correct_count(ssize_t count) {
  const bool is_complete = std::cmp_equal(count, length);
  if (!is_interrupted && (!is_announced || is_complete)) return count;
  const int saved_errno = errno;
  const bool is_known = collect_result();
  is_announced = is_interrupted = false;
  if (!is_known && !is_complete && count >= 0) return -1;
  errno = saved_errno;
  const auto lost_length = static_cast<ssize_t>(result.lost_length);
  if (lost_length == 0) return count;
  if (count > lost_length) return count - lost_length;
  errno = result.error_number != 0 ? static_cast<int>(result.error_number) : EINTR;
  return -1;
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
