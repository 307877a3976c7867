// The framing of small append-only files. A frame starts at a block boundary and is padded to the
// next, so an append never rewrites a sector, and a reader can resume after a damaged frame.
#pragma once

#include <vector>

#include "common/buffer.h"
#include "common/types.h"

namespace ldfs {

struct BlockFrame {
  ByteRange range;  // In the file, with the padding.
  Buffer body;
};

// `body` is not empty. The result is aligned for direct I/O, and is valid only at `offset`.
Buffer encode_block_frame(std::string_view body, uint64_t offset);
// Returns the intact frames, in order, of the part of a file that starts at the block boundary
// `file_offset`.
std::vector<BlockFrame> find_block_frames(const Buffer& contents, uint64_t file_offset = 0);

}  // namespace ldfs
