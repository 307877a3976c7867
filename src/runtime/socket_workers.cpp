#include "runtime/socket_workers.h"

#include <absl/container/inlined_vector.h>
#include <sched.h>
#include <sys/socket.h>

#include <climits>

namespace ldfs {
namespace {

constexpr size_t kInlineTransfersPerIteration = 8;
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

SocketWorkers::SocketWorkers(EventLoop& loop, size_t thread_count, size_t max_jobs_per_iteration)
    : max_jobs_per_iteration_(max_jobs_per_iteration),
      reset_count_(loop.get_runtime().clock, [this] { transfer_count_ = 0; }),
      pool_(loop, thread_count) {}

bool SocketWorkers::admit_transfer() {
  reset_count_.schedule();
  ++transfer_count_;
  return transfer_count_ > kInlineTransfersPerIteration &&
         transfer_count_ - kInlineTransfersPerIteration <= max_jobs_per_iteration_;
}

SocketOffload::SocketOffload(EventLoop& loop, size_t thread_count)
    : submit_to_loop(loop.get_submitter()),
      readers(loop, thread_count, kMaxReadsPerIteration),
      writers(loop, thread_count, SIZE_MAX) {}

size_t choose_socket_thread_count() {
  cpu_set_t cores;
  const size_t core_count = sched_getaffinity(0, sizeof(cores), &cores) == 0
                                ? CPU_COUNT(&cores)
                                : std::thread::hardware_concurrency();
  return core_count < 8 ? 0 : std::min<size_t>(core_count / 4, 4);
}

}  // namespace ldfs
