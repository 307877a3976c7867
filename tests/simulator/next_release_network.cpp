#include "simulator/next_release_network.h"

#include "common/probe.h"
#include "transport/frame.h"

namespace ldfs {
namespace {

std::string add_unknown_field(FrameHeader header, std::string_view frame) {
  if (header.type <= MessageType::kProof) return std::string(frame);      // The proofs cover these.
  if (header.type == MessageType::kReplyData) return std::string(frame);  // It has no fields.
  hit_probe<"release.unknown_field_sent">();
  const std::string body =
      std::string(frame.substr(sizeof(header), header.body_size)).append(kUnknownField);
  const std::string_view ranges = frame.substr(sizeof(header) + header.body_size);
  uint32_t checksum = 0;
  size_t offset = 0;
  for (size_t index = 0; index < header.unchecked_range_count; ++index) {
    UncheckedRange range;
    std::memcpy(&range, &ranges[index * sizeof(range)], sizeof(range));
    checksum = compute_crc32c(body.substr(offset, range.offset - offset), checksum);
    offset = range.offset + range.size;
  }
  header.body_size = body.size();
  header.body_checksum = compute_crc32c(ranges, compute_crc32c(body.substr(offset), checksum));
  header.header_checksum = header.compute_header_checksum();
  return encode(header).append(body).append(ranges);
}

// The rewritten frames wait here, as in a larger socket buffer, until the stream accepts them.
class NextReleaseStream final : public Stream {
 public:
  explicit NextReleaseStream(std::unique_ptr<Stream> stream) : stream_(std::move(stream)) {}

  void set_handlers(Callback on_readable, Callback on_writable) override {
    stream_->set_handlers(std::move(on_readable),
                          [this, on_writable = std::move(on_writable)]() mutable {
                            const bool is_writable = !flush_output().ok() || output_.empty();
                            if (is_writable && std::exchange(is_writer_waiting_, false))
                              on_writable();
                          });
  }
  void set_reading_enabled(bool is_enabled) override { stream_->set_reading_enabled(is_enabled); }
  StatusOr<size_t> read(std::span<char> destination) override { return stream_->read(destination); }
  bool is_closed_by_peer() override { return stream_->is_closed_by_peer(); }
  void raise_priority() override { stream_->raise_priority(); }

  StatusOr<size_t> write(std::span<const std::string_view> sources) override {
    LDFS_RETURN_IF_ERROR(flush_output());
    is_writer_waiting_ = !output_.empty();
    if (is_writer_waiting_) return 0;
    const size_t previous_size = input_.size();
    for (const std::string_view source : sources) input_.append(source);
    const size_t accepted_size = input_.size() - previous_size;
    rewrite_frames();
    LDFS_RETURN_IF_ERROR(flush_output());
    return accepted_size;
  }

 private:
  void rewrite_frames() {
    std::string_view remainder = input_;
    for (FrameHeader header; remainder.size() >= sizeof(header);) {
      std::memcpy(&header, remainder.data(), sizeof(header));
      if (remainder.size() < header.get_frame_size()) break;
      output_ += add_unknown_field(header, remainder.substr(0, header.get_frame_size()));
      remainder.remove_prefix(header.get_frame_size());
    }
    input_.erase(0, input_.size() - remainder.size());
  }

  Status flush_output() {
    if (output_.empty()) return OkStatus();
    const std::string_view source = output_;
    const StatusOr<size_t> size = stream_->write({&source, 1});
    if (size.ok()) output_.erase(0, *size);
    return size.status();
  }

  std::unique_ptr<Stream> stream_;
  std::string input_;  // Less than a frame.
  std::string output_;
  bool is_writer_waiting_ = false;
};

}  // namespace

Release make_next_release() {
  Release release = get_release();
  release.version += "+next";
  ++release.max_wire_version;
  ++release.max_feature_level;
  return release;
}

StatusOr<std::unique_ptr<Listener>> NextReleaseNetwork::listen(const std::string& address,
                                                               AcceptHandler on_accept) {
  return network_.listen(
      address, [this, on_accept = std::move(on_accept)](std::unique_ptr<Stream> stream) mutable {
        on_accept(wrap_stream(std::move(stream)));
      });
}

std::unique_ptr<Stream> NextReleaseNetwork::connect(const std::string& address) {
  return wrap_stream(network_.connect(address));
}

std::unique_ptr<Stream> NextReleaseNetwork::wrap_stream(std::unique_ptr<Stream> stream) const {
  if (release_.version == get_release().version) return stream;
  return std::make_unique<NextReleaseStream>(std::move(stream));
}

}  // namespace ldfs
