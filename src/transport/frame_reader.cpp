#include "transport/frame_reader.h"

#include <cstring>
#include <functional>

namespace ldfs {
namespace {

// For a larger frame, a second read and the copy of the first are negligible.
constexpr size_t kMaxSpeculativeSize = 256 * kKiB;
// A smaller body is copied, so that it does not keep a buffer of more than this many times its
// size.
constexpr size_t kMaxSharedBufferRatio = 6;
// Holds the next header, and small frames that would otherwise shift a large one out of its buffer.
constexpr size_t kLookaheadSize = 256;
// The limit on a speculative read while reply data is expected, which would have to be copied.
constexpr size_t kDataLookaheadSize = kKiB;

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

StatusOr<FrameReader::ReadResult> FrameReader::read_stream(Stream& stream) {
  if (destination_) {
    const auto result = destination_->read_bytes(stream, prepare_read(kDataLookaheadSize));
    if (result) {
      LDFS_RETURN_IF_ERROR(result->status());
      const auto [data_size, lookahead_size, is_short] = **result;
      remaining_data_size_ -= data_size;
      commit_read(lookahead_size);
      return ReadResult{data_size + lookahead_size, is_short};
    }
    destination_.reset();
  }
  const bool expects_data = remaining_data_size_ == 0 && destinations_ && !destinations_->empty();
  const std::span<char> target = prepare_read(expects_data ? kDataLookaheadSize : SIZE_MAX);
  const StatusOr<size_t> size = stream.read(target);
  LDFS_RETURN_IF_ERROR(size.status());
  commit_read(*size);
  return ReadResult{*size, *size < target.size()};
}

void FrameReader::start_reply_data(const FrameHeader& header) {
  begin_ += sizeof(header);
  remaining_data_size_ = header.get_frame_size() - sizeof(header);
  destination_ = destinations_->find_destination(header.request_id);
  if (destination_ && (header.unchecked_range_count != 0 || !destination_->start_frame(header)))
    destination_.reset();
}

void FrameReader::take_reply_data() {
  const size_t size = std::min<size_t>(remaining_data_size_, end_ - begin_);
  if (destination_ && size > 0) destination_->copy_bytes(buffer_.view().substr(begin_, size));
  begin_ += size;
  remaining_data_size_ -= size;
  if (remaining_data_size_ == 0) destination_.reset();
}

std::span<char> FrameReader::prepare_read(size_t max_speculative_size) {
  if (buffer_.size() - begin_ < std::max<size_t>(frame_size_, sizeof(FrameHeader))) {
    // Reading the next header along with this frame gives the size of the next buffer.
    reallocate_buffer(std::max<size_t>(frame_size_ + kLookaheadSize,
                                       std::min(predict_read_size(), max_speculative_size)));
  }
  return buffer_.span().subspan(end_);
}

// A whole number of frames, since an incomplete one has to be copied to the next buffer.
size_t FrameReader::predict_read_size() const {
  const size_t size = std::max<size_t>({burst_size_, last_burst_size_, kMinReadSize});
  if (large_frame_size_ == 0) return size;
  const size_t first_size = frame_size_ >= kMinReadSize ? frame_size_ : large_frame_size_;
  const size_t further_count = (size - std::min(size, first_size)) / large_frame_size_;
  return first_size + (further_count * large_frame_size_) + ((further_count + 1) * kLookaheadSize);
}

StatusOr<std::optional<Frame>> FrameReader::take_frame(size_t max_frame_size) {
  for (FrameHeader header;; start_reply_data(header)) {
    take_reply_data();
    if (begin_ == end_) {
      reallocate_buffer(0);
      if (burst_size_ > 0) last_burst_size_ = std::exchange(burst_size_, 0);
    }
    if (end_ - begin_ < sizeof(FrameHeader)) return std::nullopt;
    std::memcpy(&header, buffer_.data() + begin_, sizeof(header));
    if (header.header_checksum != header.compute_header_checksum()) {
      return make_error(EBADMSG,
                        "invalid frame header: the data is corrupt or the peer is not ldfs");
    }
    if (header.get_frame_size() > max_frame_size) {
      return make_error(EMSGSIZE, "frame of {} bytes exceeds the limit of {} bytes",
                        header.get_frame_size(), max_frame_size);
    }
    if (header.type != MessageType::kReplyData || !destinations_) return take_body(header);
  }
}

StatusOr<std::optional<Frame>> FrameReader::take_body(const FrameHeader& header) {
  const size_t frame_size = header.get_frame_size();
  if (end_ - begin_ < frame_size) {
    frame_size_ = frame_size;
    return std::nullopt;
  }
  const size_t body_offset = begin_ + sizeof(header);
  if (!has_valid_body(header, buffer_.view().substr(body_offset, frame_size - sizeof(header)))) {
    return make_error(EBADMSG, "frame of {} bytes does not match its checksum", frame_size);
  }
  Buffer body = header.body_size == 0 ? Buffer() : buffer_.slice(body_offset, header.body_size);
  const size_t min_shared_size =
      body.size() < kMinReadSize ? buffer_.size() * 3 / 4 : buffer_.size() / kMaxSharedBufferRatio;
  if (!body.empty() && body.size() < min_shared_size) body = Buffer::copy_from(body.view());
  begin_ += frame_size;
  frame_size_ = 0;
  if (frame_size > kMaxSpeculativeSize) {
    large_frame_size_ = burst_size_ = last_burst_size_ = 0;
  } else {
    burst_size_ = std::min(burst_size_ + frame_size, kMaxSpeculativeSize);
    // The two pieces of a record that crosses the end of a stripe are no reason to expect less.
    if (frame_size >= kMinReadSize) {
      large_frame_size_ =
          burst_size_ > frame_size ? std::max<size_t>(frame_size, large_frame_size_) : frame_size;
    }
  }
  return Frame{header.type, header.request_id, MessageBody(std::move(body)), nullptr,
               header.destination};
}

std::string_view FrameReader::find_shared_buffer(const Buffer& body) const {
  const std::string_view buffer = buffer_.view();
  const bool is_shared = !body.empty() && std::less_equal()(buffer.data(), body.data()) &&
                         std::less()(body.data(), buffer.data() + buffer.size());
  return is_shared ? buffer : std::string_view();
}

void FrameReader::reallocate_buffer(size_t size) {
  Buffer buffer = size == 0 ? Buffer() : Buffer::allocate(size);
  std::copy(buffer_.data() + begin_, buffer_.data() + end_, buffer.data());
  buffer_ = std::move(buffer);
  end_ -= std::exchange(begin_, 0);
}

}  // namespace ldfs
