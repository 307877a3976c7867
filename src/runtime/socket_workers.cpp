#include "runtime/socket_workers.h"

#include <absl/container/inlined_vector.h>
#include <sched.h>
#include <sys/socket.h>

#include <climits>

namespace ldfs {
namespace {

// A loop counts as saturated for kSaturationPeriod after an iteration with this many transfers.
constexpr size_t kSaturationTransferCount = 64;
constexpr Duration kSaturationPeriod = 10ms;
// Fewer transfers take less time than waking a thread.
constexpr size_t kInlineTransfersPerIteration = 2;
// Each background read holds a buffer that its connection has not accounted for yet.
constexpr size_t kMaxReadsPerIteration = 64;

}  // namespace

TransferResult receive_bytes(int socket, std::span<char> destination) {
  const ssize_t size = recv(socket, destination.data(), destination.size(), 0);
  if (size > 0) return {.size = static_cast<size_t>(size)};
  if (size == 0) return {.error_number = ECONNRESET};
  return {.error_number = errno == EAGAIN ? 0 : errno};
}

TransferResult send_bytes(int socket, std::span<const std::string_view> sources) {
  absl::InlinedVector<iovec, 64> vectors;
  for (const std::string_view source : sources) {
    vectors.push_back({const_cast<char*>(source.data()), source.size()});
  }
  const msghdr message{.msg_iov = vectors.data(),
                       .msg_iovlen = std::min<size_t>(vectors.size(), IOV_MAX)};
  const ssize_t size = sendmsg(socket, &message, MSG_NOSIGNAL);
  if (size >= 0) return {.size = static_cast<size_t>(size)};
  if (errno == EAGAIN) return {};
  return {.error_number = errno == EPIPE ? ECONNRESET : errno};
}

TransferResult BackgroundRead::receive_once() {
  const std::lock_guard lock(mutex_);
  if (!result_) result_ = receive_bytes(socket_, destination_);
  return *result_;
}

void BackgroundRead::cancel() {
  const std::lock_guard lock(mutex_);
  result_ = TransferResult{};
}

int BackgroundWrite::send_remainder() {
  const std::lock_guard lock(mutex_);
  if (buffers_.empty() || error_number_ != 0) return error_number_;
  absl::InlinedVector<std::string_view, 8> sources;
  for (const Buffer& buffer : buffers_) sources.push_back(buffer.view());
  auto [size, error_number] = send_bytes(socket_, {sources.data(), sources.size()});
  error_number_ = error_number;
  if (error_number != 0) return error_number;
  for (Buffer& buffer : buffers_) {
    const size_t sent_size = std::min(size, buffer.size());
    buffer = buffer.slice(sent_size, buffer.size() - sent_size);
    size -= sent_size;
  }
  std::erase_if(buffers_, std::mem_fn(&Buffer::empty));
  return buffers_.empty() ? 0 : EAGAIN;
}

void BackgroundWrite::cancel() {
  const std::lock_guard lock(mutex_);
  buffers_.clear();
}

SocketOffload::SocketOffload(EventLoop& loop, size_t thread_count)
    : clock_(loop.get_runtime().clock),
      reset_counts_(clock_, [this] { transfer_count_ = background_read_count_ = 0; }),
      submit_to_loop_(loop.get_submitter()),
      readers_(loop, thread_count),
      writers_(loop, thread_count) {}

bool SocketOffload::admit_transfer() {
  reset_counts_.schedule();
  if (++transfer_count_ <= kInlineTransfersPerIteration) return false;
  const TimePoint now = clock_.now();
  if (transfer_count_ >= kSaturationTransferCount) saturated_until_ = now + kSaturationPeriod;
  return now < saturated_until_;
}

bool SocketOffload::admit_read() {
  return admit_transfer() && ++background_read_count_ <= kMaxReadsPerIteration;
}

void SocketOffload::submit_read(std::shared_ptr<BackgroundRead> transfer) {
  readers_.submit([transfer = std::move(transfer)] { transfer->receive_once(); });
}

void SocketOffload::submit_write(std::shared_ptr<BackgroundWrite> transfer,
                                 Callback on_incomplete) {
  writers_.submit(
      [this, transfer = std::move(transfer), on_incomplete = std::move(on_incomplete)]() mutable {
        if (transfer->send_remainder() != 0) submit_to_loop_(std::move(on_incomplete));
      });
}

size_t choose_socket_thread_count() {
  cpu_set_t cores;
  const size_t core_count = sched_getaffinity(0, sizeof(cores), &cores) == 0
                                ? CPU_COUNT(&cores)
                                : std::thread::hardware_concurrency();
  return core_count < 8 ? 0 : std::min<size_t>(core_count / 4, 4);
}

}  // namespace ldfs
