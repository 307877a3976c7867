// Calls that use no file on a mount, and that a loaded library of ldfs must not change.
#include <dlfcn.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void* use_local_file(void* argument) {
  FILE* const stream = fopen("/dev/null", "r+");
  char byte = 0;
  if (pwrite(fileno(stream), &byte, 1, 0) < 0 || pread(fileno(stream), &byte, 1, 0) < 0) perror("");
  fclose(stream);
  return argument;
}

int main(void) {
  dlopen("/nonexistent.so", RTLD_NOW);
  use_local_file(NULL);
  if (!dlerror()) return 2;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, PTHREAD_STACK_MIN);
  pthread_t thread;
  if (pthread_create(&thread, &attributes, use_local_file, NULL) != 0) return 3;
  return pthread_join(thread, NULL);
}
