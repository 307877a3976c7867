#pragma once

#include <optional>
#include <span>

#include "common/status.h"
#include "transport/frame.h"
#include "transport/reply_destination.h"

namespace ldfs {

// Cuts a byte stream into frames. It expects the next large frame to be like the last one, and the
// next burst of frames too. So one read takes several frames, directly into their final buffer.
class FrameReader {
 public:
  struct ReadResult {
    size_t size = 0;
    bool is_short = false;  // The stream has no further bytes now.
  };

  // From now on, frames of MessageType::kReplyData go to their destinations, or are dropped.
  void set_destinations(std::shared_ptr<const ReplyDestinationTable> destinations) {
    destinations_ = std::move(destinations);
  }
  // Reads once. It replaces prepare_read() and commit_read().
  StatusOr<ReadResult> read_stream(Stream& stream);

  // Returns the destination of the next read, which is not empty. A new buffer exceeds
  // `max_speculative_size` only to hold a frame whose header has arrived. Until commit_read(), a
  // further call returns the same destination.
  std::span<char> prepare_read(size_t max_speculative_size = SIZE_MAX);
  void commit_read(size_t size) { end_ += size; }
  // Returns nothing once no complete frame is left; call it until then after each read. Fails with
  // EBADMSG or EMSGSIZE, after which the stream is unusable.
  StatusOr<std::optional<Frame>> take_frame(size_t max_frame_size);

  // 0 until the header of the next frame has arrived.
  size_t get_incomplete_frame_size() const { return frame_size_; }
  // Of the incomplete frame. 0 until its header has arrived.
  size_t count_missing_bytes() const {
    return remaining_data_size_ + subtract_saturating(frame_size_, end_ - begin_);
  }
  // For the body of the frame that was just taken. Empty if it is a copy.
  std::string_view find_shared_buffer(const Buffer& body) const;
  // Frees the memory beyond the bytes that have arrived.
  void shrink_buffer() { reallocate_buffer(end_ - begin_); }

 private:
  static constexpr size_t kMinReadSize = 16 * kKiB;

  size_t predict_read_size() const;
  StatusOr<std::optional<Frame>> take_body(const FrameHeader& header);
  void start_reply_data(const FrameHeader& header);
  void take_reply_data();
  void reallocate_buffer(size_t size);

  Buffer buffer_;  // Empty between frames.
  size_t begin_ = 0;
  size_t end_ = 0;
  uint32_t frame_size_ = 0;
  uint32_t large_frame_size_ = 0;  // Of the last one with at least kMinReadSize, unless it is huge.
  // A burst ends when a read ends with a frame. These two stop at the size of the largest read.
  uint32_t burst_size_ = 0;
  uint32_t last_burst_size_ = 0;

  // Of the present frame of MessageType::kReplyData. Without `destination_` the bytes are dropped.
  uint32_t remaining_data_size_ = 0;
  std::shared_ptr<ReplyDestination> destination_;
  std::shared_ptr<const ReplyDestinationTable> destinations_;
};

}  // namespace ldfs
