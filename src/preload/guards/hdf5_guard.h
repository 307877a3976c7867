#pragma once

namespace ldfs::preload {

// Whether the return address `caller` is in a driver with which HDF5 accesses a file without MPI.
// That is any call of a shared HDF5. In the program, only the drivers' callbacks are recognized.
bool is_serial_hdf5_driver(const void* caller);

// Whether HDF5 at `caller` could hide `error_number`, which is no path error, of a call on a path.
bool is_hdf5_lookup(const void* caller, int error_number);

// As exit_if_error_is_hidden(), for fstat() and fseek(), which HDF5 does not repeat after EINTR.
// Returns whether to repeat the call.
bool check_hdf5_query(const char* function, int descriptor, const void* caller);

// As check_hdf5_query(), for flock(). It also waits for a locked source of a virtual dataset, and
// ends the program once `attempt_count` reaches its limit.
bool check_hdf5_lock(int descriptor, const void* caller, int attempt_count);

}  // namespace ldfs::preload
