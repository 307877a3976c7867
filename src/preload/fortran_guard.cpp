#include "preload/fortran_guard.h"

#include <execinfo.h>
#include <fcntl.h>

#include <cerrno>
#include <cstring>

#include "preload/fatal_error.h"
#include "preload/loaded_objects.h"
#include "preload/mount_lookup.h"

namespace ldfs::preload {
namespace {

// Every copy of libgfortran has this name of a variable, also a static one in a stripped program.
constexpr std::string_view kRuntimeMarker = "GFORTRAN_UNBUFFERED_PRECONNECTED";

// With a static libgfortran, this excludes most files of the program's C code.
bool can_be_fortran_unit(int descriptor) {
  return descriptor <= STDERR_FILENO || fcntl(descriptor, F_GETFD) == FD_CLOEXEC;
}

// A library that precedes this one, such as an I/O profiler, calls write() for the real caller.
const void* skip_interposers(const void* caller) {
  if (!defines_symbol(caller, "write")) return caller;
  std::array<void*, 16> frames{};
  backtrace(frames.data(), frames.size());
  for (const void* frame : frames) {
    if (!defines_symbol(frame, "write")) return frame;
  }
  return caller;
}

}  // namespace

void exit_if_fortran_write(int descriptor, const void* caller) {
  const int error_number = errno;
  // libgfortran repeats the call after EINTR.
  if (error_number != EINTR && error_number != EAGAIN && can_be_fortran_unit(descriptor) &&
      is_mount_descriptor(descriptor) && has_constant(skip_interposers(caller), kRuntimeMarker)) {
    std::array<char, 32> link_path{};
    std::snprintf(link_path.data(), link_path.size(), "/proc/self/fd/%d", descriptor);
    PathBuffer path{};
    const bool has_path = readlink(link_path.data(), path.data(), path.size() - 1) > 0;
    exit_with_error(
        "Fortran write to %s failed: %s. Ending the program, because libgfortran would hide the "
        "error and overwrite other records.",
        has_path ? path.data() : link_path.data(), std::strerror(error_number));
  }
  errno = error_number;
}

}  // namespace ldfs::preload
