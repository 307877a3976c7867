#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <cerrno>
#include <string>

#include "common/file_descriptor.h"

namespace ldfs {

// Names the file of `descriptor`, for calls that take no descriptor or refuse O_PATH.
inline std::string make_descriptor_path(int descriptor) {
  return "/proc/self/fd/" + std::to_string(descriptor);
}

// As fchmodat() with AT_SYMLINK_NOFOLLOW, a flag that glibc refuses before version 2.32.
inline int change_mode_without_following(int directory, const char* name, mode_t mode) {
  const FileDescriptor file(openat(directory, name, O_PATH | O_NOFOLLOW | O_CLOEXEC));
  struct stat status{};
  if (!file.is_open() || fstat(file.get(), &status) != 0) return -1;
  if (!S_ISLNK(status.st_mode)) return chmod(make_descriptor_path(file.get()).c_str(), mode);
  errno = EOPNOTSUPP;
  return -1;
}

}  // namespace ldfs
