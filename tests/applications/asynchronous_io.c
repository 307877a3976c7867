// Opens PATH with O_DIRECT, prints "open", waits for a line on standard input, and then submits one
// 4,096-byte request at offset 1 MiB through io_submit. Prints the byte count or negative errno.
//   read        a read
//   write       a write
//   bad-buffer  a write from unreadable memory, which fails inside the kernel
#include <err.h>
#include <fcntl.h>
#include <libaio.h>
#include <sys/mman.h>

#include "checkpoint.h"

enum { READ, WRITE, BAD_BUFFER };
static const char* const MODE_NAMES[] = {"read", "write", "bad-buffer", NULL};
enum { REQUEST_BYTES = 4096, REQUEST_OFFSET = 1 << 20 };

int main(int argc, char** argv) {
  int mode = parse_mode(argc, argv, MODE_NAMES);
  int descriptor = open(argv[2], O_RDWR | O_DIRECT);
  if (descriptor < 0) err(EXIT_IO_ERROR, "open path=%s", argv[2]);
  puts("open");
  fflush(stdout);
  getchar();

  int protection = mode == BAD_BUFFER ? PROT_NONE : PROT_READ | PROT_WRITE;
  void* buffer = mmap(NULL, REQUEST_BYTES, protection, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  struct iocb request;
  struct iocb* requests[] = {&request};
  (mode == READ ? io_prep_pread : io_prep_pwrite)(&request, descriptor, buffer, REQUEST_BYTES,
                                                  REQUEST_OFFSET);
  io_context_t context = NULL;
  struct io_event event;
  if (io_setup(1, &context) != 0 || io_submit(context, 1, requests) != 1 ||
      io_getevents(context, 1, 1, &event, NULL) != 1)
    errx(EXIT_IO_ERROR, "io_setup, io_submit or io_getevents failed");
  printf("%ld\n", (long)event.res);
  return EXIT_SUCCESS;
}
