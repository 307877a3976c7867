// The open files of a process. Each has a handle of the MPI library, for an empty file in memory,
// which provides the conversion to Fortran, the hints and the error handler.
#pragma once

#include "mpiio/file.h"

namespace ldfs::mpiio {

// Returns null for a file of another file system.
File* find_file(MPI_File handle);

// MPI_File_open. Returns preload::kNotOnMount for a file of another file system.
int open_file(MPI_Comm communicator, const char* name, int access_mode, MPI_Info info,
              MPI_File* handle);
// MPI_File_close, for a file on a mount.
int close_file(MPI_File* handle);

}  // namespace ldfs::mpiio
