#include "common/block_frame.h"

#include "common/checksum.h"
#include "common/codec.h"

namespace ldfs {
namespace {

constexpr std::array<char, 8> kMagic = {'l', 'd', 'f', 's', 'f', 'r', 'm', '1'};

template <typename Body>
struct StoredFrame {
  std::array<char, 8> magic{};
  uint64_t offset = 0;
  uint32_t checksum = 0;  // Of `body`.
  Body body;
};

}  // namespace

Buffer encode_block_frame(std::string_view body, uint64_t offset) {
  const std::string bytes = encode(
      StoredFrame<BufferView>{kMagic, offset, compute_crc32c(body), BufferView::borrow(body)});
  Buffer frame = Buffer::allocate_aligned(bytes.size() + get_block_padding(bytes.size()).size());
  std::ranges::fill(frame.span().subspan(bytes.copy(frame.data(), bytes.size())), '\0');
  return frame;
}

std::vector<BlockFrame> find_block_frames(const Buffer& contents, uint64_t file_offset) {
  std::vector<BlockFrame> frames;
  for (uint64_t offset = 0; offset < contents.size();) {
    Decoder decoder(contents.slice(offset, contents.size() - offset));
    StoredFrame<Buffer> frame;
    // Zeros in place of the checksum and the length would pass as an empty body.
    if (!decoder.read(frame) || frame.magic != kMagic || frame.offset != file_offset + offset ||
        frame.body.empty() || frame.checksum != compute_crc32c(frame.body.view())) {
      offset += kBlockSize;
      continue;
    }
    offset = contents.size() - decoder.get_remaining_size();
    offset += get_block_padding(offset).size();
    frames.push_back({{frame.offset, file_offset + offset}, frame.body});
  }
  return frames;
}

}  // namespace ldfs
