// Usage: ldfs run -- write_in_handler PATH libc|raw RECORD_LENGTH
// Writes a block of 'x'. Between its announcement and its system call, a signal handler writes a
// record of 'x' to the same descriptor, with write() or with a raw system call.
#include <err.h>
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { BLOCK_LENGTH = 3000000, ANNOUNCE_WRITE = 0xd770 };

static char block[BLOCK_LENGTH];
static int descriptor;
static int is_raw;
static long record_length;
static long size_after_record = -1;
static int has_raised_signal;

// The preload library calls this definition.
int ioctl(int target, unsigned long command, void* argument) {
  const int result = (int)syscall(SYS_ioctl, target, command, argument);
  if ((command & 0xffff) == ANNOUNCE_WRITE && !has_raised_signal) {
    has_raised_signal = 1;
    raise(SIGUSR1);
  }
  return result;
}

static void write_record(int signal_number) {
  (void)signal_number;
  const long count = is_raw ? syscall(SYS_write, descriptor, block, record_length)
                            : write(descriptor, block, record_length);
  char byte = 0;
  size_after_record = count - 1 + pread(descriptor, &byte, 1, count - 1);
}

int main(int argc, char** argv) {
  if (argc != 4) errx(2, "expected 3 arguments");
  descriptor = open(argv[1], O_RDWR | O_CREAT | O_TRUNC, 0644);
  is_raw = strcmp(argv[2], "raw") == 0;
  record_length = atol(argv[3]);
  memset(block, 'x', BLOCK_LENGTH);
  signal(SIGUSR1, write_record);
  if (write(descriptor, block, BLOCK_LENGTH) != BLOCK_LENGTH) err(1, "write");
  if (lseek(descriptor, 0, SEEK_CUR) != BLOCK_LENGTH + record_length) errx(1, "wrong offset");
  if (close(descriptor) != 0) err(1, "close");
  return size_after_record == record_length ? 0 : 3;
}
