// A library to link before the MPI library, which prints a line for each MPI_File_close. A macro
// selects how it reaches the next definition: by default through the PMPI name, with LIKE_DARSHAN
// as Darshan does, and with OPAQUE through a private pointer.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>

#if defined(LIKE_DARSHAN)
int (*__real_PMPI_File_close)(MPI_File*);
#define NEXT_FUNCTION __real_PMPI_File_close
int PMPI_File_close(MPI_File* file) __attribute__((alias("MPI_File_close")));
#elif defined(OPAQUE)
static int (*NEXT_FUNCTION)(MPI_File*);
#endif

int MPI_File_close(MPI_File* file) {
  fputs("profiled MPI_File_close\n", stderr);
#if defined(LIKE_DARSHAN) || defined(OPAQUE)
  if (!NEXT_FUNCTION) NEXT_FUNCTION = dlsym(RTLD_NEXT, "PMPI_File_close");
  return NEXT_FUNCTION(file);
#else
  return PMPI_File_close(file);
#endif
}
