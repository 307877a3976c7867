// The open files of a process. Each has a handle of the MPI library, for an empty file in memory,
// which provides the conversion to Fortran, the hints and the error handler.
#pragma once

#include "mpiio/file.h"

namespace ldfs::mpiio {

// `mpi_library` is a handle of dlopen().
void initialize_file_table(void* mpi_library);

// Returns null for a file of another file system.
File* find_file(MPI_File handle);

// MPI_File_open and MPI_File_close, for all file systems.
int open_file(MPI_Comm communicator, const char* name, int access_mode, MPI_Info info,
              MPI_File* handle);
int close_file(MPI_File* handle);

}  // namespace ldfs::mpiio
