// Opens PATH with O_DIRECT, prints "open", waits for a line on standard input, and then submits one
// 4,096-byte request at offset 1 MiB through io_submit. Prints the byte count or negative errno.
//   read             a read
//   write            a write
//   append           a write with RWF_APPEND
//   uring-append     the same through io_uring
//   overwrite        a write with RWF_NOAPPEND, on a descriptor with O_APPEND
//   read-own-write   a read, after a pwrite of the same range
//   bad-buffer       a write from unreadable memory, which fails inside the kernel
//   after-fallocate, after-copy, after-getxattr
//                    bad-buffer, after a call that makes the request which precedes a truncate
#include <err.h>
#include <fcntl.h>
#include <libaio.h>
#include <liburing.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <sys/xattr.h>
#include <unistd.h>

#include "checkpoint.h"

enum {
  READ,
  WRITE,
  APPEND,
  URING_APPEND,
  OVERWRITE,
  READ_OWN_WRITE,
  BAD_BUFFER,
  AFTER_FALLOCATE,
  AFTER_COPY,
  AFTER_GETXATTR
};
static const char* const MODE_NAMES[] = {
    "read",       "write",           "append",     "uring-append",   "overwrite", "read-own-write",
    "bad-buffer", "after-fallocate", "after-copy", "after-getxattr", NULL};
enum { REQUEST_BYTES = 4096, REQUEST_OFFSET = 1 << 20, NO_APPEND_FLAG = 0x20 };

static long run_preceding_call(int mode, int descriptor, const void* buffer) {
  off_t copy_offset = 1;
  switch (mode) {
    case READ_OWN_WRITE:
      return pwrite(descriptor, buffer, REQUEST_BYTES, REQUEST_OFFSET);
    case AFTER_FALLOCATE:
      return fallocate(descriptor, 0, 0, REQUEST_BYTES);
    case AFTER_COPY:
      if (pwrite(descriptor, "x", 1, 0) < 0) return -1;
      return copy_file_range(descriptor, NULL, descriptor, &copy_offset, 1, 0);
    case AFTER_GETXATTR:
      fgetxattr(descriptor, "security.capability", NULL, 0);
      return 0;
    default:
      return 0;
  }
}

static long append_through_ring(int descriptor, const void* buffer) {
  struct io_uring ring;
  if (io_uring_queue_init(1, &ring, 0) != 0) errx(EXIT_IO_ERROR, "io_uring_queue_init failed");
  struct io_uring_sqe* request = io_uring_get_sqe(&ring);
  io_uring_prep_write(request, descriptor, buffer, REQUEST_BYTES, REQUEST_OFFSET);
  request->rw_flags = RWF_APPEND;
  struct io_uring_cqe* completion = NULL;
  if (io_uring_submit(&ring) != 1 || io_uring_wait_cqe(&ring, &completion) != 0)
    errx(EXIT_IO_ERROR, "io_uring_submit or io_uring_wait_cqe failed");
  return completion->res;
}

int main(int argc, char** argv) {
  int mode = parse_mode(argc, argv, MODE_NAMES);
  int descriptor = open(argv[2], O_RDWR | O_DIRECT | (mode == OVERWRITE ? O_APPEND : 0));
  if (descriptor < 0) err(EXIT_IO_ERROR, "open path=%s", argv[2]);
  int protection = mode >= BAD_BUFFER ? PROT_NONE : PROT_READ | PROT_WRITE;
  void* buffer = mmap(NULL, REQUEST_BYTES, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (run_preceding_call(mode, descriptor, buffer) < 0) err(EXIT_IO_ERROR, "mode=%s", argv[1]);
  puts("open");
  fflush(stdout);
  getchar();
  if (mode == URING_APPEND) return printf("%ld\n", append_through_ring(descriptor, buffer)) < 0;

  struct iocb request;
  struct iocb* requests[] = {&request};
  (mode == READ || mode == READ_OWN_WRITE ? io_prep_pread : io_prep_pwrite)(
      &request, descriptor, buffer, REQUEST_BYTES, REQUEST_OFFSET);
  if (mode == APPEND) request.aio_rw_flags = RWF_APPEND;
  if (mode == OVERWRITE) request.aio_rw_flags = NO_APPEND_FLAG;
  io_context_t context = NULL;
  struct io_event event;
  if (io_setup(1, &context) != 0 || io_submit(context, 1, requests) != 1 ||
      io_getevents(context, 1, 1, &event, NULL) != 1)
    errx(EXIT_IO_ERROR, "io_setup, io_submit or io_getevents failed");
  printf("%ld\n", (long)event.res);
  return EXIT_SUCCESS;
}
