#pragma once

#include <string>
#include <vector>

#include "common/codec.h"
#include "runtime/network.h"
#include "transport/frame.h"

namespace ldfs {

// A queue of outgoing frames. It references large buffers, and holds no memory while it is empty.
class FrameWriter {
 public:
  template <typename Body>
  void append_frame(MessageType type, uint64_t request_id, const Body& body,
                    Destination destination = {}) {
    FrameSink sink(*this);
    Encoder<FrameSink, Format::kWire>(sink).write_fields(body);
    sink.finish_frame(type, request_id, destination);
  }
  // Appends a frame of MessageType::kReplyData. Its checksum comes from those of `parts`, so it
  // reads no large part.
  void append_reply_data(uint32_t request_id, std::span<const Payload> parts);
  // No byte of `other` may have been written.
  void append_frames(FrameWriter other);

  // Lets write_to() pass the pages of the queued buffers to the kernel, unless they are too few
  // bytes to gain from that. The caller finishes the loans once the peer has read all queued
  // frames.
  std::vector<BlockLoan> lend_buffers();

  size_t get_size() const { return size_; }
  // Writes until the queue is empty or a write is short.
  Status write_to(Stream& stream);

 private:
  // The next `copied_size` bytes of `copied_bytes_`, followed by `buffer`.
  struct Segment {
    size_t copied_size = 0;
    BufferView buffer;
    bool is_lent = false;
  };

  class FrameSink {
   public:
    explicit FrameSink(FrameWriter& writer);

    void append(std::string_view bytes) { writer_.copied_bytes_.append(bytes); }
    void append(BufferView buffer);
    char* data() { return writer_.copied_bytes_.data(); }
    size_t size() const { return writer_.copied_bytes_.size(); }
    void finish_frame(MessageType type, uint32_t request_id, Destination destination);

   private:
    uint32_t get_body_size() const;
    void finish_segment(BufferView buffer);

    FrameWriter& writer_;
    size_t header_offset_;   // In `copied_bytes_`.
    size_t segment_offset_;  // In `copied_bytes_`.
    size_t referenced_size_ = 0;
    std::string encoded_ranges_;
  };

  void append_segment(Segment segment);
  void consume_bytes(size_t size);

  std::string copied_bytes_;
  std::vector<Segment> segments_;
  size_t copied_offset_ = 0;  // Of the first unsent byte.
  size_t segment_index_ = 0;  // Of the first unsent segment.
  size_t size_ = 0;
};

}  // namespace ldfs
