// Usage: failed_open stack|allocation FIFO
// Checks that an open() that fails with ENXIO fits a minimal stack, or allocates no memory, as a
// signal handler requires.
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <malloc.h>
#include <pthread.h>
#include <string.h>

static void* open_fifo(void* path) {
  return open(path, O_WRONLY | O_NONBLOCK) < 0 && errno == ENXIO ? NULL : path;
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) return 2;
  if (strcmp(arguments[1], "allocation") == 0) {
    // The first allocation creates the heap.
    return mallinfo2().arena != 0 || open_fifo(arguments[2]) || mallinfo2().arena != 0;
  }
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, PTHREAD_STACK_MIN);
  pthread_t thread;
  void* result = NULL;
  return pthread_create(&thread, &attributes, open_fifo, arguments[2]) != 0 ||
         pthread_join(thread, &result) != 0 || result;
}
