#include "fuse/request_reader.h"

#include <linux/fuse.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <cstring>

#include "fuse/negotiation.h"

namespace ldfs {
namespace {

// Bounds how long further requests delay the first, and the loop's other work.
constexpr int kMaxRequestsPerIteration = 16;
constexpr size_t kBufferSize = kMaxFuseWriteSize + kBlockSize;
// Such a request takes the buffer instead of a copy. If another thread has sent the previous one,
// it keeps the reading on another loop for kLargeRequestLifetime.
constexpr size_t kMinLargeRequestSize = 16 * kKiB;
// Such requests need all loops, since one copies only about 3 GiB/s. Each wakes all idle ones.
constexpr size_t kMinParallelRequestSize = 512 * kKiB;
constexpr Duration kLargeRequestLifetime = 100ms;

Buffer take_request(Buffer& buffer, size_t size) {
  if (size < kMinLargeRequestSize) return Buffer::copy_from(buffer.view().substr(0, size));
  return std::exchange(buffer, {}).slice(0, size);
}

}  // namespace

RequestReader::RequestReader(ThreadedLoopGroup& group, ClientPool& clients, int device,
                             Handler handler)
    : group_(group),
      clients_(clients),
      device_(device),
      handler_(std::move(handler)),
      readers_(group.size() == 1 ? 1 : 1 + kLoopCount),
      sequencer_(readers_.size()) {
  for (size_t index = 1; index < readers_.size(); ++index)
    readers_[index].loop_index = group.size() - index;
  enable_loops(0);
}

void RequestReader::stop() {
  is_stopped_ = true;
  for (Reader& reader : readers_)
    group_.run_and_wait(reader.loop_index, [&] { reader.watch.reset(); });
}

void RequestReader::update_watch(size_t index, bool is_enabled) {
  Reader& reader = readers_[index];
  reader.watch.reset();
  if (is_stopped_ || !is_enabled) return;
  auto watch =
      group_.get_loop(reader.loop_index)
          .watch_descriptor(device_, EPOLLIN, [this, index](uint32_t) { read_requests(index); });
  if (watch.ok()) {
    reader.watch = *std::move(watch);
  } else {
    send_error(index, watch.status());
  }
}

void RequestReader::read_requests(size_t index) {
  Reader& reader = readers_[index];
  for (int count = 0; count < kMaxRequestsPerIteration; ++count) {
    if (reader.buffer.empty()) reader.buffer = Buffer::allocate(kBufferSize);
    sequencer_.start_read(index);
    const ssize_t size = read(device_, reader.buffer.data(), reader.buffer.size());
    // ENOENT means that the request was interrupted.
    const bool has_failed = size < 0 && errno != EAGAIN && errno != EINTR && errno != ENOENT;
    const Status status = has_failed ? make_system_error("read /dev/fuse") : OkStatus();
    if (sequencer_.finish_read(index, size > 0 ? take_request(reader.buffer, size) : Buffer()))
      group_.send(reader.loop_index, ClientPool::kMainLoop, [this] { deliver_requests(); });
    if (has_failed) {
      send_error(index, status);
      reader.watch.reset();
    }
    // The next copy would delay such a request.
    if (size < 0 || std::cmp_greater_equal(size, kMinParallelRequestSize)) return;
  }
}

void RequestReader::send_error(size_t index, Status error) {
  group_.send(readers_[index].loop_index, ClientPool::kMainLoop,
              [this, error = std::move(error)] { handler_(error); });
}

void RequestReader::deliver_requests() {
  for (Buffer& request : sequencer_.take_ready_requests()) {
    if (request.size() >= kMinLargeRequestSize) record_request(request);
    handler_(std::move(request));
  }
  const bool uses_loops = clients_.uses_io_threads();
  if (!uses_loops && readers_.front().is_enabled) return;
  const TimePoint now = group_.get_runtime(ClientPool::kMainLoop).clock.now();
  if (!uses_loops || now >= one_loop_expiry_) return enable_loops(0);
  enable_loops(now < all_loops_expiry_ ? kLoopCount : 1);
}

void RequestReader::record_request(const Buffer& request) {
  fuse_in_header header{};
  std::memcpy(&header, request.data(), sizeof(header));
  // The threads of other pid namespaces share the id 0.
  if (std::exchange(last_writer_id_, header.pid) == header.pid && header.pid != 0) return;
  one_loop_expiry_ = group_.get_runtime(ClientPool::kMainLoop).clock.now() + kLargeRequestLifetime;
  if (request.size() >= kMinParallelRequestSize) all_loops_expiry_ = one_loop_expiry_;
}

void RequestReader::enable_loops(size_t loop_count) {
  for (size_t index = 0; index < readers_.size(); ++index) {
    const bool is_enabled = index == 0 ? loop_count == 0 : index <= loop_count;
    if (std::exchange(readers_[index].is_enabled, is_enabled) == is_enabled) continue;
    group_.send(ClientPool::kMainLoop, readers_[index].loop_index,
                [this, index, is_enabled] { update_watch(index, is_enabled); });
  }
}

}  // namespace ldfs
