#include "preload/list_transfer.h"

#include <unistd.h>

#include <cerrno>
#include <climits>
#include <cstdlib>
#include <memory>

#include "preload/slot.h"

namespace ldfs::preload {
namespace {

bool is_valid_list(std::span<const ListRange> ranges, std::span<const iovec> vectors) {
  uint64_t total_length = 0;
  for (const auto& [offset, length] : ranges) {
    if (offset > SSIZE_MAX || length > SSIZE_MAX - std::max(offset, total_length)) return false;
    total_length += length;
  }
  for (const auto& [base, size] : vectors) {
    if (size > total_length || (!base && size > 0)) return false;
    total_length -= size;
  }
  return total_length == 0;
}

// Makes one call for the start of a range. Short vectors are combined in a buffer, because each
// call waits for the servers.
ssize_t transfer_part(Operation operation, int descriptor, ListRange range, MemoryCursor memory) {
  constexpr size_t kMaxBufferSize = size_t{1} << 20U;
  std::span<char> bytes = MemoryCursor(memory).take_bytes(range.length);
  const size_t buffer_size = std::min<size_t>(range.length, kMaxBufferSize);
  const std::unique_ptr<char, decltype(&std::free)> buffer(
      bytes.size() < buffer_size ? static_cast<char*>(std::malloc(buffer_size)) : nullptr,
      std::free);
  if (buffer) bytes = {buffer.get(), buffer_size};
  const auto offset = static_cast<off_t>(range.offset);
  if (operation == Operation::kWrite) {
    if (buffer) memory.gather_bytes(bytes.data(), bytes.size());
    return pwrite(descriptor, bytes.data(), bytes.size(), offset);
  }
  const ssize_t count = pread(descriptor, bytes.data(), bytes.size(), offset);
  if (buffer && count > 0) memory.scatter_bytes(bytes.data(), count);
  return count;
}

ssize_t transfer_through_kernel(Operation operation, int descriptor,
                                std::span<const ListRange> ranges, MemoryCursor& memory) {
  ssize_t total_count = 0;
  for (auto [offset, length] : ranges) {
    while (length > 0) {
      const ssize_t count = transfer_part(operation, descriptor, {offset, length}, memory);
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) return -1;
      if (count == 0 && operation == Operation::kRead) break;
      memory.skip_bytes(count);
      offset += count;
      length -= count;
      total_count += count;
    }
    memory.skip_bytes(length);
  }
  return total_count;
}

}  // namespace

extern "C" ssize_t ldfs_preload_transfer_list(int descriptor, Operation operation,
                                              const ListRange* ranges, size_t range_count,
                                              const iovec* vectors, size_t vector_count) {
  std::span range_list(ranges, range_count);
  if (operation > Operation::kWrite || !is_valid_list(range_list, {vectors, vector_count})) {
    errno = EINVAL;
    return -1;
  }
  // A slot may be unavailable only while another thread attaches, or 32 others are in calls.
  constexpr size_t kRangesPerAttempt = 16;
  MemoryCursor memory({vectors, vector_count});
  ssize_t total_count = 0;
  // The first refusal may come from a new mount with the device number of an old one.
  for (int refusal_count = 0; !range_list.empty();) {
    DescriptorState state;
    Attachment* const attachment = find_attachment(operation, descriptor, state);
    if (Slot slot(operation, descriptor, attachment, state);
        refusal_count < 2 && slot.is_acquired()) {
      const ssize_t count = slot.transfer_list(range_list, memory);
      if (count >= 0) return total_count + count;
      if (!slot.should_use_kernel()) return -1;
      ++refusal_count;
      continue;
    }
    const std::span batch = range_list.first(std::min(range_list.size(), kRangesPerAttempt));
    const ssize_t count = transfer_through_kernel(operation, descriptor, batch, memory);
    if (count < 0) return -1;
    total_count += count;
    range_list = range_list.subspan(batch.size());
  }
  return total_count;
}

}  // namespace ldfs::preload
