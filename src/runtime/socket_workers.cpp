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

// Writes, which the loop does not wait for, also move after a kSaturationPeriod in which the loop's
// thread ran for the first percentage, and until it runs for less than the second.
constexpr int64_t kStartUtilization = 90;
constexpr int64_t kStopUtilization = 75;
// A stream whose peer does not read holds this much beyond two writes.
constexpr size_t kMaxAppendedSize = 256 * kKiB;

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

bool BackgroundWrite::try_append(absl::FunctionRef<std::vector<Buffer>()> take_buffers) {
  const std::lock_guard lock(append_mutex_);
  size_t appended_size = 0;
  for (const Buffer& buffer : appended_buffers_) appended_size += buffer.size();
  if (!is_appendable_ || appended_size >= kMaxAppendedSize) return false;
  std::ranges::move(take_buffers(), std::back_inserter(appended_buffers_));
  return true;
}

int BackgroundWrite::send_remainder() {
  const std::lock_guard lock(mutex_);
  while (true) {
    const bool is_sent = error_number_ == 0 && (buffers_.empty() || send_buffers());
    const std::lock_guard append_lock(append_mutex_);
    std::ranges::move(std::exchange(appended_buffers_, {}), std::back_inserter(buffers_));
    if (is_sent && !buffers_.empty()) continue;
    is_appendable_ = false;
    return is_sent || error_number_ != 0 ? error_number_ : EAGAIN;
  }
}

bool BackgroundWrite::send_buffers() {
  absl::InlinedVector<std::string_view, 8> sources;
  for (const Buffer& buffer : buffers_) sources.push_back(buffer.view());
  auto [size, error_number] = send_bytes(socket_, {sources.data(), sources.size()});
  error_number_ = error_number;
  for (Buffer& buffer : buffers_) {
    const size_t sent_size = std::min(size, buffer.size());
    buffer = buffer.slice(sent_size, buffer.size() - sent_size);
    size -= sent_size;
  }
  std::erase_if(buffers_, std::mem_fn(&Buffer::empty));
  return buffers_.empty();
}

void BackgroundWrite::cancel() {
  const std::lock_guard lock(mutex_);
  buffers_.clear();
  error_number_ = ECANCELED;
}

SocketOffload::SocketOffload(EventLoop& loop, size_t thread_count)
    : clock_(loop.get_runtime().clock),
      reset_counts_(clock_, [this] { transfer_count_ = background_read_count_ = 0; }),
      submit_to_loop_(loop.get_submitter()),
      readers_(loop, thread_count),
      writers_(loop, thread_count) {}

int64_t SocketOffload::sample_utilization(TimePoint now) {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  const Duration cpu_time = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
  return (cpu_time - std::exchange(sampled_cpu_time_, cpu_time)) /
         ((now - std::exchange(sample_time_, now)) / 100);
}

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

bool SocketOffload::admit_write() {
  const TimePoint now = clock_.now();
  if (now - sample_time_ >= kSaturationPeriod) {
    is_busy_ = sample_utilization(now) >= (is_busy_ ? kStopUtilization : kStartUtilization);
  }
  return admit_transfer() || is_busy_;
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
