#include "client/routing/relay_network.h"

#include <deque>

#include "protocol/relay_messages.h"

namespace ldfs {
namespace {

class RelayStream final : public Stream {
 public:
  RelayStream(Clock& clock, std::shared_ptr<Connection> relay, ServerId server)
      : relay_(std::move(relay)), notification_(clock, [this] { run_handler(); }) {
    relay_->start_call(OpenRelayRequest{server}, [this](const StatusOr<EmptyReply>& reply) {
      record_result(reply.status());
    });
    for (size_t count = 0; count < kMaxRelayChunkCount; ++count) request_chunk();
  }
  RelayStream(const RelayStream&) = delete;
  RelayStream& operator=(const RelayStream&) = delete;
  ~RelayStream() override { relay_->close(); }

  void set_handlers(Callback on_readable, Callback on_writable) override {
    on_readable_ = std::make_shared<Callback>(std::move(on_readable));
    on_writable_ = std::make_shared<Callback>(std::move(on_writable));
    notification_.schedule();
  }

  void set_reading_enabled(bool is_enabled) override {
    is_reading_enabled_ = is_enabled;
    notification_.schedule();
  }

  StatusOr<size_t> read(std::span<char> destination) override {
    if (chunks_.empty()) return error_.ok() ? StatusOr<size_t>(0) : error_;
    Buffer& chunk = chunks_.front();
    const size_t size = chunk.view().copy(destination.data(), destination.size());
    chunk = chunk.slice(size, chunk.size() - size);
    if (chunk.empty()) {
      chunks_.pop_front();
      request_chunk();
    }
    return size;
  }

  StatusOr<size_t> write(std::span<const std::string_view> sources) override {
    if (!error_.ok()) return error_;
    size_t total_size = 0;
    for (const std::string_view source : sources) total_size += source.size();
    const size_t size =
        write_count_ < kMaxRelayChunkCount ? std::min(total_size, kMaxRelayChunkSize) : 0;
    is_waiting_to_write_ = size < total_size;
    if (size == 0) return 0;
    Buffer chunk = Buffer::allocate(size);
    size_t offset = 0;
    for (const std::string_view source : sources) {
      offset += source.copy(chunk.span().subspan(offset).data(), size - offset);
    }
    ++write_count_;
    relay_->start_call(WriteRelayRequest{chunk}, [this](const StatusOr<EmptyReply>& reply) {
      --write_count_;
      record_result(reply.status());
    });
    notification_.schedule();
    return size;
  }

  bool is_closed_by_peer() override { return !error_.ok(); }

 private:
  void request_chunk() {
    relay_->start_call(ReadRelayRequest{}, [this](StatusOr<ReadRelayReply> reply) {
      if (reply.ok() && error_.ok()) chunks_.push_back(std::move(reply->bytes));
      record_result(reply.status());
    });
  }

  // The relay's errno says nothing about the server at the far end.
  void record_result(const Status& status) {
    if (!status.ok()) error_.Update(make_error(ECONNRESET, "relay: {}", get_message(status)));
    notification_.schedule();
  }

  // Runs at most one handler, since it may destroy this stream.
  void run_handler() {
    std::shared_ptr<Callback> handler;
    if (is_waiting_to_write_ && (write_count_ < kMaxRelayChunkCount || !error_.ok())) {
      is_waiting_to_write_ = false;
      handler = on_writable_;
    } else if (!error_.ok() || (is_reading_enabled_ && !chunks_.empty())) {
      handler = on_readable_;
    }
    if (!handler || !*handler) return;
    notification_.schedule();
    (*handler)();
  }

  std::shared_ptr<Connection> relay_;
  std::shared_ptr<Callback> on_readable_;
  std::shared_ptr<Callback> on_writable_;
  std::deque<Buffer> chunks_;  // Received and not yet read.
  size_t write_count_ = 0;     // Unanswered.
  Status error_;
  bool is_reading_enabled_ = true;
  bool is_waiting_to_write_ = false;
  DeferredCall notification_;
};

}  // namespace

StatusOr<std::unique_ptr<Listener>> RelayNetwork::listen(const std::string& address,
                                                         AcceptHandler /*on_accept*/) {
  return make_error(EOPNOTSUPP, "cannot listen on {:?} through a relay", address);
}

std::unique_ptr<Stream> RelayNetwork::connect(const std::string& /*address*/) {
  return std::make_unique<RelayStream>(clock_, std::move(relay_), server_);
}

}  // namespace ldfs
