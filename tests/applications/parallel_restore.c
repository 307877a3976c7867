// Usage: parallel_restore MODE PATH OUTPUT_PATH
// Opens PATH, prints a line and waits for one. Then each rank reads its part of 8 MiB, and writes
// it to OUTPUT_PATH. A netCDF or HDF5 file has them in its variable "state".
#include <fcntl.h>
#include <hdf5.h>
#include <mpi.h>
#include <unistd.h>
#ifdef HAS_PNETCDF
#include <pnetcdf.h>
#endif

#include "checkpoint.h"
#include "wait_for_line.h"

enum { INDEPENDENT, COLLECTIVE, NONBLOCKING, HDF5, HDF5_COLLECTIVE, PNETCDF };
static const char* const MODE_NAMES[] = {"independent",     "collective", "nonblocking", "hdf5",
                                         "hdf5-collective", "pnetcdf",    NULL};
enum { FILE_BYTES = 8 << 20 };

static char bytes[FILE_BYTES];
static int rank;

// These return 0 on success.
static int read_with_mpiio(int mode, const char* path, MPI_Offset offset, int length) {
  MPI_File file;
  if (MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_RDONLY, MPI_INFO_NULL, &file)) return 1;
  wait_for_line();
  if (mode != NONBLOCKING) {
    return (mode == COLLECTIVE ? MPI_File_read_at_all : MPI_File_read_at)(
        file, offset, bytes, length, MPI_BYTE, MPI_STATUS_IGNORE);
  }
  MPI_Request request;
  return MPI_File_iread_at(file, offset, bytes, length, MPI_BYTE, &request) ||
         MPI_Wait(&request, MPI_STATUS_IGNORE);
}

static int read_with_hdf5(int mode, const char* path, hsize_t offset, hsize_t length) {
  hid_t file_access = H5Pcreate(H5P_FILE_ACCESS);
  H5Pset_fapl_mpio(file_access, MPI_COMM_WORLD, MPI_INFO_NULL);
  hid_t transfer = H5Pcreate(H5P_DATASET_XFER);
  if (mode == HDF5_COLLECTIVE) H5Pset_dxpl_mpio(transfer, H5FD_MPIO_COLLECTIVE);
  hid_t dataset = H5Dopen2(H5Fopen(path, H5F_ACC_RDONLY, file_access), "state", H5P_DEFAULT);
  hid_t file_space = H5Dget_space(dataset);
  if (H5Sselect_hyperslab(file_space, H5S_SELECT_SET, &offset, NULL, &length, NULL) < 0) return 1;
  wait_for_line();
  return H5Dread(dataset, H5T_NATIVE_SCHAR, H5Screate_simple(1, &length, NULL), file_space,
                 transfer, bytes) < 0;
}

static int read_part(int mode, const char* path, MPI_Offset offset, MPI_Offset length) {
#ifdef HAS_PNETCDF
  if (mode == PNETCDF) {
    int dataset;
    if (ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, &dataset)) return 1;
    wait_for_line();
    return ncmpi_get_vara_schar_all(dataset, 0, &offset, &length, (signed char*)bytes);
  }
#endif
  return mode < HDF5 ? read_with_mpiio(mode, path, offset, length)
                     : read_with_hdf5(mode, path, offset, length);
}

int main(int argc, char** argv) {
  int mode = parse_mode(argc, argv, MODE_NAMES);
  int rank_count;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  long length = FILE_BYTES / rank_count;
  if (read_part(mode, argv[2], rank * length, length) != 0 ||
      pwrite(open(argv[3], O_WRONLY | O_CREAT, 0644), bytes, length, rank * length) != length)
    MPI_Abort(MPI_COMM_WORLD, EXIT_IO_ERROR);
  return MPI_Finalize();
}
