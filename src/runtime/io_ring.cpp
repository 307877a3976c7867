#include "runtime/io_ring.h"

#include <liburing.h>
#include <sys/epoll.h>

namespace ldfs {
namespace {

// Also the limit on the transfers in progress, so neither queue of the ring overflows.
constexpr unsigned kEntryCount = 256;
constexpr Duration kSubmitRetryDelay = 10ms;

void submit_blocking(io_uring& ring, std::span<const io_uring_sqe> entries) {
  for (const io_uring_sqe& entry : entries) *io_uring_get_sqe(&ring) = entry;
  io_uring_submit(&ring);
  // The kernel leaves entries in the queue while it is short of memory.
  while (io_uring_sq_ready(&ring) > 0) {
    std::this_thread::sleep_for(kSubmitRetryDelay);
    io_uring_submit(&ring);
  }
}

}  // namespace

std::vector<iovec> FileTransfer::list_vectors() {
  std::vector<iovec> vectors;
  vectors.reserve(buffers.size());
  for (Buffer& buffer : buffers) vectors.push_back({buffer.data(), buffer.size()});
  return vectors;
}

IoRing::IoRing(EventLoop& loop, std::unique_ptr<io_uring> ring)
    : clock_(loop.get_runtime().clock),
      ring_(std::move(ring)),
      slots_(clock_, kEntryCount),
      submission_(clock_, [this] { submit_entries(); }),
      submitter_(std::make_unique<WorkerPool>(loop, 1)) {}

StatusOr<std::unique_ptr<IoRing>> IoRing::create(EventLoop& loop) {
  auto queues = std::make_unique<io_uring>();
  // With this flag of Linux 5.19, a completion does not interrupt a running loop.
  const int result = io_uring_queue_init(kEntryCount, queues.get(), IORING_SETUP_COOP_TASKRUN);
  if (result < 0)
    return make_error(-result, "io_uring_setup: {}", std::generic_category().message(-result));
  std::unique_ptr<IoRing> ring(new IoRing(loop, std::move(queues)));
  auto watch = loop.watch_descriptor(ring->ring_->ring_fd, EPOLLIN,
                                     [&self = *ring](uint32_t) { self.finish_operations(); });
  if (!watch.ok()) return watch.status();
  ring->watch_ = *std::move(watch);
  ring->watch_->raise_priority();
  return ring;
}

IoRing::~IoRing() {
  watch_.reset();
  const size_t unsubmitted_count = next_operation_id_ - first_unsubmitted_id_;
  for (size_t count = operations_.size() - unsubmitted_count; count > 0; --count) {
    io_uring_cqe* completion = nullptr;
    int result = -EINTR;
    while (result == -EINTR) result = io_uring_wait_cqe(ring_.get(), &completion);
    LDFS_CHECK(result == 0, "io_uring_wait_cqe: errno={}", -result);
    io_uring_cqe_seen(ring_.get(), completion);
  }
  submitter_.reset();
  io_uring_queue_exit(ring_.get());
}

Status IoRing::retain_file(const FileDescriptor& descriptor) {
  const int number = descriptor.get();
  const int result = io_uring_register_files(ring_.get(), &number, 1);
  if (result == 0) return OkStatus();
  return make_error(-result, "io_uring_register: {}", std::generic_category().message(-result));
}

Task<ssize_t> IoRing::run_transfer(FileTransfer transfer) {
  Semaphore::Permit slot = co_await slots_.acquire(1);
  const Future<ssize_t> result(clock_);
  operations_.emplace(next_operation_id_++,
                      Operation{std::move(transfer), result, std::move(slot)});
  submission_.schedule();
  co_return co_await result;
}

void IoRing::submit_entries() {
  std::vector<io_uring_sqe> entries(next_operation_id_ - first_unsubmitted_id_);
  for (io_uring_sqe& entry : entries) {
    Operation& operation = operations_.at(first_unsubmitted_id_);
    FileTransfer& transfer = operation.transfer;
    if (transfer.buffers.size() == 1) {
      Buffer& buffer = transfer.buffers.front();
      io_uring_prep_rw(transfer.is_write ? IORING_OP_WRITE : IORING_OP_READ, &entry,
                       transfer.descriptor->get(), buffer.data(), buffer.size(), transfer.offset);
    } else {
      operation.vectors = transfer.list_vectors();
      io_uring_prep_rw(transfer.is_write ? IORING_OP_WRITEV : IORING_OP_READV, &entry,
                       transfer.descriptor->get(), operation.vectors.data(),
                       operation.vectors.size(), transfer.offset);
    }
    entry.rw_flags = transfer.flags;
    entry.user_data = first_unsubmitted_id_++;
  }
  submitter_->submit(
      [&ring = *ring_, entries = std::move(entries)] { submit_blocking(ring, entries); });
}

void IoRing::finish_operations() {
  io_uring_cqe* completion = nullptr;
  while (io_uring_peek_cqe(ring_.get(), &completion) == 0) {
    operations_.extract(completion->user_data).mapped().result.set_value(completion->res);
    io_uring_cqe_seen(ring_.get(), completion);
  }
}

}  // namespace ldfs
