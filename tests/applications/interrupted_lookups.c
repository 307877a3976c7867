// A library for the end of LD_PRELOAD. Two of three calls of access() fail, as after a signal or
// beside another node's rename.
#include <errno.h>
#include <fcntl.h>
#include <unistd.h>

int access(const char* path, int mode) {
  static unsigned call_count;
  if (++call_count % 3 == 0) return faccessat(AT_FDCWD, path, mode, 0);
  errno = call_count % 3 == 1 ? EINTR : ESTALE;
  return -1;
}
