#pragma once

#include <unistd.h>

#include <array>
#include <climits>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>

namespace ldfs::preload {

// If standard error is closed, the next open() gets its descriptor. A log to which the program has
// redirected it is usually write-only, unlike the files of HDF5 and netCDF, and lacks FD_CLOEXEC,
// unlike those of Python. The MPI-IO backends call this too.
[[gnu::visibility("default")]] bool may_standard_error_be_data_file();

// Prints a message and ends the process. Exit handlers do not run, because they write to files.
[[noreturn, gnu::format(printf, 1, 2)]] inline void exit_with_error(const char* format, ...) {
  std::array<char, size_t{2} * PATH_MAX> message;
  va_list arguments;
  va_start(arguments, format);
  std::vsnprintf(message.data(), message.size(), format, arguments);
  va_end(arguments);
  if (!may_standard_error_be_data_file()) dprintf(STDERR_FILENO, "ldfs: %s\n", message.data());
  _exit(EXIT_FAILURE);
}

}  // namespace ldfs::preload
