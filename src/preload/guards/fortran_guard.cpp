#include "preload/guards/fortran_guard.h"

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <cstring>

#include "preload/guards/hidden_errors.h"
#include "preload/guards/loaded_objects.h"
#include "preload/messages.h"
#include "preload/mount_lookup.h"
#include "preload/path_errors.h"

namespace ldfs::preload {
namespace {

constexpr int kMaxLookupAttemptCount = 100;

// If open() returns a standard descriptor, gfortran replaces it with a dup() without FD_CLOEXEC.
constinit std::atomic<bool> has_opened_standard_descriptor = false;

// For scratch files, which gfortran does not create with open().
bool has_closed_standard_descriptor() {
  return std::ranges::any_of(std::array{STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO},
                             [](int descriptor) { return fcntl(descriptor, F_GETFD) < 0; });
}

}  // namespace

bool is_fortran_call(int descriptor, const void* caller) {
  // With a static libgfortran, this excludes most files of the program's C code.
  const bool can_be_gfortran_unit =
      descriptor <= STDERR_FILENO || fcntl(descriptor, F_GETFD) == FD_CLOEXEC ||
      is_in_shared_library(caller) || has_opened_standard_descriptor ||
      has_closed_standard_descriptor();
  return (can_be_gfortran_unit && contains_library(caller, GuardedLibrary::kGfortran)) ||
         contains_library(caller, GuardedLibrary::kFlang);
}

void record_opened_descriptor(int descriptor, int flags) {
  if (descriptor <= STDERR_FILENO && (flags & O_CLOEXEC) != 0)
    has_opened_standard_descriptor = true;
}

bool check_fortran_seek(const char* function, int descriptor, const void* caller) {
  const int error_number = errno;
  const bool is_guarded = is_fortran_call(descriptor, skip_interposers(function, caller)) &&
                          is_mount_descriptor(descriptor);
  errno = error_number;
  if (is_guarded) exit_if_error_is_hidden(function, descriptor, caller);
  return is_guarded && error_number == EINTR;
}

bool is_fortran_lookup(const void* caller, std::optional<int> open_flags, int error_number) {
  // gfortran always passes O_CLOEXEC.
  const bool affects_gfortran =
      !open_flags || ((*open_flags & O_CLOEXEC) != 0 && !is_descriptor_limit(error_number));
  return (affects_gfortran && contains_library(caller, GuardedLibrary::kGfortran)) ||
         contains_library(caller, GuardedLibrary::kFlang);
}

void exit_unless_repeatable(const char* library, const char* function, const char* path,
                            int error_number, int attempt_count) {
  if ((error_number == EINTR || error_number == ESTALE) && attempt_count < kMaxLookupAttemptCount)
    return;
  exit_with_error(
      "%s %s of %s failed: %s. Ending the program, because the library could hide the "
      "error, delete the file or report that it does not exist.",
      library, function, path, std::strerror(error_number));
}

}  // namespace ldfs::preload
