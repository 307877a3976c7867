#include "preload/transfer.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <span>

#include "preload/slot.h"

namespace ldfs::preload {
namespace {

// The kernel shortens a longer call.
constexpr size_t kMaxCallLength = 0x7ffff000;

// Returns 0 if a vector is invalid or the total exceeds kMaxCallLength.
size_t compute_total_length(std::span<const iovec> vectors) {
  size_t length = 0;
  for (const auto& [base, size] : vectors) {
    if ((!base && size > 0) || size > kMaxCallLength - length) return 0;
    length += size;
  }
  return length;
}

// One relative lseek reserves the range, so writers that share the offset never overlap.
ssize_t write_at_file_offset(const Slot& slot, int descriptor, MemoryCursor memory, size_t size) {
  const auto length = static_cast<off_t>(size);
  const off_t end = lseek(descriptor, length, SEEK_CUR);
  if (end < 0) return -1;
  const ssize_t result = slot.transfer_range({end - size, size}, memory);
  // If another writer has reserved the next range, going back would let a later write replace it.
  if (result < 0 && lseek(descriptor, 0, SEEK_CUR) == end &&
      lseek(descriptor, -length, SEEK_CUR) > end - length) {
    lseek(descriptor, length, SEEK_CUR);
  }
  return result;
}

std::optional<ssize_t> run_call(Operation operation, int descriptor, std::span<const iovec> vectors,
                                std::optional<uint64_t> offset) {
  Slot slot(operation, descriptor);
  const size_t length = slot.is_acquired() ? compute_total_length(vectors) : 0;
  if (length == 0) return std::nullopt;
  const MemoryCursor memory(vectors);
  const ssize_t result = offset ? slot.transfer_range({*offset, length}, memory)
                                : write_at_file_offset(slot, descriptor, memory, length);
  return result < 0 && slot.should_use_kernel() ? std::nullopt : std::optional(result);
}

std::optional<ssize_t> try_call(Operation operation, int descriptor, const iovec* vectors,
                                int vector_count, std::optional<uint64_t> offset) {
  if (vectors == nullptr || vector_count <= 0 || vector_count > IOV_MAX) {
    return std::nullopt;
  }
  const int saved_errno = errno;
  const std::optional<ssize_t> result =
      run_call(operation, descriptor, {vectors, static_cast<size_t>(vector_count)}, offset);
  if (result != -1) errno = saved_errno;
  return result;
}

}  // namespace

std::optional<ssize_t> try_transfer(Operation operation, int descriptor, const iovec* vectors,
                                    int vector_count, std::optional<off_t> offset) {
  if (offset.value_or(0) < 0) return std::nullopt;
  return try_call(operation, descriptor, vectors, vector_count, offset);
}

std::optional<ssize_t> try_append(int descriptor, const iovec* vectors, int vector_count) {
  return try_call(Operation::kWrite, descriptor, vectors, vector_count, kAppendOffset);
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
