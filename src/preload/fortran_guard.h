#pragma once

namespace ldfs::preload {

// Whether the object that holds `address` contains a Fortran runtime. Allocates no memory.
bool is_fortran_code(const void* address);

// To be called when the libc `function` has failed for the code at `caller`. Ends the process if
// that is a Fortran runtime and `descriptor` is on a mount. Leaves errno alone.
//
// gfortran and flang report success after a failed write of their buffer, and gfortran later writes
// it at another record's offset. gfortran reports a failed formatted read as the end of the file,
// and after an unformatted one takes its old buffer for the bytes at the new offset. Both ignore a
// failed fstat() in OPEN, and gfortran then finds no record in a direct-access file.
void exit_if_fortran_call(const char* function, int descriptor, const void* caller);

// The same for a failed call on `path`; see lookup_interposers.cpp. Returns
// whether to repeat it: a signal or a concurrent rename can fail a lookup on a healthy cluster.
bool check_fortran_lookup(const char* function, const char* path, const void* caller,
                          int attempt_count);

}  // namespace ldfs::preload
