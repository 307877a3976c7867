#include "preload/guards/mpi_io_guard.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <string_view>

#include "common/file_descriptor.h"
#include "preload/guards/loaded_objects.h"
#include "preload/messages.h"
#include "preload/mount_lookup.h"
#include "preload/mpi_environment.h"

namespace ldfs::preload {

struct Protection {
  GuardedLibrary library;
  const char* variable;
  bool (*is_safe_value)(std::string_view);
  const char* hazard;
  const char* remedy;
};

namespace {

constexpr auto kProtections = std::to_array<Protection>({
    {GuardedLibrary::kRomio, kRomioVariable, has_fallback_hints,
     "ROMIO could overwrite the gaps of a collective write",
     "Link a shared MPI library without RTLD_DEEPBIND, or let `ldfs run` set ROMIO_HINTS"},
    {GuardedLibrary::kOpenMpiIo, kSharedPointerVariable, excludes_unsafe_shared_pointer,
     "Open MPI's shared file pointers could corrupt the file", "Set OMPI_MCA_sharedfp=^individual"},
    {GuardedLibrary::kPnetcdfDriver, kPnetcdfVariable, selects_mpi_io_driver,
     "PnetCDF's own driver could corrupt the file", "End PNETCDF_HINTS with \";nc_driver=mpiio\""},
});

constinit std::atomic<bool> has_shared_mpi = false;
constinit std::atomic<bool> has_deep_binding = false;

std::string_view get_variable(const char* name) {
  const char* const value = std::getenv(name);
  return value ? value : "";
}

bool is_unprotected(const Protection& protection, const void* caller) {
  // This saves every MPI program the search of its executable.
  if (protection.library == GuardedLibrary::kRomio && has_shared_mpi &&
      !is_in_shared_library(caller)) {
    return false;
  }
  return !protection.is_safe_value(get_variable(protection.variable));
}

}  // namespace

const Protection* find_missing_protection(const char* function, int flags, const void* caller) {
  const auto lacks_variable = [&](const Protection& entry) {
    return is_unprotected(entry, caller);
  };
  if ((flags & O_ACCMODE) == O_RDONLY || std::ranges::none_of(kProtections, lacks_variable) ||
      get_variable(kOptOutVariable) == "1") {
    return nullptr;
  }
  const int saved_errno = errno;
  caller = skip_interposers(function, caller);
  const auto* const found = std::ranges::find_if(kProtections, [&](const Protection& entry) {
    return is_unprotected(entry, caller) && contains_library(caller, entry.library);
  });
  errno = saved_errno;
  return found == kProtections.end() ? nullptr : found;
}

int finish_unprotected_open(const Protection& protection, int descriptor, int flags) {
  FileDescriptor file(descriptor);
  if (!is_mount_descriptor(descriptor)) {
    // O_TRUNC ignores the files for which this gives EINVAL.
    const bool has_failed =
        (flags & O_TRUNC) != 0 && ftruncate(descriptor, 0) != 0 && errno != EINVAL;
    return has_failed ? -1 : file.release();
  }
  print_message(
      "refused an open for writing of %s, because with %s=\"%s\" %s. %s, or set %s=1 to accept "
      "that risk.",
      read_descriptor_path(descriptor).data(), protection.variable,
      get_variable(protection.variable).begin(), protection.hazard, protection.remedy,
      kOptOutVariable);
  file = {};
  errno = EPERM;
  return -1;
}

void remove_fallback_hints() {
  has_shared_mpi = true;
  if (!has_deep_binding && has_fallback_hints(get_variable(kRomioVariable)))
    unsetenv(kRomioVariable);
}

void record_deep_binding() { has_deep_binding = true; }

}  // namespace ldfs::preload
