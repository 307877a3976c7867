#pragma once

#include <sys/mman.h>

#include <cstdint>

#include "preload/protocol.h"

namespace ldfs::preload {

inline constexpr size_t kHugePageSize = size_t{2} << 20U;
static_assert(kSlotStride % kHugePageSize == 0);

// Maps the memfd of a region at an address that allows huge pages. Returns null, with errno set,
// after a failure.
inline char* map_aligned_region(int memory) {
  void* const reservation = mmap(nullptr, kRegionSize + kHugePageSize, PROT_NONE,
                                 MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (reservation == MAP_FAILED) return nullptr;
  const size_t gap = -reinterpret_cast<uintptr_t>(reservation) % kHugePageSize;
  char* const region = static_cast<char*>(reservation) + gap;
  if (mmap(region, kRegionSize, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, memory, 0) ==
      MAP_FAILED) {
    munmap(reservation, kRegionSize + kHugePageSize);
    return nullptr;
  }
  if (gap > 0) munmap(reservation, gap);
  munmap(region + kRegionSize, kHugePageSize - gap);
  return region;
}

}  // namespace ldfs::preload
