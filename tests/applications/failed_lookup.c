// A library for the end of LD_PRELOAD. The first access() or lstat() of $FAILING_PATH times out.
#include <errno.h>
#include <fcntl.h>
#include <stdbool.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static bool inject_timeout(const char* path) {
  static bool has_failed;
  if (has_failed || strcmp(path, getenv("FAILING_PATH")) != 0) return false;
  errno = ETIMEDOUT;
  return has_failed = true;
}

int access(const char* path, int mode) {
  return inject_timeout(path) ? -1 : faccessat(AT_FDCWD, path, mode, 0);
}

int lstat(const char* path, struct stat* status) {
  return inject_timeout(path) ? -1 : fstatat(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW);
}
