#pragma once

#include <unistd.h>

#include <array>
#include <climits>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>

namespace ldfs::preload {

// Prints a message and ends the process. Exit handlers do not run, because they write to files.
[[noreturn, gnu::format(printf, 1, 2)]] inline void exit_with_error(const char* format, ...) {
  std::array<char, size_t{2} * PATH_MAX> message;
  va_list arguments;
  va_start(arguments, format);
  std::vsnprintf(message.data(), message.size(), format, arguments);
  va_end(arguments);
  dprintf(STDERR_FILENO, "ldfs: %s\n", message.data());
  _exit(EXIT_FAILURE);
}

}  // namespace ldfs::preload
