#include "fuse/compatibility/kernel_probe.h"

#include <fcntl.h>
#include <liburing.h>
#include <unistd.h>

#include <array>

#include "common/local_file.h"
#include "common/log.h"
#include "fuse/compatibility/deadlock_timeout.h"
#include "fuse/compatibility/notifications.h"
#include "protocol/namespace_messages.h"

namespace ldfs {
namespace {

constexpr off_t kProbeSize = 1;  // Each other reply gives a directory the size 0.

// Returns whether a read of one byte at the file offset has succeeded and advanced that offset.
bool does_read_advance_offset(io_uring& ring, int descriptor) {
  static char byte = 0;
  io_uring_prep_read(io_uring_get_sqe(&ring), descriptor, &byte, 1, /*offset=*/UINT64_MAX);
  io_uring_cqe* completion = nullptr;
  if (io_uring_submit(&ring) == 1) {
    while (io_uring_wait_cqe(&ring, &completion) == -EINTR) {
    }
  }
  return completion != nullptr && completion->res == 1 && lseek(descriptor, 0, SEEK_CUR) == 1;
}

bool probe_ring_offset_fault(int directory, const char* name, int flags) {
  io_uring ring{};
  if (const int result = io_uring_queue_init(1, &ring, 0); result != 0) {
    // After any other error, callers may have the io_uring that this process lacks.
    return result != -ENOSYS &&
           read_local_file("/proc/sys/kernel/io_uring_disabled").value_or("") != "2\n";
  }
  const FileDescriptor file(openat(directory, name, O_CLOEXEC | flags));
  const bool has_fault = !does_read_advance_offset(ring, file.get());
  io_uring_queue_exit(&ring);
  return has_fault;
}

bool probe_splice_page_cache(int directory, const char* name) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC | O_NONBLOCK) != 0) return true;
  const FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  const FileDescriptor file(openat(directory, name, O_CLOEXEC));
  char byte = 0;
  return splice(file.get(), nullptr, write_end.get(), nullptr, 1, 0) != 1 ||
         read(read_end.get(), &byte, 1) != 1 ||
         byte != KernelProbe::get_probe_byte(/*is_page_read=*/false);
}

}  // namespace

KernelProbe::KernelProbe(Clock& clock, OwnCalls& own_calls, int device, std::string mount_point)
    : clock_(clock),
      own_calls_(own_calls),
      device_(device),
      mount_point_(std::move(mount_point)),
      probe_finished_(clock) {}

Task<> KernelProbe::probe_replies() {
  return run_once(reply_probe_, &KernelProbe::run_reply_probe);
}

Task<> KernelProbe::probe_reads() { return run_once(read_probe_, &KernelProbe::run_read_probe); }

Task<> KernelProbe::run_once(Progress& progress, Task<> (KernelProbe::*probe)()) {
  if (!progress.deadline) {
    progress.deadline = clock_.now() + OwnCalls::kTimeout;
    tasks_.spawn((this->*probe)());
  }
  const TimePoint deadline = *progress.deadline;
  while (!progress.is_finished && clock_.now() < deadline) {
    co_await probe_finished_.wait_for(deadline - clock_.now());
    log_deadlock_timeout(clock_, deadline, "a probe of the kernel");
  }
}

struct stat KernelProbe::answer_reply_probe() {
  is_reply_probe_answered_ = invalidate_attributes(device_, kRootInode);
  struct stat status{};
  status.st_ino = kRootInode;
  status.st_mode = S_IFDIR;
  status.st_nlink = 1;
  status.st_size = kProbeSize;
  return status;
}

Task<> KernelProbe::run_reply_probe() {
  const auto probe = [](int directory, const char* name) {
    struct statx status{};
    return statx(directory, name, AT_STATX_FORCE_SYNC, STATX_SIZE, &status) == 0 &&
           statx(directory, name, AT_STATX_DONT_SYNC, STATX_SIZE, &status) == 0 &&
           status.stx_size != kProbeSize;
  };
  const bool is_discarded = co_await own_calls_.run_probe({kRootInode, mount_point_}, probe);
  if (!is_reply_probe_answered_)
    log_warning("cannot probe the kernel, because {:?} is no longer the mount point", mount_point_);
  features_.can_discard_replies = is_reply_probe_answered_ && is_discarded;
  reply_probe_.is_finished = true;
  probe_finished_.notify_all();
}

Task<> KernelProbe::run_read_probe() {
  const OwnCalls::Target target{OwnCalls::kProbeInode};
  features_.does_splice_use_page_cache =
      co_await own_calls_.run_probe(target, probe_splice_page_cache);
  features_.has_ring_offset_fault =
      co_await own_calls_.run_probe(target, [](int directory, const char* name) {
        return probe_ring_offset_fault(directory, name, /*flags=*/0);
      });
  features_.has_direct_ring_offset_fault =
      co_await own_calls_.run_probe(target, [](int directory, const char* name) {
        return probe_ring_offset_fault(directory, name, O_DIRECT);
      });
  read_probe_.is_finished = true;
  probe_finished_.notify_all();
}

}  // namespace ldfs
