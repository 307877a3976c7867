#pragma once

#include <vector>

#include "common/buffer.h"
#include "common/types.h"

namespace ldfs {

// Which parts of a direct write the device takes from their own memory.
struct ZeroCopyRule {
  size_t alignment = 0;  // Of each buffer's address and size. It divides kBlockSize.
  size_t min_part_size = 0;

  // Returns by how much `offset` must increase so that gather_aligned() need not copy `part` there.
  size_t get_gap_size(const Buffer& part, uint64_t offset) const;
};

// Every device accepts whole pages without splitting the request. For a smaller part, the gap and
// the two further buffers cost the device more than the copy costs the processor.
inline constexpr ZeroCopyRule kPageZeroCopyRule{kBlockSize, 128 * kKiB};
inline constexpr ZeroCopyRule kSectorZeroCopyRule{512, 32 * kKiB};

// Returns the concatenation of `parts` in aligned memory, for a direct write. A large result
// bypasses the CPU's caches, since only the device reads it.
Buffer copy_for_device(std::span<const Buffer> parts);

// Returns the bytes of `parts` as at most IOV_MAX buffers with the alignment of `rule`, which the
// total size must have. Of a large part without a gap, only the unaligned ends are copied.
std::vector<Buffer> gather_aligned(std::span<const Buffer> parts, ZeroCopyRule rule);

}  // namespace ldfs
