// Messages of the preload library and its MPI-IO backends. The functions allocate no memory.
#pragma once

#pragma GCC visibility push(default)  // For the MPI-IO backends.
namespace ldfs::preload {

// Prints a line to standard error, or to syslog if descriptor 2 can be a data file: if standard
// error is closed, the next open() gets that number. Leaves errno alone.
[[gnu::format(printf, 1, 2)]] void print_message(const char* format, ...);

// Prints a message and ends the process. Exit handlers do not run, because they write to files.
[[noreturn, gnu::format(printf, 1, 2)]] void exit_with_error(const char* format, ...);

}  // namespace ldfs::preload
#pragma GCC visibility pop
