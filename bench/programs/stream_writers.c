// Usage: stream_writers PROCESS_COUNT CALL_SIZE SIZE PATH
// Each process fills its own part of the file with write() calls, from an unaligned offset. Prints
// the byte count and the seconds, after it has compared the file's bytes.
#include <err.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { HEADER_SIZE = 4 };

static double get_seconds(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static void fill_data(char* data, long size) {
  for (long index = 0; index < size; index++) data[index] = (char)(index % 251 + 1);
}

// Closes `write_end`, and waits for the end of the pipe of `read_end`.
static void wait_for_pipe(int write_end, int read_end) {
  char byte = 0;
  if (close(write_end) != 0 || read(read_end, &byte, 1) != 0) err(1, "read of a pipe");
}

static void write_part(const char* path, off_t offset, const char* data, long call_size,
                       long call_count) {
  const int file = open(path, O_WRONLY | O_CREAT, 0644);
  if (file < 0 || lseek(file, offset, SEEK_SET) < 0) err(1, "open %s", path);
  for (long index = 0; index < call_count; index++) {
    if (write(file, data, call_size) != call_size) err(1, "write");
  }
  if (close(file) != 0) err(1, "close");
}

int main(int argc, char** argv) {
  if (argc != 5) errx(1, "expected PROCESS_COUNT CALL_SIZE SIZE PATH");
  const long process_count = atol(argv[1]);
  const long call_size = atol(argv[2]);
  const long call_count = atol(argv[3]) / process_count / call_size;
  char* const data = malloc(2 * call_size);
  if (!data) err(1, "malloc");
  int ready[2], start[2];  // Each pipe signals by its end.
  if (pipe(ready) != 0 || pipe(start) != 0) err(1, "pipe");

  for (long index = 0; index < process_count; index++) {
    if (fork() != 0) continue;
    fill_data(data, call_size);
    close(start[1]);
    wait_for_pipe(ready[1], start[0]);
    write_part(argv[4], HEADER_SIZE + index * call_count * call_size, data, call_size, call_count);
    return 0;
  }
  fill_data(data, call_size);
  wait_for_pipe(ready[1], ready[0]);
  const double start_time = get_seconds();
  close(start[1]);
  for (long index = 0; index < process_count; index++) {
    int status = 0;
    if (wait(&status) < 0 || status != 0) errx(1, "a writer has failed");
  }
  const double seconds = get_seconds() - start_time;

  const int file = open(argv[4], O_RDONLY);
  for (long index = 0; index < process_count * call_count; index++) {
    if (pread(file, data + call_size, call_size, HEADER_SIZE + index * call_size) != call_size ||
        memcmp(data, data + call_size, call_size) != 0) {
      errx(1, "the bytes of call %ld differ", index);
    }
  }
  printf("%ld %f\n", process_count * call_count * call_size, seconds);
  return 0;
}
