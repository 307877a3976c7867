#include "common/buffer.h"

#include <algorithm>
#include <string>

#include "common/status.h"
#include "common/types.h"

namespace ldfs {
namespace {

constexpr size_t kMaxUnalignedSize = 8 * kKiB;

}  // namespace

Buffer Buffer::allocate(size_t size) {
  if (size > kMaxUnalignedSize) return allocate_aligned(size);
  // NOLINTNEXTLINE(modernize-avoid-c-arrays): the size is not a constant.
  const auto storage = std::make_shared_for_overwrite<char[]>(size);
  return {std::shared_ptr<char>(storage, storage.get()), size};
}

Buffer Buffer::allocate_aligned(size_t size) { return {allocate_block(size), size}; }

Buffer Buffer::copy_from(std::string_view bytes) {
  Buffer buffer = allocate(bytes.size());
  bytes.copy(buffer.data(), bytes.size());
  return buffer;
}

Buffer Buffer::slice(size_t offset, size_t length) const {
  LDFS_CHECK(offset <= size() && length <= size() - offset, "offset={} length={} size={}", offset,
             length, size());
  return {std::shared_ptr<char>(data_, data_.get() + offset), length};
}

BufferView BufferView::borrow(std::string_view bytes) {
  BufferView result;
  // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): `size_` has the size.
  result.data_ = {std::shared_ptr<void>(), bytes.data()};
  result.size_ = bytes.size();
  return result;
}

void BufferView::remove_prefix(size_t length) {
  LDFS_CHECK(length <= size(), "length={} size={}", length, size());
  size_ = size() - length;
  if (size_ == 0) {
    data_.reset();
  } else {
    data_ = {data_, data_.get() + length};
  }
}

Buffer get_block_padding(size_t size) {
  // One for each thread, so that the loops do not contend for its reference count.
  thread_local const Buffer zeros = Buffer::copy_from(std::string(kBlockSize, '\0'));
  return zeros.slice(0, -size % kBlockSize);
}

size_t get_total_size(std::span<const Buffer> buffers) {
  size_t size = 0;
  for (const Buffer& buffer : buffers) size += buffer.size();
  return size;
}

void concatenate_buffers(std::span<const Buffer> buffers, char* output) {
  for (const Buffer& buffer : buffers) output = std::copy_n(buffer.data(), buffer.size(), output);
}

}  // namespace ldfs
