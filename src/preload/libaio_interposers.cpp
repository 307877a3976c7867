// The kernel ends a read of io_submit() at its cached size, and reports a short count if a later
// part fails. These wrappers of libaio refresh that size, and put the error into the read's event.
// On a mount, a read completes before io_submit() returns.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cerrno>
#include <climits>
#include <cstdlib>
#include <span>
#include <utility>

#include "preload/kernel_io.h"
#include "preload/next_function.h"
#include "preload/protocol.h"
#include "preload/transfer.h"

namespace ldfs::preload {
namespace {

using SubmitFunction = int (*)(aio_context_t, long, iocb**);

// The event of a read gets `error_number` if it has one of these counts.
struct ReadError {
  int64_t min_count = 0;
  int64_t max_count = 0;
  int error_number = 0;
};

// The reads on mounts that are being submitted, or have failed and have not been reaped.
class ReadList {
 public:
  struct Read {
    aio_context_t context = 0;
    const iocb* block = nullptr;  // The caller may have freed or reused it.
    bool is_running = true;
    ReadError error;
    Read* next = nullptr;
  };

  // Returns null if there is no memory.
  Read* add_read(aio_context_t context, const iocb* block) {
    auto* const read = static_cast<Read*>(std::malloc(sizeof(Read)));
    if (!read) return nullptr;
    pthread_mutex_lock(&mutex_);
    *read = {.context = context, .block = block, .next = first_};
    first_ = read;
    ++count_;
    pthread_mutex_unlock(&mutex_);
    return read;
  }

  void finish_read(Read* read, ReadError error) {
    pthread_mutex_lock(&mutex_);
    read->is_running = false;
    read->error = error;
    if (error.error_number == 0) {
      Read** link = &first_;
      while (*link != read) link = &(*link)->next;
      remove_read(link);
    }
    pthread_cond_broadcast(&read_finished_);
    pthread_mutex_unlock(&mutex_);
  }

  // Returns 0 unless `event` hides an error. Another thread can reap an event before its submitter
  // has asked the mount, and then waits here.
  int take_error(aio_context_t context, const io_event& event) {
    if (count_ == 0) return 0;
    pthread_mutex_lock(&mutex_);
    Read** link = find_link(context, event);
    for (; *link != nullptr && (*link)->is_running; link = find_link(context, event)) {
      pthread_cond_wait(&read_finished_, &mutex_);
    }
    const int error_number = *link ? (*link)->error.error_number : 0;
    if (*link) remove_read(link);
    pthread_mutex_unlock(&mutex_);
    return error_number;
  }

  // A child of fork() inherits no context, but could inherit the locked mutex.
  void reset_after_fork() {
    pthread_mutex_init(&mutex_, nullptr);
    pthread_cond_init(&read_finished_, nullptr);
    first_ = nullptr;
    count_ = 0;
  }

 private:
  Read** find_link(aio_context_t context, const io_event& event) {
    const auto matches = [&](const Read& read) {
      return read.context == context && read.block == std::bit_cast<const iocb*>(event.obj) &&
             (read.is_running ||
              (read.error.min_count <= event.res && event.res <= read.error.max_count));
    };
    Read** link = &first_;
    while (*link != nullptr && !matches(**link)) link = &(*link)->next;
    return link;
  }

  void remove_read(Read** link) {
    std::free(std::exchange(*link, (*link)->next));
    --count_;
  }

