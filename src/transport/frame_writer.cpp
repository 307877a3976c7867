#include "transport/frame_writer.h"

#include <absl/container/inlined_vector.h>

namespace ldfs {
namespace {

// A smaller buffer is cheaper to copy than to pass to the kernel separately.
constexpr size_t kMinReferencedSize = 2 * kKiB;
static_assert(kMaxServerFrameSize / kMinReferencedSize <= UINT16_MAX);

// For fewer bytes, the second system call and the peer's receipt cost more than the copy.
constexpr size_t kMinLentSize = 32 * kKiB;

constexpr size_t kInitialCapacity = 480;

}  // namespace

FrameWriter::FrameSink::FrameSink(FrameWriter& writer)
    : writer_(writer),
      header_offset_(writer.copied_bytes_.size()),
      segment_offset_(header_offset_) {
  if (header_offset_ == 0) writer.copied_bytes_.reserve(kInitialCapacity);
  writer.copied_bytes_.append(sizeof(FrameHeader), '\0');
}

void FrameWriter::FrameSink::append(BufferView buffer) {
  if (buffer.size() < kMinReferencedSize) {
    append(buffer.view());
    return;
  }
  Encoder(encoded_ranges_)
      .write(UncheckedRange{get_body_size(), static_cast<uint32_t>(buffer.size())});
  referenced_size_ += buffer.size();
  finish_segment(std::move(buffer));
}

void FrameWriter::FrameSink::finish_frame(MessageType type, uint32_t request_id,
                                          Destination destination) {
  const auto range_count = static_cast<uint16_t>(encoded_ranges_.size() / sizeof(UncheckedRange));
  FrameHeader header{get_body_size(), type, range_count, request_id, destination};
  std::string& bytes = writer_.copied_bytes_;
  bytes.append(encoded_ranges_);
  header.body_checksum =
      compute_crc32c(std::string_view(bytes).substr(header_offset_ + sizeof(header)));
  header.header_checksum = header.compute_header_checksum();
  std::memcpy(&bytes[header_offset_], &header, sizeof(header));
  finish_segment({});
}

uint32_t FrameWriter::FrameSink::get_body_size() const {
  return writer_.copied_bytes_.size() - header_offset_ - sizeof(FrameHeader) + referenced_size_;
}

void FrameWriter::FrameSink::finish_segment(BufferView buffer) {
  const size_t end_offset = writer_.copied_bytes_.size();
  writer_.append_segment({end_offset - segment_offset_, std::move(buffer)});
  segment_offset_ = end_offset;
}

void FrameWriter::append_reply_data(uint32_t request_id, std::span<const Payload> parts) {
  FrameHeader header{.type = MessageType::kReplyData, .request_id = request_id};
  for (const Payload& part : parts) {
    header.body_size += part.data.size();
    header.body_checksum = combine_crc32c(header.body_checksum, part.checksum, part.data.size());
  }
  header.header_checksum = header.compute_header_checksum();
  copied_bytes_.append(reinterpret_cast<const char*>(&header), sizeof(header));
  append_segment({sizeof(header)});
  for (const Payload& part : parts) append_segment({0, BufferView(part.data)});
}

void FrameWriter::append_frames(FrameWriter other) {
  if (size_ == 0) {
    *this = std::move(other);
    return;
  }
  copied_bytes_.append(other.copied_bytes_);
  for (Segment& segment : other.segments_) append_segment(std::move(segment));
}

void FrameWriter::append_segment(Segment segment) {
  size_ += segment.copied_size + segment.buffer.size();
  if (!segments_.empty() && segments_.back().buffer.empty()) {
    segment.copied_size += segments_.back().copied_size;
    segments_.pop_back();
  }
  segments_.push_back(std::move(segment));
}

std::vector<BlockLoan> FrameWriter::lend_buffers() {
  const std::span unsent_segments = std::span(segments_).subspan(segment_index_);
  size_t size = 0;
  for (const Segment& segment : unsent_segments)
    size += segment.is_lent ? 0 : segment.buffer.size();
  std::vector<BlockLoan> loans;
  if (size < kMinLentSize) return loans;
  for (Segment& segment : unsent_segments) {
    std::optional<BlockLoan> loan = segment.is_lent ? std::nullopt : segment.buffer.try_lend();
    if (!loan) continue;
    segment.is_lent = true;
    loans.push_back(*std::move(loan));
  }
  return loans;
}

Status FrameWriter::write_to(Stream& stream) {
  while (size_ > 0) {
    absl::InlinedVector<std::string_view, kMaxSourcesPerWrite> sources;
    // A write borrows its payload until the reply or a reset, and a checksum covers it.
    SourceSet borrowed;
    size_t offered_size = 0;
    const char* copied = &copied_bytes_[copied_offset_];
    for (const Segment& segment : std::span(segments_).subspan(segment_index_)) {
      if (sources.size() + 2 > kMaxSourcesPerWrite) break;
      if (segment.copied_size > 0) sources.emplace_back(copied, segment.copied_size);
      if (!segment.buffer.empty()) {
        borrowed[sources.size()] = segment.is_lent || segment.buffer.is_borrowed();
        sources.push_back(segment.buffer.view());
      }
      copied += segment.copied_size;
      offered_size += segment.copied_size + segment.buffer.size();
    }
    const StatusOr<size_t> written_size =
        stream.write_borrowed({sources.data(), sources.size()}, borrowed);
    if (!written_size.ok()) return written_size.status();
    consume_bytes(*written_size);
    if (*written_size < offered_size) break;
  }
  return OkStatus();
}

void FrameWriter::consume_bytes(size_t size) {
  size_ -= size;
  while (size > 0) {
    auto& [copied_size, buffer, is_lent] = segments_[segment_index_];
    const size_t from_copy = std::min(size, copied_size);
    const size_t from_buffer = std::min(size - from_copy, buffer.size());
    size -= from_copy + from_buffer;
    copied_size -= from_copy;
    copied_offset_ += from_copy;
    buffer.remove_prefix(from_buffer);
    if (copied_size == 0 && buffer.empty()) ++segment_index_;
  }
  // Dropping the sent prefix only when it is at least half keeps the total cost linear.
  if (copied_offset_ * 2 >= copied_bytes_.size()) {
    copied_bytes_.erase(0, std::exchange(copied_offset_, 0));
    copied_bytes_.shrink_to_fit();
  }
  if (segment_index_ * 2 >= segments_.size()) {
    segments_.erase(segments_.begin(), segments_.begin() + std::exchange(segment_index_, 0));
    segments_.shrink_to_fit();
  }
}

}  // namespace ldfs
