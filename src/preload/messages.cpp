// This file makes raw system calls, because the wrappers print messages themselves, and because
// another library's wrapper may not be initialized yet.
#include "preload/messages.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdarg>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <optional>
#include <string_view>
#include <tuple>

namespace ldfs::preload {
namespace {

constexpr size_t kMaxLineLength = 2048;

using FileId = std::tuple<uint32_t, uint32_t, uint64_t>;

// These describe descriptor 2 at the program's start.
constinit bool was_closed = false;
constinit std::optional<FileId> initial_file;

long get_descriptor_flags(int command) { return syscall(SYS_fcntl, STDERR_FILENO, command); }

// Returns nothing unless descriptor 2 is a regular file. Sends no request to a mount.
std::optional<FileId> identify_error_file() {
  struct statx status;
  if (syscall(SYS_statx, STDERR_FILENO, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
              STATX_TYPE | STATX_INO, &status) != 0 ||
      !S_ISREG(status.stx_mode)) {
    return std::nullopt;
  }
  return FileId{status.stx_dev_major, status.stx_dev_minor, status.stx_ino};
}

[[gnu::constructor]] void record_standard_error() {
  const int saved_errno = errno;
  was_closed = get_descriptor_flags(F_GETFD) < 0;
  initial_file = identify_error_file();
  errno = saved_errno;
}

// A log is write-only. Either the program was started with it, or it has O_APPEND and replaces an
// open standard error.
bool is_log_file(FileId file) {
  const long flags = get_descriptor_flags(F_GETFL);
  return (flags & O_ACCMODE) == O_WRONLY &&
         (file == initial_file ||
          ((flags & O_APPEND) != 0 && !was_closed && get_descriptor_flags(F_GETFD) == 0));
}

bool write_to_standard_error(std::string_view line) {
  const std::optional<FileId> file = identify_error_file();
  if (!file) return syscall(SYS_write, STDERR_FILENO, line.data(), line.size()) > 0;
  const iovec vector{const_cast<char*>(line.data()), line.size()};
  return is_log_file(*file) &&
         syscall(SYS_pwritev2, STDERR_FILENO, &vector, 1L, -1L, -1L, RWF_APPEND) > 0;
}

// syslog() would allocate memory, and use the program's own settings.
void write_to_syslog(std::string_view line) {
  const sockaddr_un address{AF_UNIX, "/dev/log"};
  const long connection = syscall(SYS_socket, AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  syscall(SYS_sendto, connection, line.data(), line.size(), MSG_DONTWAIT, &address,
          sizeof(address));
  syscall(SYS_close, connection);
}

[[gnu::format(printf, 1, 0)]] void print_line(const char* format, va_list arguments) {
  const int saved_errno = errno;
  constexpr std::string_view kPriority = "<11>";  // LOG_USER | LOG_ERR.
  std::array<char, kMaxLineLength> buffer;
  size_t length = std::snprintf(buffer.data(), buffer.size(), "%sldfs: ", kPriority.begin());
  length += std::max(0, std::vsnprintf(&buffer[length], buffer.size() - length, format, arguments));
  length = std::min(length, buffer.size() - 1);
  buffer[length] = '\n';
  const std::string_view line(buffer.data(), length + 1);
  if (!write_to_standard_error({line.begin() + kPriority.size(), line.end()}))
    write_to_syslog(line);
  errno = saved_errno;
}

}  // namespace

void print_message(const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  print_line(format, arguments);
  va_end(arguments);
}

void exit_with_error(const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  print_line(format, arguments);
  va_end(arguments);
  _exit(EXIT_FAILURE);
}

}  // namespace ldfs::preload
