#include "runtime/io_ring.h"

#include <liburing.h>
#include <sys/epoll.h>

namespace ldfs {
namespace {

// Also the limit on the transfers in progress, so neither queue of the ring overflows.
constexpr unsigned kEntryCount = 256;
constexpr Duration kSubmitRetryDelay = 10ms;

}  // namespace

IoRing::IoRing(Clock& clock, std::unique_ptr<io_uring> ring)
    : clock_(clock),
      ring_(std::move(ring)),
      slots_(clock, kEntryCount),
      submission_(clock, [this] { submit_entries(); }),
      retry_timer_(clock) {}

StatusOr<std::unique_ptr<IoRing>> IoRing::create(EventLoop& loop) {
  auto queues = std::make_unique<io_uring>();
  // With this flag of Linux 5.19, a completion does not interrupt a running loop.
  const int result = io_uring_queue_init(kEntryCount, queues.get(), IORING_SETUP_COOP_TASKRUN);
  if (result < 0)
    return make_error(-result, "io_uring_setup: {}", std::generic_category().message(-result));
  std::unique_ptr<IoRing> ring(new IoRing(loop.get_runtime().clock, std::move(queues)));
  auto watch = loop.watch_descriptor(ring->ring_->ring_fd, EPOLLIN,
                                     [&self = *ring](uint32_t) { self.finish_operations(); });
  if (!watch.ok()) return watch.status();
  ring->watch_ = *std::move(watch);
  ring->watch_->raise_priority();
  return ring;
}

IoRing::~IoRing() {
  watch_.reset();
  for (size_t count = operations_.size() - io_uring_sq_ready(ring_.get()); count > 0; --count) {
    io_uring_cqe* completion = nullptr;
    int result = -EINTR;
    while (result == -EINTR) result = io_uring_wait_cqe(ring_.get(), &completion);
    LDFS_CHECK(result == 0, "io_uring_wait_cqe: errno={}", -result);
    io_uring_cqe_seen(ring_.get(), completion);
  }
  io_uring_queue_exit(ring_.get());
}

Task<ssize_t> IoRing::run_transfer(FileTransfer transfer) {
  Semaphore::Permit slot = co_await slots_.acquire(1);
  io_uring_sqe* entry = io_uring_get_sqe(ring_.get());
  io_uring_prep_rw(transfer.is_write ? IORING_OP_WRITE : IORING_OP_READ, entry,
                   transfer.descriptor->get(), transfer.buffer.data(), transfer.buffer.size(),
                   transfer.offset);
  entry->rw_flags = transfer.flags;
  entry->user_data = next_operation_id_;
  const Future<ssize_t> result(clock_);
  operations_.emplace(next_operation_id_++,
                      Operation{std::move(transfer), result, std::move(slot)});
  submission_.schedule();
  co_return co_await result;
}

void IoRing::submit_entries() {
  io_uring_submit(ring_.get());
  // The kernel leaves entries in the queue while it is short of memory.
  if (io_uring_sq_ready(ring_.get()) > 0)
    retry_timer_.start(kSubmitRetryDelay, [this] { submit_entries(); });
  finish_operations();
}

void IoRing::finish_operations() {
  io_uring_cqe* completion = nullptr;
  while (io_uring_peek_cqe(ring_.get(), &completion) == 0) {
    operations_.extract(completion->user_data).mapped().result.set_value(completion->res);
    io_uring_cqe_seen(ring_.get(), completion);
  }
}

}  // namespace ldfs
