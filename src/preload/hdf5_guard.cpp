#include "preload/hdf5_guard.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>

#include "preload/fatal_error.h"
#include "preload/loaded_objects.h"
#include "preload/mount_lookup.h"

namespace ldfs::preload {

bool is_serial_hdf5_driver(const void* caller) {
  return contains_library(caller, GuardedLibrary::kHdf5) &&
         (is_in_shared_library(caller) ||
          std::ranges::any_of(std::array{"sec2", "log", "direct", "stdio", "core"},
                              [&](const char* name) { return is_driver_function(caller, name); }));
}

void exit_if_hdf5_call(const char* function, int descriptor, const void* caller) {
  const int error_number = errno;
  // The drivers repeat the call after EINTR. EBADF means a write to a read-only file.
  if (error_number != EINTR && error_number != EBADF && error_number != EAGAIN &&
      is_mount_descriptor(descriptor) &&
      is_serial_hdf5_driver(skip_interposers(function, caller))) {
    exit_with_error("%s of %s failed: %s. Ending the program, because HDF5 could hide the error.",
                    function, read_descriptor_path(descriptor).data(), std::strerror(error_number));
  }
  errno = error_number;
}

}  // namespace ldfs::preload
