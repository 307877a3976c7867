// How Linux runs reads and writes on a mount. The library and the mount process both rely on it.
#pragma once

#include <fcntl.h>
#include <sys/uio.h>

#include <cstddef>
#include <cstdint>
#include <span>

namespace ldfs::preload {

// The kernel shortens a longer call.
inline constexpr size_t kMaxCallLength = 0x7ffff000;

// The kernel splits a call into FUSE requests of a fixed number of pages: 32 before Linux 4.20, and
// otherwise what the mount asks for. Each vector starts a new page.
inline constexpr size_t kPageSize = 4096;
inline constexpr size_t kMinRequestPages = 32;
inline constexpr size_t kMaxRequestPages = 256;  // What libfuse allows for.

// Whether the kernel can have started another request after `count` bytes. A request has at least
// kMinRequestPages pages or vectors, and ends where one of those does.
inline bool is_request_boundary(std::span<const iovec> vectors, size_t count) {
  if (count >= kMaxCallLength || count / kPageSize + 2 * vectors.size() < kMinRequestPages) {
    return false;
  }
  for (const auto& [base, size] : vectors) {
    if (count < size) {
      return count == 0 || (reinterpret_cast<uintptr_t>(base) + count) % kPageSize == 0;
    }
    count -= size;
  }
  return false;
}

// Sentinels start between this and 1.5 times this; see fuse/compatibility/kernel_cache.h.
inline constexpr uint64_t kMinSentinel = uint64_t{1} << 62U;

inline constexpr int kNoAppendFlag = 0x20;  // RWF_NOAPPEND of Linux 6.9.

// `status_flags` are those of the descriptor, and `call_flags` those of pwritev2().
constexpr bool is_append(int status_flags, int call_flags) {
  return (call_flags & RWF_APPEND) != 0 ||
         ((status_flags & O_APPEND) != 0 && (call_flags & kNoAppendFlag) == 0);
}

}  // namespace ldfs::preload