  pthread_mutex_t mutex_ = PTHREAD_MUTEX_INITIALIZER;
  pthread_cond_t read_finished_ = PTHREAD_COND_INITIALIZER;
  Read* first_ = nullptr;
  std::atomic<size_t> count_ = 0;
};

constinit ReadList reads;

[[gnu::constructor]] void register_fork_handler() {
  pthread_atfork(nullptr, nullptr, [] { reads.reset_after_fork(); });
}

bool is_read_on_mount(const iocb* block) {
  return block != nullptr &&
         (block->aio_lio_opcode == IOCB_CMD_PREAD || block->aio_lio_opcode == IOCB_CMD_PREADV) &&
         is_on_mount(Operation::kRead, static_cast<int>(block->aio_fildes));
}

int64_t count_bytes(const iocb& block) {
  if (block.aio_lio_opcode == IOCB_CMD_PREAD)
    return static_cast<int64_t>(std::min<size_t>(block.aio_nbytes, kMaxCallLength));
  if (block.aio_buf == 0 || block.aio_nbytes > IOV_MAX) return 0;
  size_t count = 0;
  for (const iovec& vector : std::span(std::bit_cast<iovec*>(block.aio_buf), block.aio_nbytes)) {
    count += std::min(vector.iov_len, kMaxCallLength);
  }
  return static_cast<int64_t>(std::min(count, kMaxCallLength));
}

// Returns the error if the read would end at a cached size that cannot be refreshed.
ReadError refresh_size_for_read(int descriptor, uint64_t offset) {
  struct statx status{};
  const bool is_below_size =
      statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &status) == 0 &&
      offset < status.stx_size;
  return is_below_size || refresh_cached_size(descriptor) ? ReadError{} : ReadError{0, 0, errno};
}

ReadError query_read_error(int descriptor, int64_t offset, int64_t length) {
  ReadFailure failure;
  if (ioctl(descriptor, kGetReadFailure, &failure) != 0) {
    // The mount process has died.
    return errno == ENOTCONN || errno == ECONNABORTED ? ReadError{1, length - 1, errno}
                                                      : ReadError{};
  }
  const auto count = static_cast<int64_t>(failure.offset - offset);
  if (count <= 0 || count >= length) return {};
  return {count, count, static_cast<int>(failure.error_number)};
}

int submit_read(SubmitFunction submit, aio_context_t context, iocb* block) {
  const iocb copy = *block;
  const auto descriptor = static_cast<int>(copy.aio_fildes);
  const int64_t length = count_bytes(copy);
  const bool may_be_split = copy.aio_lio_opcode == IOCB_CMD_PREADV ||
                            static_cast<size_t>(length) / kPageSize + 2 >= kMinRequestPages;
  ReadList::Read* const read = reads.add_read(context, block);
  if (!read) return -EAGAIN;
  const int saved_errno = errno;
  ReadError error = length > 0 ? refresh_size_for_read(descriptor, copy.aio_offset) : ReadError{};
  const int result = submit(context, 1, &block);
  if (result == 1 && may_be_split && error.error_number == 0) {
    error = query_read_error(descriptor, copy.aio_offset, length);
  }
  reads.finish_read(read, result == 1 ? error : ReadError{});
  if (result == 1) errno = saved_errno;
  return result;
}

// Submits each read on a mount alone, and the runs between them together.
int submit_blocks(SubmitFunction submit, aio_context_t context, std::span<iocb*> blocks) {
  int submitted_count = 0;
  while (!blocks.empty()) {
    const long run_length = std::ranges::find_if(blocks, is_read_on_mount) - blocks.begin();
    const int result = run_length == 0 ? submit_read(submit, context, blocks.front())
                                       : submit(context, run_length, blocks.data());
    if (result <= 0) return submitted_count > 0 ? submitted_count : result;
    submitted_count += result;
    if (result < run_length) break;
    blocks = blocks.subspan(result);
  }
  return submitted_count;
}

int add_errors(aio_context_t context, io_event* events, int count) {
  for (io_event& event : std::span(events, std::max(count, 0))) {
    if (const int error_number = reads.take_error(context, event)) event.res = -error_number;
  }
  return count;
}

}  // namespace
}  // namespace ldfs::preload

using ldfs::preload::add_errors;
using ldfs::preload::get_next_function;

#pragma GCC visibility push(default)
extern "C" {

int io_submit(aio_context_t context, long count, iocb** blocks) {
  const auto next = get_next_function<io_submit>("io_submit");
  if (count <= 0 || !blocks) return next(context, count, blocks);
  return ldfs::preload::submit_blocks(next, context, std::span(blocks, count));
}

int io_getevents(aio_context_t context, long min_count, long max_count, io_event* events,
                 timespec* timeout) {
  const auto next = get_next_function<io_getevents>("io_getevents", "LIBAIO_0.4");
  return add_errors(context, events, next(context, min_count, max_count, events, timeout));
}

int io_pgetevents(aio_context_t context, long min_count, long max_count, io_event* events,
                  timespec* timeout, sigset_t* mask) {
  const auto next = get_next_function<io_pgetevents>("io_pgetevents");
  return add_errors(context, events, next(context, min_count, max_count, events, timeout, mask));
}

}  // extern "C"
#pragma GCC visibility pop
