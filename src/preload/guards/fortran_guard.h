#pragma once

#include <optional>

namespace ldfs::preload {

// To be called after each successful open() with `flags`. Is async-signal-safe.
void record_opened_descriptor(int descriptor, int flags);

// To be called when the libc `function` has failed for the code at `caller`. Ends the process if
// that is a Fortran runtime and `descriptor` is on a mount. Leaves errno alone.
//
// gfortran and flang report success after a failed write of their buffer, and gfortran later writes
// it at another record's offset. gfortran reports a failed formatted read as the end of the file,
// and after an unformatted one takes its old buffer for the bytes at the new offset. Both ignore a
// failed fstat() in OPEN, and gfortran then finds no record in a direct-access file.
void exit_if_fortran_call(const char* function, int descriptor, const void* caller);

// The same for a failed lseek(). Returns whether to repeat it, which flang does not do after EINTR.
bool check_fortran_seek(const char* function, int descriptor, const void* caller);

// Whether a failed call on a path by the code at `caller` can be one that a Fortran runtime would
// mishandle. `open_flags` is set for open(). Allocates no memory.
bool is_fortran_lookup(const void* caller, std::optional<int> open_flags, int error_number);

// Ends the process after such a call has failed on a mount, unless the call should be repeated: a
// signal or a concurrent rename can fail a lookup on a healthy cluster.
void exit_unless_repeatable(const char* library, const char* function, const char* path,
                            int error_number, int attempt_count);

}  // namespace ldfs::preload
