#include "transport/frame_reader.h"

#include <cstring>

namespace ldfs {
namespace {

// For a larger frame, a second read and the copy of the first are negligible.
constexpr size_t kMaxSpeculativeFrameSize = 256 * kKiB;
// Holds the next header, and small frames that would otherwise shift a large one out of its buffer.
constexpr size_t kLookaheadSize = 256;

// `content` is the frame without its header.
bool has_valid_body(const FrameHeader& header, std::string_view content) {
  uint32_t checksum = 0;
  size_t offset = 0;
  for (size_t index = 0; index < header.unchecked_range_count; ++index) {
    UncheckedRange range;
    std::memcpy(&range, &content[header.body_size + index * sizeof(range)], sizeof(range));
    const size_t range_end = size_t{range.offset} + range.size;
    if (range.offset < offset || range_end > header.body_size) return false;
    checksum = compute_crc32c(content.substr(offset, range.offset - offset), checksum);
    offset = range_end;
  }
  return compute_crc32c(content.substr(offset), checksum) == header.body_checksum;
}

}  // namespace

std::span<char> FrameReader::prepare_read(size_t max_speculative_size) {
  if (buffer_.size() - begin_ < std::max(frame_size_, sizeof(FrameHeader))) {
    const size_t speculative_size =
        frame_size_ < kMinReadSize ? std::min(speculative_size_, max_speculative_size) : 0;
    // Reading the next header along with this frame gives the size of the next buffer.
    reallocate_buffer(std::max(frame_size_ + kLookaheadSize, speculative_size));
  }
  return buffer_.span().subspan(end_);
}

StatusOr<std::optional<Frame>> FrameReader::take_frame(size_t max_frame_size) {
  if (begin_ == end_) reallocate_buffer(0);
  if (end_ - begin_ < sizeof(FrameHeader)) return std::nullopt;
  FrameHeader header;
  std::memcpy(&header, buffer_.data() + begin_, sizeof(header));
  if (header.header_checksum != header.compute_header_checksum()) {
    return make_error(EBADMSG, "invalid frame header: the data is corrupt or the peer is not ldfs");
  }
  const size_t frame_size = header.get_frame_size();
  if (frame_size > max_frame_size) {
    return make_error(EMSGSIZE, "frame of {} bytes exceeds the limit of {} bytes", frame_size,
                      max_frame_size);
  }
  if (end_ - begin_ < frame_size) {
    frame_size_ = frame_size;
    return std::nullopt;
  }
  const size_t body_offset = begin_ + sizeof(header);
  if (!has_valid_body(header, buffer_.view().substr(body_offset, frame_size - sizeof(header)))) {
    return make_error(EBADMSG, "frame of {} bytes does not match its checksum", frame_size);
  }
  Buffer body = header.body_size == 0 ? Buffer() : buffer_.slice(body_offset, header.body_size);
  // A small body must not keep a large buffer alive.
  if (!body.empty() && body.size() < buffer_.size() * 3 / 4) body = Buffer::copy_from(body.view());
  begin_ += frame_size;
  frame_size_ = 0;
  if (frame_size > kMaxSpeculativeFrameSize) {
    speculative_size_ = kMinReadSize;
  } else if (frame_size >= kMinReadSize) {
    speculative_size_ = frame_size + kLookaheadSize;
  }
  return Frame{header.type, header.request_id, std::move(body), nullptr, header.destination};
}

void FrameReader::reallocate_buffer(size_t size) {
  Buffer buffer = size == 0 ? Buffer() : Buffer::allocate(size);
  std::copy(buffer_.data() + begin_, buffer_.data() + end_, buffer.data());
  buffer_ = std::move(buffer);
  end_ -= std::exchange(begin_, 0);
}

}  // namespace ldfs
