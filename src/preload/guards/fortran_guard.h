#pragma once

#include <optional>

namespace ldfs::preload {

// To be called after each successful open() with `flags`. Is async-signal-safe.
void record_opened_descriptor(int descriptor, int flags);

// Whether the code at `caller` can be a Fortran runtime that uses `descriptor`.
bool is_fortran_call(int descriptor, const void* caller);

// As exit_if_error_is_hidden(), for lseek(). Returns whether to repeat the call, which flang does
// not do after EINTR.
bool check_fortran_seek(const char* function, int descriptor, const void* caller);

// Whether a failed call on a path by the code at `caller` can be one that a Fortran runtime would
// mishandle. `open_flags` is set for open(). Allocates no memory.
bool is_fortran_lookup(const void* caller, std::optional<int> open_flags, int error_number);

// Ends the process after such a call has failed on a mount, unless the call should be repeated: a
// signal or a concurrent rename can fail a lookup on a healthy cluster.
void exit_unless_repeatable(const char* library, const char* function, const char* path,
                            int error_number, int attempt_count);

}  // namespace ldfs::preload
