#include "fuse/request_reader.h"

#include <sys/epoll.h>
#include <unistd.h>

#include "fuse/negotiation.h"

namespace ldfs {
namespace {

// Bounds how long further requests delay the first, and the loop's other work.
constexpr int kMaxRequestsPerIteration = 16;
constexpr size_t kBufferSize = kMaxFuseWriteSize + kBlockSize;
// Such a request takes the buffer instead of a copy, and keeps the reading on the other loop for
// kLargeRequestLifetime.
constexpr size_t kMinLargeRequestSize = 16 * kKiB;
constexpr Duration kLargeRequestLifetime = 100ms;

}  // namespace

RequestReader::RequestReader(ThreadedLoopGroup& group, IoLoops& io_loops, int device,
                             Handler handler)
    : group_(group),
      io_loops_(io_loops),
      device_(device),
      handler_(std::move(handler)),
      other_index_(io_loops.get_input_loop()),
      watches_(group.size()),
      buffer_(Buffer::allocate(kBufferSize)) {
  start_reading(IoLoops::kMainLoop);
}

void RequestReader::stop() {
  is_stopped_ = true;
  for (const size_t index : {IoLoops::kMainLoop, other_index_}) {
    group_.run_and_wait(index, [&] { watches_[index].reset(); });
  }
}

void RequestReader::start_reading(size_t index) {
  if (is_stopped_) return;
  auto watch = group_.get_loop(index).watch_descriptor(
      device_, EPOLLIN, [this, index](uint32_t) { read_requests(index); });
  if (watch.ok()) {
    watches_[index] = *std::move(watch);
  } else {
    send_request(index, watch.status());
  }
}

void RequestReader::read_requests(size_t index) {
  for (int count = 0; count < kMaxRequestsPerIteration; ++count) {
    const ssize_t size = read(device_, buffer_.data(), buffer_.size());
    if (size >= 0) {
      send_request(index, take_request(size));
      continue;
    }
    // ENOENT means that the request was interrupted.
    if (errno != EAGAIN && errno != EINTR && errno != ENOENT) {
      send_request(index, make_system_error("read /dev/fuse"));
      watches_[index].reset();
    }
    return;
  }
}

Buffer RequestReader::take_request(size_t size) {
  if (size < kMinLargeRequestSize) return Buffer::copy_from(buffer_.view().substr(0, size));
  return std::exchange(buffer_, Buffer::allocate(kBufferSize)).slice(0, size);
}

void RequestReader::send_request(size_t index, StatusOr<Buffer> request) {
  group_.send(index, IoLoops::kMainLoop, [this, request = std::move(request)]() mutable {
    const size_t size = request.ok() ? request->size() : 0;
    handler_(std::move(request));
    choose_loop(size);
  });
}

// The next loop starts only after the requests of the previous one have reached the main loop.
void RequestReader::choose_loop(size_t request_size) {
  if (request_size < kMinLargeRequestSize && current_index_ == IoLoops::kMainLoop) return;
  const TimePoint now = group_.get_runtime(IoLoops::kMainLoop).clock.now();
  if (request_size >= kMinLargeRequestSize) large_request_expiry_ = now + kLargeRequestLifetime;
  const size_t index =
      io_loops_.is_active() && now < large_request_expiry_ ? other_index_ : IoLoops::kMainLoop;
  if (index == current_index_ || std::exchange(is_moving_, true)) return;
  const size_t previous_index = std::exchange(current_index_, index);
  group_.send(IoLoops::kMainLoop, previous_index, [this, previous_index, index] {
    watches_[previous_index].reset();
    group_.send(previous_index, IoLoops::kMainLoop, [this, index] {
      is_moving_ = false;
      group_.send(IoLoops::kMainLoop, index, [this, index] { start_reading(index); });
    });
  });
}

}  // namespace ldfs
