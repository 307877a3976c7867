#include "preload/transfer.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <span>

#include "preload/attachment.h"

namespace ldfs::preload {
namespace {

// The kernel shortens a longer call.
constexpr size_t kMaxCallLength = 0x7ffff000;

struct Call {
  Operation operation;
  int descriptor;
  std::span<const iovec> vectors;
  size_t length;
};

Attachment* find_attachment(Operation operation, int descriptor) {
  // This reads cached attributes, and sends no request to any file system. FUSE has major number 0.
  struct statx status;
  if (statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status) != 0 ||
      !S_ISREG(status.stx_mode) || status.stx_dev_major != 0) {
    return nullptr;
  }
  const int flags = fcntl(descriptor, F_GETFL);
  const int excluded_mode = operation == Operation::kWrite ? O_RDONLY : O_WRONLY;
  if (flags < 0 || (flags & (O_APPEND | O_PATH)) != 0 || (flags & O_ACCMODE) == excluded_mode) {
    return nullptr;
  }
  return Attachment::find_or_create(descriptor, status.stx_dev_minor);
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

// Copies between `slot` and the call's bytes from `position` on.
void copy_bytes(const Call& call, size_t position, std::span<char> slot) {
  for (const auto& [base, size] : call.vectors) {
    const size_t skipped_count = std::min(position, size);
    const size_t count = std::min(size - skipped_count, slot.size());
    char* const bytes = static_cast<char*>(base) + skipped_count;
    if (call.operation == Operation::kWrite) {
      std::copy_n(bytes, count, slot.data());
    } else {
      std::copy_n(slot.data(), count, bytes);
    }
    position -= skipped_count;
    slot = slot.subspan(count);
  }
}

ssize_t transfer_at(const Call& call, const Attachment& attachment, uint32_t slot_index,
                    uint64_t offset) {
  char* const slot = attachment.get_slot(slot_index);
  for (size_t position = 0;;) {
    if (call.operation == Operation::kWrite) copy_bytes(call, position, {slot, kSlotSize});
    const Transfer transfer{attachment.get_token(), offset + position, call.length - position,
                            slot_index, call.operation};
    const int result = ioctl(call.descriptor, kTransfer, &transfer);
    if (result < 0) return -1;
    const size_t count = result & ~kIsIncomplete;
    if (call.operation == Operation::kRead) copy_bytes(call, position, {slot, count});
    position += count;
    if ((result & kIsIncomplete) == 0) return static_cast<ssize_t>(position);
  }
}

// One relative lseek reserves the range, so writers that share the offset never overlap.
ssize_t write_at_file_offset(const Call& call, const Attachment& attachment, uint32_t slot_index) {
  const auto length = static_cast<off_t>(call.length);
  const off_t end = lseek(call.descriptor, length, SEEK_CUR);
  if (end < 0) return -1;
  const ssize_t result = transfer_at(call, attachment, slot_index, end - length);
  // If another writer has reserved the next range, going back would let a later write replace it.
  if (result < 0 && lseek(call.descriptor, 0, SEEK_CUR) == end &&
      lseek(call.descriptor, -length, SEEK_CUR) > end - length) {
    lseek(call.descriptor, length, SEEK_CUR);
  }
  return result;
}

std::optional<ssize_t> run_call(Operation operation, int descriptor, std::span<const iovec> vectors,
                                std::optional<off_t> offset) {
  Attachment* attachment = find_attachment(operation, descriptor);
  if (!attachment) return std::nullopt;
  const Call call{operation, descriptor, vectors, compute_total_length(vectors)};
  const std::optional<uint32_t> slot = call.length > 0 ? attachment->acquire_slot() : std::nullopt;
  if (!slot) return std::nullopt;
  const ssize_t result = offset ? transfer_at(call, *attachment, *slot, *offset)
                                : write_at_file_offset(call, *attachment, *slot);
  attachment->release_slot(*slot);
  if (result >= 0) return result;
  const bool is_other_mount = errno == ENXIO || errno == ENOTTY;
  if (is_other_mount) attachment->invalidate();
  // The kernel refuses ioctls, but not I/O, to a process that inherited another user's descriptor.
  return is_other_mount || errno == EACCES ? std::nullopt : std::optional(result);
}

}  // namespace

std::optional<ssize_t> try_transfer(Operation operation, int descriptor, const iovec* vectors,
                                    int vector_count, std::optional<off_t> offset) {
  if (vectors == nullptr || vector_count <= 0 || vector_count > IOV_MAX || offset.value_or(0) < 0) {
    return std::nullopt;
  }
  const int saved_errno = errno;
  const std::optional<ssize_t> result =
      run_call(operation, descriptor, {vectors, static_cast<size_t>(vector_count)}, offset);
  if (result != -1) errno = saved_errno;
  return result;
}

bool is_on_mount(Operation operation, int descriptor) {
  const int saved_errno = errno;
  const bool is_attached = find_attachment(operation, descriptor) != nullptr;
  errno = saved_errno;
  return is_attached;
}

bool refresh_cached_size(int descriptor) {
  struct stat status;
  return !is_on_mount(Operation::kRead, descriptor) || fstat(descriptor, &status) == 0;
}

}  // namespace ldfs::preload
