#include "preload/fortran_guard.h"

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

constexpr int kMaxLookupAttemptCount = 100;

bool is_fortran_call(int descriptor, const void* caller) {
  // With a static libgfortran, this excludes most files of the program's C code.
  const bool can_be_gfortran_unit =
      descriptor <= STDERR_FILENO || fcntl(descriptor, F_GETFD) == FD_CLOEXEC;
  return (can_be_gfortran_unit && has_constant(caller, kGfortranMarker)) ||
         has_constant(caller, kFlangMarker);
}

}  // namespace

bool is_fortran_code(const void* address) {
  return has_constant(address, kGfortranMarker) || has_constant(address, kFlangMarker);
}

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

bool check_fortran_lookup(const char* function, const char* path, const void* caller,
                          int attempt_count) {
  const int error_number = errno;
  if (is_mount_failure(path, error_number)) {
    caller = skip_interposers(function, caller);
    // gfortran reports a descriptor limit correctly. flang deletes the file even then.
    const bool is_descriptor_limit =
        std::strcmp(function, "open") == 0 && (error_number == EMFILE || error_number == ENFILE);
    if (is_descriptor_limit ? has_constant(caller, kFlangMarker) : is_fortran_code(caller)) {
      if ((error_number == EINTR || error_number == ESTALE) &&
          attempt_count < kMaxLookupAttemptCount)
        return true;
      exit_with_error(
          "Fortran %s of %s failed: %s. Ending the program, because its runtime could hide the "
          "error, delete the file or report that it does not exist.",
          function, path, std::strerror(error_number));
    }
  }
  errno = error_number;
  return false;
}

}  // namespace ldfs::preload
