#pragma once

#include <vector>

#include "common/buffer.h"
#include "common/types.h"

namespace ldfs {

inline constexpr size_t kSectorSize = 512;
// For a smaller part, a copy is cheaper than two more segments in the device's request.
inline constexpr size_t kMinZeroCopySize = 32 * kKiB;

// Returns by how much `offset` must increase so that gather_sectors() need not copy `part` there.
size_t get_alignment_gap(const Buffer& part, uint64_t offset);

// Returns the concatenation of `parts` in aligned memory, for a direct write. A large result
// bypasses the CPU's caches, since only the device reads it.
Buffer copy_for_device(std::span<const Buffer> parts);

// Returns the bytes of `parts` as at most IOV_MAX buffers whose addresses and sizes are multiples
// of kSectorSize, as the total size must be. The whole sectors of a part are not copied if it has
// kMinZeroCopySize bytes and no alignment gap.
std::vector<Buffer> gather_sectors(std::span<const Buffer> parts);

}  // namespace ldfs
