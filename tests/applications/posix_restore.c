// Usage: posix_restore MODE PATH OUTPUT_PATH
// Opens PATH, prints a line and waits for one. Then reads 8 MiB through the interface MODE, and
// writes what it got to OUTPUT_PATH. As many libraries do, most modes make one call and take a
// short count for the end of the file. The modes io_submit and io_uring continue after it.
#include <aio.h>
#include <err.h>
#include <fcntl.h>
#include <libaio.h>
#include <liburing.h>
#include <sys/uio.h>
#include <unistd.h>

#include "checkpoint.h"

enum {
  READ,
  READ_FORTIFIED,
  READV,
  PREAD,
  PREADV,
  PREADV2,
  STDIO,
  AIO,
  IO_SUBMIT,
  IO_SUBMIT_ONCE,
  IO_SUBMIT_BATCH,
  IO_URING
};
static const char* const MODE_NAMES[] = {
    "read", "read-fortified", "readv",          "pread",           "preadv",   "preadv2", "stdio",
    "aio",  "io_submit",      "io_submit-once", "io_submit-batch", "io_uring", NULL};
enum { FILE_BYTES = 8 << 20, VECTOR_COUNT = 1024 };

static char bytes[FILE_BYTES];
static volatile size_t unknown_length = FILE_BYTES;  // Makes the compiler call __read_chk().

static long read_with_aio(int descriptor) {
  struct aiocb request = {.aio_fildes = descriptor, .aio_buf = bytes, .aio_nbytes = FILE_BYTES};
  const struct aiocb* requests[] = {&request};
  if (aio_read(&request) != 0 || aio_suspend(requests, 1, NULL) != 0) return -1;
  return aio_error(&request) == 0 ? aio_return(&request) : -1;
}

static long read_with_io_submit(int descriptor, long offset) {
  struct iocb request;
  struct iocb* requests[] = {&request};
  io_prep_pread(&request, descriptor, bytes + offset, FILE_BYTES - offset, offset);
  io_context_t context = NULL;
  struct io_event event;
  if (io_setup(1, &context) != 0 || io_submit(context, 1, requests) != 1) return -1;
  return io_getevents(context, 1, 1, &event, NULL) == 1 ? (long)event.res : -1;
}

// A long read, a read of /dev/null and a vectored read, in one call. The second must be unaffected.
static long read_with_io_submit_batch(int descriptor, const struct iovec* vectors) {
  enum { FIRST_BYTES = 1 << 20, FIRST_VECTORS = FIRST_BYTES / (FILE_BYTES / VECTOR_COUNT) };
  struct iocb blocks[3];
  struct iocb* requests[] = {&blocks[0], &blocks[1], &blocks[2]};
  io_prep_pread(&blocks[0], descriptor, bytes, FIRST_BYTES, 0);
  io_prep_pread(&blocks[1], open("/dev/null", O_RDONLY), bytes, 1, 0);
  io_prep_preadv(&blocks[2], descriptor, vectors + FIRST_VECTORS, VECTOR_COUNT - FIRST_VECTORS,
                 FIRST_BYTES);
  io_context_t context = NULL;
  struct io_event events[3];
  if (io_setup(3, &context) != 0 || io_submit(context, 3, requests) != 3 ||
      io_getevents(context, 3, 3, events, NULL) != 3 || events[0].res != FIRST_BYTES ||
      events[1].res != 0)
    return 0;
  return (long)events[2].res < 0 ? -1 : FIRST_BYTES + (long)events[2].res;
}

static long read_with_io_uring(int descriptor, long offset) {
  struct io_uring ring;
  struct io_uring_cqe* completion = NULL;
  if (io_uring_queue_init(1, &ring, 0) != 0) return -1;
  io_uring_prep_read(io_uring_get_sqe(&ring), descriptor, bytes + offset, FILE_BYTES - offset,
                     offset);
  return io_uring_submit(&ring) == 1 && io_uring_wait_cqe(&ring, &completion) == 0 ? completion->res
                                                                                   : -1;
}

static long read_until_end(int descriptor, long (*read_part)(int, long)) {
  long offset = 0;
  for (long count = 1; count > 0 && offset < FILE_BYTES; offset += count) {
    count = read_part(descriptor, offset);
    if (count < 0) return -1;
  }
  return offset;
}

static long read_file(int mode, FILE* file) {
  int descriptor = fileno(file);
  struct iovec vectors[VECTOR_COUNT];
  for (size_t i = 0, size = FILE_BYTES / VECTOR_COUNT; i < VECTOR_COUNT; i++)
    vectors[i] = (struct iovec){bytes + i * size, size};
  switch (mode) {
    case READ:
      return read(descriptor, bytes, FILE_BYTES);
    case READ_FORTIFIED:
      return read(descriptor, bytes, unknown_length);
    case READV:
      return readv(descriptor, vectors, VECTOR_COUNT);
    case PREAD:
      return pread(descriptor, bytes, unknown_length, 0);
    case PREADV:
      return preadv(descriptor, vectors, VECTOR_COUNT, 0);
    case PREADV2:
      return preadv2(descriptor, vectors, VECTOR_COUNT, -1, RWF_HIPRI);
    case STDIO: {
      long count = fread(bytes, 1, FILE_BYTES, file);
      return ferror(file) ? -1 : count;
    }
    case AIO:
      return read_with_aio(descriptor);
    case IO_SUBMIT_BATCH:
      return read_with_io_submit_batch(descriptor, vectors);
    case IO_SUBMIT_ONCE:
      return read_with_io_submit(descriptor, 0);
    default:
      return read_until_end(descriptor,
                            mode == IO_SUBMIT ? read_with_io_submit : read_with_io_uring);
  }
}

int main(int argc, char** argv) {
  int mode = parse_mode(argc, argv, MODE_NAMES);
  FILE* file = fopen(argv[2], "r");
  FILE* output = fopen(argv[3], "w");
  if (!file || !output) err(EXIT_IO_ERROR, "fopen");
  puts("");
  fflush(stdout);
  getchar();
  long count = read_file(mode, file);
  if (count < 0) err(EXIT_IO_ERROR, "mode=%s", argv[1]);
  fwrite(bytes, 1, count, output);
  return fclose(output);
}
