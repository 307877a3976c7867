#pragma once

#include <algorithm>
#include <vector>

#include "common/types.h"

namespace ldfs {

// Where the first part of a byte range of a file has data. The gaps between `ranges` are holes.
struct DataMap {
  // Ascending, not adjacent, and below `end_offset`. They may include holes in blocks that have
  // data.
  std::vector<ByteRange> ranges;
  uint64_t end_offset = 0;  // The map says nothing about the bytes from this offset on.

  // `range` does not begin before the last of `ranges`.
  void append_range(ByteRange range) {
    if (ranges.empty() || ranges.back().end < range.begin) ranges.push_back(range);
    ranges.back().end = std::max(ranges.back().end, range.end);
  }
};

}  // namespace ldfs
