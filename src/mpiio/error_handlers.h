// An error handler may change the error code, and MPICH and Open MPI then return the new one. But
// MPI_File_call_errhandler discards it, so each handler is registered inside a wrapper.
#pragma once

#include <mpi.h>

namespace ldfs::mpiio {

// MPI_File_create_errhandler.
int create_error_handler(MPI_File_errhandler_function* function, MPI_Errhandler* handler);

// Calls the error handler of `handle`, and returns the error code as the handler has left it.
int call_error_handler(MPI_File handle, int error_code);

}  // namespace ldfs::mpiio
