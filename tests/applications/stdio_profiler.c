// A library for LD_PRELOAD that counts successful calls of fclose, as an I/O profiler does.
#include <dlfcn.h>
#include <stdio.h>

long closed_stream_count;

int fclose(FILE* stream) {
  int (*next_function)(FILE*) = dlsym(RTLD_NEXT, "fclose");
  const int result = next_function(stream);
  closed_stream_count += result == 0;
  return result;
}
