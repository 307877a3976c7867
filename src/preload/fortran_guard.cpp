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

// Every copy of a runtime has its marker, also a static one in a stripped program.
constexpr std::string_view kGfortranMarker = "GFORTRAN_UNBUFFERED_PRECONNECTED";
constexpr std::string_view kFlangMarker = "fatal Fortran runtime error";

// A library that precedes this one, such as an I/O profiler, calls `function` for the real caller.
const void* skip_interposers(const char* function, const void* caller) {
  if (!defines_symbol(caller, function)) return caller;
  std::array<void*, 16> frames{};
  backtrace(frames.data(), frames.size());
  for (const void* frame : frames) {
    if (!defines_symbol(frame, function)) return frame;
  }
  return caller;
}

bool is_fortran_call(int descriptor, const void* caller) {
  // With a static libgfortran, this excludes most files of the program's C code.
  const bool can_be_gfortran_unit =
      descriptor <= STDERR_FILENO || fcntl(descriptor, F_GETFD) == FD_CLOEXEC;
  return (can_be_gfortran_unit && has_constant(caller, kGfortranMarker)) ||
         has_constant(caller, kFlangMarker);
}

}  // namespace

void exit_if_fortran_call(const char* function, int descriptor, const void* caller) {
  const int error_number = errno;
  // The runtimes repeat the call after EINTR.
  if (error_number != EINTR && error_number != EAGAIN && is_mount_descriptor(descriptor) &&
      is_fortran_call(descriptor, skip_interposers(function, caller))) {
    exit_with_error(
        "Fortran %s of %s failed: %s. Ending the program, because its runtime could hide the "
        "error, and then return or write the bytes of other records.",
        function, read_descriptor_path(descriptor).data(), std::strerror(error_number));
  }
  errno = error_number;
}

}  // namespace ldfs::preload
