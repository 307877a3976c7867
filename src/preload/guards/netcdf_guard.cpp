#include "preload/guards/netcdf_guard.h"

#include <cerrno>
#include <cstring>

#include "preload/guards/loaded_objects.h"
#include "preload/messages.h"
#include "preload/mount_lookup.h"

namespace ldfs::preload {

bool is_netcdf_code(const void* address) {
  return contains_library(address, GuardedLibrary::kNetcdf);
}

void exit_if_netcdf_call(const char* function, int descriptor, const void* caller) {
  const int error_number = errno;
  // The library repeats only reads after EINTR. A RegionBuffer uses neither function.
  const bool can_be_hidden = std::strcmp(function, "write") == 0 ||
                             (std::strcmp(function, "read") == 0 && error_number != EINTR);
  if (can_be_hidden && error_number != EAGAIN && is_mount_descriptor(descriptor) &&
      is_netcdf_code(skip_interposers(function, caller))) {
    exit_with_error("%s of %s failed: %s. Ending the program, because netCDF could hide the error.",
                    function, read_descriptor_path(descriptor).data(), std::strerror(error_number));
  }
  errno = error_number;
}

}  // namespace ldfs::preload
