// Non-blocking byte streams. An address is "HOST:PORT".
#pragma once

#include <bitset>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/buffer.h"
#include "common/status.h"
#include "runtime/clock.h"

namespace ldfs {

inline constexpr size_t kMaxSourcesPerWrite = 256;
inline constexpr size_t kMaxTargetsPerRead = 256;
using SourceSet = std::bitset<kMaxSourcesPerWrite>;

// One end of a TCP connection. Destroying it resets the connection and discards unsent bytes, and
// so does the death of its process. A handler may destroy the stream.
class Stream {
 public:
  virtual ~Stream() = default;

  // `on_readable` is level-triggered: it runs in each loop iteration in which reading is enabled
  // and read() would return bytes or an error. `on_writable` runs once after a short write(), when
  // write() can make progress or would fail.
  virtual void set_handlers(Callback on_readable, Callback on_writable) = 0;
  // Reading is initially enabled. While it is disabled, `on_readable` still runs after a reset.
  virtual void set_reading_enabled(bool is_enabled) = 0;

  // Returns 0 if no bytes are available, and ECONNRESET at the end of the stream. Bytes that
  // arrived before a reset are still returned.
  virtual StatusOr<size_t> read(std::span<char> destination) = 0;
  // As read(), into up to kMaxTargetsPerRead `targets` in order.
  virtual StatusOr<size_t> read_scattered(std::span<const std::span<char>> targets) {
    size_t total_size = 0;
    for (const std::span<char> target : targets) {
      const StatusOr<size_t> size = read(target);
      if (!size.ok() && total_size == 0) return size;
      total_size += size.value_or(0);
      if (size.value_or(0) < target.size()) break;
    }
    return total_size;
  }
  // A hint that the reader needs `size` more bytes, or 0 to withdraw it. Until they have arrived,
  // `on_readable` may be late by a few milliseconds, so that not each packet causes a wakeup.
  virtual void expect_bytes(size_t /*size*/) {}
  // Returns the number of bytes accepted, which is 0 while the connection is being established.
  virtual StatusOr<size_t> write(std::span<const std::string_view> sources) = 0;
  // As write(), but the peer may get later contents of the `borrowed` sources, until it has read
  // them. Their memory may be freed at once.
  virtual StatusOr<size_t> write_borrowed(std::span<const std::string_view> sources,
                                          const SourceSet& /*borrowed*/) {
    return write(sources);
  }
  // Whether write_borrowed() gives the kernel references to pages instead of a copy.
  virtual bool can_send_pages() { return false; }
  // Whether the peer's close or reset has arrived (POLLRDHUP), even with bytes left to read.
  virtual bool is_closed_by_peer() = 0;
  // A hint that the handlers of this established stream must not wait for other ready streams.
  virtual void raise_priority() {}
  // Ends the use of an established stream on its event loop, and drops the handlers. Any thread may
  // then destroy it, or pass it to Network::attach_stream().
  virtual void detach() { set_handlers({}, {}); }
};

// Accepts connections until it is destroyed.
class Listener {
 public:
  virtual ~Listener() = default;
  virtual uint16_t get_port() const = 0;
};

class Network {
 public:
  using AcceptHandler = absl::AnyInvocable<void(std::unique_ptr<Stream>)>;

  virtual ~Network() = default;

  virtual StatusOr<std::unique_ptr<Listener>> listen(const std::string& address,
                                                     AcceptHandler on_accept) = 0;
  // Returns at once. A failure such as ECONNREFUSED is reported by read() or write().
  virtual std::unique_ptr<Stream> connect(const std::string& address) = 0;
  // Continues a detached stream of another event loop of this process.
  virtual void attach_stream(Stream& /*stream*/) {}
};

}  // namespace ldfs
