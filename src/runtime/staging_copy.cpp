#include "runtime/staging_copy.h"

#include <algorithm>
#include <atomic>
#include <cstring>

#include "common/types.h"

namespace ldfs {
namespace {

// A smaller buffer from the pool is probably still in the cache.
constexpr size_t kMinStreamedTotalSize = 256 * kKiB;
constexpr size_t kMinStreamedPartSize = kKiB;
constexpr size_t kCacheLineSize = 64;

using CacheLine = char __attribute__((vector_size(kCacheLineSize), may_alias));

// Writes whole cache lines without first reading them. Returns the end of the output.
char* stream_bytes(std::string_view bytes, char* output) {
  if (bytes.size() >= kMinStreamedPartSize) {
    const size_t head_size = -reinterpret_cast<uintptr_t>(output) % kCacheLineSize;
    output += bytes.copy(output, head_size);
    bytes.remove_prefix(head_size);
    for (; bytes.size() >= kCacheLineSize; bytes.remove_prefix(kCacheLineSize)) {
      CacheLine line;
      std::memcpy(&line, bytes.data(), sizeof(line));
      __builtin_nontemporal_store(line, reinterpret_cast<CacheLine*>(output));
      output += kCacheLineSize;
    }
  }
  return output + bytes.copy(output, bytes.size());
}

}  // namespace

Buffer copy_for_device(std::span<const Buffer> parts) {
  Buffer data = Buffer::allocate_aligned(get_total_size(parts));
  if (data.size() < kMinStreamedTotalSize) {
    concatenate_buffers(parts, data.data());
    return data;
  }
  char* output = data.data();
  for (const Buffer& part : parts) output = stream_bytes(part.view(), output);
  // Weaker orders do not cover nontemporal stores.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  return data;
}

}  // namespace ldfs
