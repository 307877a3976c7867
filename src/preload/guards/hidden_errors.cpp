#include "preload/guards/hidden_errors.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstring>
#include <string_view>

#include "preload/guards/fortran_guard.h"
#include "preload/guards/hdf5_guard.h"
#include "preload/guards/loaded_objects.h"
#include "preload/messages.h"
#include "preload/mount_lookup.h"

namespace ldfs::preload {
namespace {

struct Guard {
  bool (*is_guarded_function)(std::string_view name);
  std::array<int, 2> handled_errors;  // Besides EAGAIN. After EINTR, the library repeats the call.
  bool (*is_guarded_caller)(int descriptor, const void* caller);
  const char* message_prefix;
  const char* hazard;
};

bool is_netcdf_caller(int /*descriptor*/, const void* caller) {
  return contains_library(caller, GuardedLibrary::kNetcdf);
}

constexpr auto kGuards = std::to_array<Guard>({
    // gfortran and flang report success after a failed write of their buffer, and gfortran later
    // writes it at another record's offset. gfortran reports a failed formatted read as the end of
    // the file, and after an unformatted one takes its old buffer for the bytes at the new offset.
    // Both ignore a failed fstat() in OPEN, and gfortran then finds no record in a direct-access
    // file.
    {[](std::string_view name) { return name != "flock" && !name.starts_with("fseeko"); },
     {EINTR},
     is_fortran_call,
     "Fortran ",
     "its runtime could hide the error, and then return or write the bytes of other records"},
    // A RegionBuffer uses neither read() nor write(). With NC_SHARE, netCDF ignores every failed
    // write. Its own buffer ignores the last one, and after a failed read takes an old block for
    // the new one.
    {[](std::string_view name) { return name == "write"; },
     {},
     is_netcdf_caller,
     "",
     "netCDF could hide the error"},
    {[](std::string_view name) { return name == "read"; },
     {EINTR},
     is_netcdf_caller,
     "",
     "netCDF could hide the error"},
    // After a failed read, HDF5 takes its old buffer for the bytes at the new offset. After a
    // failed write of a filtered chunk, the next flush succeeds without storing it. netCDF ignores
    // some of HDF5's errors, and h5py takes some for absent objects. If a source of a virtual
    // dataset cannot be opened, HDF5 returns fill values. EBADF means a write to a read-only file.
    {[](std::string_view name) { return !name.starts_with("lseek"); },
     {EINTR, EBADF},
     [](int /*descriptor*/, const void* caller) { return is_serial_hdf5_driver(caller); },
     "",
     "HDF5 could hide the error"},
});

}  // namespace

void exit_if_error_is_hidden(const char* function, int descriptor, const void* caller) {
  const int error_number = errno;
  const auto covers_failure = [&](const Guard& guard) {
    return error_number != EAGAIN && std::ranges::count(guard.handled_errors, error_number) == 0 &&
           guard.is_guarded_function(function);
  };
  if (std::ranges::any_of(kGuards, covers_failure) && is_mount_descriptor(descriptor)) {
    caller = skip_interposers(function, caller);
    for (const Guard& guard : kGuards) {
      if (!covers_failure(guard) || !guard.is_guarded_caller(descriptor, caller)) continue;
      exit_with_error("%s%s of %s failed: %s. Ending the program, because %s.",
                      guard.message_prefix, function, read_descriptor_path(descriptor).data(),
                      std::strerror(error_number), guard.hazard);
    }
  }
  errno = error_number;
}

}  // namespace ldfs::preload
