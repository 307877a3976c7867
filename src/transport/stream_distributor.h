#pragma once

#include <map>

#include "runtime/runtime.h"
#include "transport/frame.h"

namespace ldfs {

// Listens for a process with several event loops. It reads the first frame header of each stream,
// whose destination decides which loop gets the stream, and then detaches it.
class StreamDistributor {
 public:
  // The header is not verified.
  using StreamHandler = absl::AnyInvocable<void(std::unique_ptr<Stream>, const FrameHeader&)>;

  StreamDistributor(Runtime runtime, Duration header_timeout, StreamHandler on_stream)
      : runtime_(runtime), header_timeout_(header_timeout), on_stream_(std::move(on_stream)) {}

  // Does nothing if it listens already.
  Status listen(const std::string& address);

 private:
  struct PendingStream {
    explicit PendingStream(Clock& clock) : timer(clock) {}

    std::unique_ptr<Stream> stream;
    Timer timer;
    std::array<char, sizeof(FrameHeader)> bytes{};
    size_t byte_count = 0;
  };

  void add_stream(std::unique_ptr<Stream> stream);
  void read_header(uint64_t stream_id);

  Runtime runtime_;
  Duration header_timeout_;
  StreamHandler on_stream_;
  std::map<uint64_t, PendingStream> streams_;
  uint64_t next_stream_id_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace ldfs
