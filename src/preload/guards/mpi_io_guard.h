// The guard of MPI-IO implementations that bypass the preload library; see mpi_environment.h.
#pragma once

namespace ldfs::preload {

struct Protection;

// Returns null unless the code at `caller`, which passes `flags` to the libc open `function`, is
// such an implementation, and must not change a file on a mount. Leaves errno alone.
const Protection* find_missing_protection(const char* function, int flags, const void* caller);

// Returns whether such a call with O_CREAT would create `path` on a mount. It then prints the
// remedy, and sets errno to EPERM.
bool refuse_unprotected_creation(const Protection& protection, const char* path);

// Returns whether the code at `caller` is such an implementation, and its call of `function` would
// remove or truncate `path` on a mount. It then prints the remedy, and sets errno to EPERM.
// Runtimes do both before or after an open, whose refusal must not cost the file's old contents.
bool refuse_unprotected_change(const char* function, const void* caller, const char* path,
                               bool follows_last_link);

// Takes the `descriptor` of such a call, which must have been opened without O_TRUNC. On a mount,
// closes it, prints the remedy and fails with EPERM. Otherwise applies O_TRUNC of `flags`.
int finish_unprotected_open(const Protection& protection, int descriptor, int flags);

// To be called once MPI-IO calls arrive from a shared MPI library. Removes the hints of `ldfs run`
// for ROMIO, which would slow down other file systems, unless other calls can bypass this library.
void remove_fallback_hints();

// To be called before each dlopen(), with its `flags`.
void record_library_load(int flags);

}  // namespace ldfs::preload
