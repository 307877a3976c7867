#include "preload/guards/fatal_error.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cerrno>
#include <cstdint>
#include <optional>
#include <tuple>

namespace ldfs::preload {
namespace {

using FileId = std::tuple<uint32_t, uint32_t, uint64_t>;

// These describe descriptor 2 at the program's start.
constinit bool was_closed = false;
constinit std::optional<FileId> initial_file;

// Returns nothing unless descriptor 2 is a regular file. Sends no request to a mount.
std::optional<FileId> identify_error_file() {
  struct statx status;
  // Another library's wrapper may not be initialized yet.
  if (syscall(SYS_statx, STDERR_FILENO, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
              STATX_TYPE | STATX_INO, &status) != 0 ||
      !S_ISREG(status.stx_mode)) {
    return std::nullopt;
  }
  return FileId{status.stx_dev_major, status.stx_dev_minor, status.stx_ino};
}

[[gnu::constructor]] void record_standard_error() {
  const int saved_errno = errno;
  was_closed = syscall(SYS_fcntl, STDERR_FILENO, F_GETFD) < 0;
  initial_file = identify_error_file();
  errno = saved_errno;
}

}  // namespace

bool may_standard_error_be_data_file() {
  const std::optional<FileId> file = identify_error_file();
  return file && file != initial_file &&
         (was_closed || (fcntl(STDERR_FILENO, F_GETFL) & O_ACCMODE) == O_RDWR ||
          fcntl(STDERR_FILENO, F_GETFD) == FD_CLOEXEC);
}

}  // namespace ldfs::preload
