// After a read that reaches the end of the file, HDF5 zeroes the bytes from the buffer's address
// plus the count on, whatever the memory type. With a type that has gaps or a displacement, that
// destroys data that was read, and memory outside the selection. ROMIO hides this fault, since it
// reports the whole length for such reads.
#pragma once

#include "mpiio/pattern.h"

namespace ldfs::mpiio {

// Whether HDF5's MPI-IO driver, shared or linked statically, is on the calling thread's stack.
bool is_called_by_hdf5();

// Whether a program or library that contains PnetCDF is on the calling thread's stack.
bool is_called_by_pnetcdf();

// Zeroes the bytes of `memory` from `position` on.
void fill_with_zeros(const Pattern& memory, int64_t position);

}  // namespace ldfs::mpiio
