#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <sys/uio.h>

#include "common/file_descriptor.h"
#include "runtime/event_loop.h"
#include "runtime/semaphore.h"
#include "runtime/worker_pool.h"

struct io_uring;  // NOLINT(readability-identifier-naming): the type of liburing.

namespace ldfs {

// One read or write, with the arguments of preadv2() and pwritev2().
struct FileTransfer {
  std::shared_ptr<const FileDescriptor> descriptor;
  bool is_write = false;
  absl::InlinedVector<Buffer, 1> buffers;  // At least one, and at most IOV_MAX.
  uint64_t offset = 0;
  int flags = 0;

  std::vector<iovec> list_vectors();
};

// Runs the file transfers of one event loop through io_uring, with one system call per iteration.
// That call blocks while the device's queue is full, so a thread of the ring makes it.
class IoRing {
 public:
  // Fails where the kernel lacks or forbids io_uring.
  static StatusOr<std::unique_ptr<IoRing>> create(EventLoop& loop);
  // Waits for the transfers in progress.
  ~IoRing();

  // Keeps the open file description of `descriptor`, and so its locks, until all transfers have
  // ended. If the process is killed, that can be after its exit.
  Status retain_file(const FileDescriptor& descriptor);

  // Returns the byte count, or a negated errno. A cancelled transfer may still take effect.
  Task<ssize_t> run_transfer(FileTransfer transfer);

 private:
  struct Operation {
    FileTransfer transfer;
    Future<ssize_t> result;
    Semaphore::Permit slot;
    std::vector<iovec> vectors;  // The kernel reads them, so their address must be stable.
  };

  IoRing(EventLoop& loop, std::unique_ptr<io_uring> ring);
  void submit_entries();
  void finish_operations();

  Clock& clock_;
  std::unique_ptr<io_uring> ring_;
  Semaphore slots_;
  absl::flat_hash_map<uint64_t, Operation> operations_;
  uint64_t next_operation_id_ = 0;
  uint64_t first_unsubmitted_id_ = 0;
  DeferredCall submission_;
  // Only its thread uses the submission queue, and only the loop uses the completion queue.
  std::unique_ptr<WorkerPool> submitter_;
  std::unique_ptr<Watch> watch_;
};

}  // namespace ldfs
