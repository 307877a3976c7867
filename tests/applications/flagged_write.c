// Usage: flagged_write pwritev2|io_uring DESCRIPTOR OFFSET FLAGS
// Writes its standard input with one call, and prints the byte count or the negative errno.
#include <err.h>
#include <errno.h>
#include <liburing.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>

enum { MAX_LENGTH = 4 << 20 };

static long write_through_ring(int descriptor, struct iovec vector, off_t offset, int flags) {
  struct io_uring ring;
  if (io_uring_queue_init(1, &ring, 0) != 0) errx(EXIT_FAILURE, "io_uring_queue_init failed");
  struct io_uring_sqe* request = io_uring_get_sqe(&ring);
  io_uring_prep_write(request, descriptor, vector.iov_base, vector.iov_len, offset);
  request->rw_flags = flags;
  struct io_uring_cqe* completion = NULL;
  if (io_uring_submit(&ring) != 1 || io_uring_wait_cqe(&ring, &completion) != 0)
    errx(EXIT_FAILURE, "io_uring_submit or io_uring_wait_cqe failed");
  return completion->res;
}

int main(int argc, char** argv) {
  static char data[MAX_LENGTH];
  if (argc != 5) errx(EXIT_FAILURE, "usage: %s pwritev2|io_uring DESCRIPTOR OFFSET FLAGS", argv[0]);
  int descriptor = atoi(argv[2]);
  off_t offset = atoll(argv[3]);
  int flags = atoi(argv[4]);
  struct iovec vector = {data, fread(data, 1, sizeof(data), stdin)};
  long result = 0;
  if (strcmp(argv[1], "io_uring") == 0) {
    result = write_through_ring(descriptor, vector, offset, flags);
  } else if ((result = pwritev2(descriptor, &vector, 1, offset, flags)) < 0) {
    result = -errno;
  }
  printf("%ld\n", result);
  return EXIT_SUCCESS;
}
