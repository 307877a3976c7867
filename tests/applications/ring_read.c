// Usage: ring_read PATH OFFSET LENGTH...
// Reads each LENGTH at OFFSET through io_uring, and prints the byte count or the negative errno.
#include <err.h>
#include <fcntl.h>
#include <liburing.h>
#include <stdio.h>
#include <stdlib.h>

enum { MAX_LENGTH = 4 << 20 };

int main(int argc, char** argv) {
  static char data[MAX_LENGTH];
  if (argc < 4) errx(EXIT_FAILURE, "usage: %s PATH OFFSET LENGTH...", argv[0]);
  const int descriptor = open(argv[1], O_RDONLY);
  struct io_uring ring;
  if (descriptor < 0 || io_uring_queue_init(1, &ring, 0) != 0)
    errx(EXIT_FAILURE, "open or io_uring_queue_init failed");
  for (int index = 3; index < argc; ++index) {
    io_uring_prep_read(io_uring_get_sqe(&ring), descriptor, data, atoi(argv[index]),
                       atoll(argv[2]));
    struct io_uring_cqe* completion = NULL;
    if (io_uring_submit(&ring) != 1 || io_uring_wait_cqe(&ring, &completion) != 0)
      errx(EXIT_FAILURE, "io_uring_submit or io_uring_wait_cqe failed");
    printf("%d\n", completion->res);
    io_uring_cqe_seen(&ring, completion);
  }
  return EXIT_SUCCESS;
}
