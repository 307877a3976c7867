// Usage: ring_read plain|vectors|linked PATH OFFSET LENGTH...
// Reads each LENGTH at OFFSET through io_uring, and prints the byte count or the negative errno.
// A linked read starts while the program waits in poll().
#include <err.h>
#include <fcntl.h>
#include <liburing.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { MAX_LENGTH = 4 << 20, VECTOR_COUNT = 200 };

static int read_bytes(struct io_uring* ring, const char* mode, int descriptor, off_t offset,
                      size_t length) {
  static char data[MAX_LENGTH];
  struct __kernel_timespec delay = {.tv_nsec = 20000000};
  if (strcmp(mode, "linked") == 0) {
    struct io_uring_sqe* entry = io_uring_get_sqe(ring);
    io_uring_prep_timeout(entry, &delay, 0, IORING_TIMEOUT_ETIME_SUCCESS);
    entry->flags |= IOSQE_IO_LINK;
  }
  struct iovec vectors[VECTOR_COUNT];
  for (size_t index = 0; index < VECTOR_COUNT; ++index) {
    const size_t begin = length * index / VECTOR_COUNT;
    vectors[index] = (struct iovec){data + begin, length * (index + 1) / VECTOR_COUNT - begin};
  }
  if (strcmp(mode, "vectors") == 0) {
    io_uring_prep_readv(io_uring_get_sqe(ring), descriptor, vectors, VECTOR_COUNT, offset);
  } else {
    io_uring_prep_read(io_uring_get_sqe(ring), descriptor, data, length, offset);
  }
  int result = 0;
  for (int count = io_uring_submit(ring); count > 0; --count) {
    struct io_uring_cqe* completion = NULL;
    while (io_uring_peek_cqe(ring, &completion) != 0)
      poll(&(struct pollfd){.fd = ring->ring_fd, .events = POLLIN}, 1, -1);
    result = completion->res;
    io_uring_cqe_seen(ring, completion);
  }
  return result;
}

int main(int argc, char** argv) {
  if (argc < 5) errx(EXIT_FAILURE, "usage: %s plain|vectors|linked PATH OFFSET LENGTH...", argv[0]);
  const int descriptor = open(argv[2], O_RDONLY);
  struct io_uring ring;
  if (descriptor < 0 || io_uring_queue_init(2, &ring, 0) != 0)
    errx(EXIT_FAILURE, "open or io_uring_queue_init failed");
  for (int index = 4; index < argc; ++index)
    printf("%d\n", read_bytes(&ring, argv[1], descriptor, atoll(argv[3]), atoi(argv[index])));
  return EXIT_SUCCESS;
}
