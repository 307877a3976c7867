// Models a disk with DMA and 512-byte sectors, so that a server on tmpfs runs its code for real
// disks. The linker's --wrap puts these functions into a build with LDFS_MODELED_DEVICE=ON.
//
// The environment variable LDFS_MODELED_DEVICE selects the model:
//   discard  Writes of log segments go to /dev/null, so a checkpoint cannot be restored.
//   store    The kernel's io_uring workers make all transfers. They stand for the device, so the
//            benchmark does not count their CPU time.
#include <fcntl.h>
#include <liburing.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdarg>
#include <cstdlib>
#include <string_view>

namespace {

constexpr unsigned kSectorSize = 512;
// Smaller files are not segments, and keep their real allocation.
constexpr off_t kMinSegmentSize = 1 << 20;

const std::string_view model_name = [] {
  const char* const value = std::getenv("LDFS_MODELED_DEVICE");
  return value != nullptr ? value : "";
}();

// By descriptor. The index is that of the latest openat(), which opens all files of a store.
std::array<std::atomic<bool>, 1 << 20> is_log_segment;

void redirect_entry(io_uring_sqe& entry) {
  static const int null_device = open("/dev/null", O_RDWR | O_CLOEXEC | O_NONBLOCK);
  const bool is_write = entry.opcode == IORING_OP_WRITE || entry.opcode == IORING_OP_WRITEV;
  if (model_name == "discard" && is_write && is_log_segment.at(entry.fd)) {
    entry.fd = null_device;
  } else {
    entry.flags |= IOSQE_ASYNC;
  }
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's --wrap.
extern "C" {

int __real_fallocate(int descriptor, int mode, off_t offset, off_t size);
int __real_io_uring_submit(io_uring* ring);
int __real_openat(int directory, const char* path, int flags, ...);
int __real_statfs(const char* path, struct statfs* result);
int __real_statx(int directory, const char* path, int flags, unsigned mask, struct statx* result);

// On tmpfs, fallocate() would fill the pages with zeros.
int __wrap_fallocate(int descriptor, int mode, off_t offset, off_t size) {
  if (model_name.empty() || mode != 0 || offset + size < kMinSegmentSize)
    return __real_fallocate(descriptor, mode, offset, size);
  return ftruncate(descriptor, offset + size);
}

int __wrap_io_uring_submit(io_uring* ring) {
  io_uring_sq& queue = ring->sq;
  for (unsigned index = queue.sqe_head; !model_name.empty() && index != queue.sqe_tail; ++index)
    redirect_entry(queue.sqes[index & *queue.kring_mask]);
  return __real_io_uring_submit(ring);
}

int __wrap_openat(int directory, const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const bool has_mode = (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE;
  const mode_t mode = has_mode ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  const int descriptor = __real_openat(directory, path, flags, mode);
  if (descriptor >= 0) is_log_segment.at(descriptor) = std::string_view(path).ends_with(".log");
  return descriptor;
}

int __wrap_statfs(const char* path, struct statfs* result) {
  if (__real_statfs(path, result) != 0) return -1;
  if (!model_name.empty() && result->f_type == TMPFS_MAGIC) result->f_type = EXT4_SUPER_MAGIC;
  return 0;
}

int __wrap_statx(int directory, const char* path, int flags, unsigned mask, struct statx* result) {
  if (__real_statx(directory, path, flags, mask, result) != 0) return -1;
  if (!model_name.empty()) {
    result->stx_mask |= STATX_DIOALIGN;
    result->stx_dio_mem_align = result->stx_dio_offset_align = kSectorSize;
  }
  return 0;
}

}  // extern "C"
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
