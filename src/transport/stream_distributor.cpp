#include "transport/stream_distributor.h"

#include <bit>

namespace ldfs {

Status StreamDistributor::listen(const std::string& address) {
  if (listener_) return OkStatus();
  auto listener = runtime_.network.listen(
      address, [this](std::unique_ptr<Stream> stream) { add_stream(std::move(stream)); });
  if (!listener.ok()) return listener.status();
  listener_ = *std::move(listener);
  return OkStatus();
}

void StreamDistributor::add_stream(std::unique_ptr<Stream> stream) {
  const uint64_t id = next_stream_id_++;
  PendingStream& pending = streams_.try_emplace(id, runtime_.clock).first->second;
  pending.stream = std::move(stream);
  pending.stream->set_handlers([this, id] { read_header(id); }, {});
  pending.timer.start(header_timeout_, [this, id] { streams_.erase(id); });
}

void StreamDistributor::read_header(uint64_t stream_id) {
  PendingStream& pending = streams_.at(stream_id);
  const StatusOr<size_t> size =
      pending.stream->read(std::span(pending.bytes).subspan(pending.byte_count));
  if (size.ok()) {
    pending.byte_count += *size;
    if (pending.byte_count < pending.bytes.size()) return;
    pending.stream->detach();
    on_stream_(std::move(pending.stream), std::bit_cast<FrameHeader>(pending.bytes));
  }
  streams_.erase(stream_id);
}

}  // namespace ldfs
