#include "namespace/cache/compression.h"

#include <lz4.h>

#include "common/codec.h"

namespace ldfs {
namespace {

constexpr size_t kSizeBytes = sizeof(uint32_t);
constexpr size_t kMaxLz4Ratio = 255;

}  // namespace

std::string compress_bytes(std::string_view bytes) {
  LDFS_CHECK(bytes.size() <= LZ4_MAX_INPUT_SIZE);
  const int size = static_cast<int>(bytes.size());
  std::string compressed = encode(static_cast<uint32_t>(size));
  const int capacity = LZ4_compressBound(size);
  compressed.resize(kSizeBytes + capacity);
  const int block_size =
      // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): `size` is its size.
      LZ4_compress_default(bytes.data(), &compressed[kSizeBytes], size, capacity);
  compressed.resize(kSizeBytes + block_size);
  return compressed;
}

StatusOr<Buffer> decompress_bytes(std::string_view compressed) {
  const uint32_t size = decode<uint32_t>(compressed.substr(0, kSizeBytes)).value_or(UINT32_MAX);
  if (size <= std::min<size_t>(kMaxLz4Ratio * compressed.size(), LZ4_MAX_INPUT_SIZE)) {
    const std::string_view block = compressed.substr(kSizeBytes);
    Buffer bytes = Buffer::allocate(size);
    const int decoded_size = LZ4_decompress_safe(
        block.data(), bytes.data(), static_cast<int>(block.size()), static_cast<int>(size));
    if (std::cmp_equal(decoded_size, size)) return bytes;
  }
  return make_error(EBADMSG, "{} bytes are not an LZ4 block with its size", compressed.size());
}

}  // namespace ldfs
