#include "preload/guards/hdf5_guard.h"

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <thread>

#include "preload/guards/hidden_errors.h"
#include "preload/guards/loaded_objects.h"
#include "preload/messages.h"
#include "preload/mount_lookup.h"
#include "preload/path_errors.h"

namespace ldfs::preload {
namespace {

// Together, these exceed the default lease, for which the lock of a dead mount remains.
constexpr std::chrono::milliseconds kLockRetryInterval(250);
constexpr int kMaxLockAttemptCount = 200;

// These functions take a source of a virtual dataset that they cannot open for an absent one.
bool is_reading_dataset(const void* caller) {
  return is_called_through(caller, "H5Dread") || is_called_through(caller, "H5Dget_space");
}

// Versions with this message, such as 1.14.6, return an error for a source that they cannot lock.
bool hides_locked_file(const void* caller) {
  return is_reading_dataset(caller) && !contains_constant(caller, "can't try opening file");
}

}  // namespace

bool is_serial_hdf5_driver(const void* caller) {
  return contains_library(caller, GuardedLibrary::kHdf5) &&
         (is_in_shared_library(caller) ||
          std::ranges::any_of(std::array{"sec2", "log", "direct", "stdio", "core"},
                              [&](const char* name) { return is_driver_function(caller, name); }));
}

bool is_hdf5_lookup(const void* caller, int error_number) {
  return is_descriptor_limit(error_number) ? is_reading_dataset(caller)
                                           : is_serial_hdf5_driver(caller);
}

bool check_hdf5_query(const char* function, int descriptor, const void* caller) {
  exit_if_error_is_hidden(function, descriptor, caller);
  if (errno != EINTR) return false;
  const bool repeats =
      is_mount_descriptor(descriptor) && is_serial_hdf5_driver(skip_interposers(function, caller));
  errno = EINTR;
  return repeats;
}

bool check_hdf5_lock(int descriptor, const void* caller, int attempt_count) {
  if (errno != EAGAIN) return check_hdf5_query("flock", descriptor, caller);
  const bool repeats = has_anonymous_device(descriptor) &&
                       hides_locked_file(skip_interposers("flock", caller)) &&
                       is_mount_descriptor(descriptor);
  if (repeats && attempt_count >= kMaxLockAttemptCount) {
    exit_with_error(
        "%s is still locked. Ending the program, because HDF5 would return fill values for it.",
        read_descriptor_path(descriptor).data());
  }
  if (repeats) std::this_thread::sleep_for(kLockRetryInterval);
  errno = EAGAIN;
  return repeats;
}

}  // namespace ldfs::preload
