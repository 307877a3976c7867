#include "common/buffer.h"

#include <algorithm>
#include <array>

#include "common/buffer_pool.h"
#include "common/status.h"

namespace ldfs {

Buffer Buffer::allocate(size_t size) {
  if (is_pooled_size(size)) return allocate_aligned(size);
  // NOLINTNEXTLINE(modernize-avoid-c-arrays): the size is not a constant.
  const auto storage = std::make_shared_for_overwrite<char[]>(size);
  return {std::shared_ptr<char>(storage, storage.get()), size};
}

Buffer Buffer::allocate_aligned(size_t size) { return {allocate_block(size), size}; }

Buffer Buffer::copy_from(std::string_view bytes) {
  Buffer buffer = allocate(bytes.size());
  std::ranges::copy(bytes, buffer.data());
  return buffer;
}

Buffer Buffer::borrow(std::string_view bytes) {
  return {{std::shared_ptr<void>(), const_cast<char*>(bytes.data())}, bytes.size()};
}

Buffer Buffer::slice(size_t offset, size_t length) const {
  LDFS_CHECK(offset <= size() && length <= size() - offset, "offset={} length={} size={}", offset,
             length, size());
  return {std::shared_ptr<char>(data_, data_.get() + offset), length};
}

Buffer get_block_padding(size_t size) {
  static constexpr std::array<char, kBlockSize> kZeros{};
  return Buffer::borrow({kZeros.data(), -size % kBlockSize});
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
