// Usage: parallel_steps INTERFACE read|write PATH
// The parallel cases of library_steps.py. Each of two ranks transfers half of the values.
#include <hdf5.h>
#include <mpi.h>
#include <stdbool.h>
#ifdef HAS_PNETCDF
#include <pnetcdf.h>
#endif
#ifdef HAS_PARALLEL_NETCDF
#include <netcdf.h>
#include <netcdf_par.h>
#endif

#include "checkpoint.h"
#include "wait_for_line.h"

enum {
  INDEPENDENT,
  COLLECTIVE,
  NONBLOCKING,
  SHARED,
  ORDERED,
  SPLIT,
  HDF5,
  HDF5_COLLECTIVE,
  PNETCDF,
  PNETCDF_NONBLOCKING,
  NETCDF4,
  NETCDF4_COLLECTIVE
};
static const char* const MODE_NAMES[] = {"independent", "collective",
                                         "nonblocking", "shared",
                                         "ordered",     "split",
                                         "hdf5",        "hdf5-collective",
                                         "pnetcdf",     "pnetcdf-nonblocking",
                                         "netcdf4",     "netcdf4-collective",
                                         NULL};
enum { LENGTH = 1000, WRONG_RESULT_STATUS = 99 };

static char values[LENGTH];
static int rank, mode;
static const char* path;

static void check_result(bool has_succeeded) {
  if (!has_succeeded) MPI_Abort(MPI_COMM_WORLD, EXIT_IO_ERROR);
}

static int run_split_transfer(MPI_File file, bool is_write) {
  return is_write ? MPI_File_write_all_begin(file, values, LENGTH, MPI_BYTE) ||
                        MPI_File_write_all_end(file, values, MPI_STATUS_IGNORE)
                  : MPI_File_read_all_begin(file, values, LENGTH, MPI_BYTE) ||
                        MPI_File_read_all_end(file, values, MPI_STATUS_IGNORE);
}

// These open the file, wait for a line if `waits`, transfer the values and close the file. The
// writers ignore the result of the transfer, which the close must repeat.

static void run_mpiio(bool is_write, bool waits) {
  MPI_File file;
  const int access_mode = is_write ? MPI_MODE_CREATE | MPI_MODE_WRONLY : MPI_MODE_RDONLY;
  check_result(!MPI_File_open(MPI_COMM_WORLD, path, access_mode, MPI_INFO_NULL, &file));
  check_result(!MPI_File_seek(file, rank * LENGTH, MPI_SEEK_SET));
  if (waits) wait_for_line();
#define TRANSFER(prefix, suffix, last_argument)                                               \
  (is_write ? MPI_File_##prefix##write##suffix(file, values, LENGTH, MPI_BYTE, last_argument) \
            : MPI_File_##prefix##read##suffix(file, values, LENGTH, MPI_BYTE, last_argument))
  MPI_Request request;
  MPI_Status status;
  const int result = mode == INDEPENDENT  ? TRANSFER(, , &status)
                     : mode == COLLECTIVE ? TRANSFER(, _all, &status)
                     : mode == SHARED     ? TRANSFER(, _shared, &status)
                     : mode == ORDERED    ? TRANSFER(, _ordered, &status)
                     : mode == SPLIT      ? run_split_transfer(file, is_write)
                                          : TRANSFER(i, , &request) || MPI_Wait(&request, &status);
  check_result(is_write || !result);
  check_result(!MPI_File_close(&file));
}

static void run_hdf5(bool is_write, bool waits) {
  const hid_t access_list = H5Pcreate(H5P_FILE_ACCESS), transfer = H5Pcreate(H5P_DATASET_XFER);
  H5Pset_fapl_mpio(access_list, MPI_COMM_WORLD, MPI_INFO_NULL);
  if (mode == HDF5_COLLECTIVE) H5Pset_dxpl_mpio(transfer, H5FD_MPIO_COLLECTIVE);
  const hid_t file = is_write ? H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, access_list)
                              : H5Fopen(path, H5F_ACC_RDONLY, access_list);
  const hid_t space = H5Screate_simple(1, (hsize_t[]){2 * LENGTH}, NULL);
  const hid_t memory = H5Screate_simple(1, (hsize_t[]){LENGTH}, NULL);
  const hid_t dataset = is_write ? H5Dcreate2(file, "x", H5T_NATIVE_CHAR, space, H5P_DEFAULT,
                                              H5P_DEFAULT, H5P_DEFAULT)
                                 : H5Dopen2(file, "x", H5P_DEFAULT);
  check_result(dataset >= 0);
  H5Sselect_hyperslab(space, H5S_SELECT_SET, (hsize_t[]){rank * LENGTH}, NULL, (hsize_t[]){LENGTH},
                      NULL);
  if (waits) wait_for_line();
  if (is_write) H5Dwrite(dataset, H5T_NATIVE_CHAR, memory, space, transfer, values);
  check_result(is_write || H5Dread(dataset, H5T_NATIVE_CHAR, memory, space, transfer, values) >= 0);
  check_result(H5Dclose(dataset) >= 0 && H5Fclose(file) >= 0);
}

#ifdef HAS_PNETCDF
static void run_pnetcdf(bool is_write, bool waits) {
  int dataset, dimension;
  check_result(is_write
                   ? !ncmpi_create(MPI_COMM_WORLD, path, NC_CLOBBER, MPI_INFO_NULL, &dataset) &&
                         !ncmpi_def_dim(dataset, "x", 2 * LENGTH, &dimension) &&
                         !ncmpi_def_var(dataset, "x", NC_CHAR, 1, &dimension, &(int){0}) &&
                         !ncmpi_enddef(dataset)
                   : !ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, &dataset));
  if (waits) wait_for_line();
  const MPI_Offset offset = rank * LENGTH, length = LENGTH;
  if (mode == PNETCDF_NONBLOCKING) {
    int request, status;
    check_result(is_write ? !ncmpi_iput_vara_text(dataset, 0, &offset, &length, values, &request)
                          : !ncmpi_iget_vara_text(dataset, 0, &offset, &length, values, &request));
    check_result((!ncmpi_wait_all(dataset, 1, &request, &status) && !status) || is_write);
  } else {
    if (is_write) ncmpi_put_vara_text_all(dataset, 0, &offset, &length, values);
    check_result(is_write || !ncmpi_get_vara_text_all(dataset, 0, &offset, &length, values));
  }
  check_result(!ncmpi_close(dataset));
}
#endif

#ifdef HAS_PARALLEL_NETCDF
static void run_netcdf4(bool is_write, bool waits) {
  int dataset, dimension;
  check_result(is_write
                   ? !nc_create_par(path, NC_NETCDF4, MPI_COMM_WORLD, MPI_INFO_NULL, &dataset) &&
                         !nc_def_dim(dataset, "x", 2 * LENGTH, &dimension) &&
                         !nc_def_var(dataset, "values", NC_CHAR, 1, &dimension, &(int){0}) &&
                         !nc_enddef(dataset)
                   : !nc_open_par(path, NC_NOWRITE, MPI_COMM_WORLD, MPI_INFO_NULL, &dataset));
  check_result(!nc_var_par_access(dataset, 0, mode == NETCDF4 ? NC_INDEPENDENT : NC_COLLECTIVE));
  if (waits) wait_for_line();
  const size_t offset = rank * LENGTH, length = LENGTH;
  if (is_write) nc_put_vara_text(dataset, 0, &offset, &length, values);
  check_result(is_write || !nc_get_vara_text(dataset, 0, &offset, &length, values));
  check_result(!nc_close(dataset));
}
#endif

int main(int argc, char** argv) {
  mode = parse_mode(argc, argv, MODE_NAMES);
  path = argv[3];
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  void (*run_steps)(bool, bool) = mode < HDF5 ? run_mpiio : run_hdf5;
#ifdef HAS_PNETCDF
  if (mode >= PNETCDF) run_steps = run_pnetcdf;
#endif
#ifdef HAS_PARALLEL_NETCDF
  if (mode >= NETCDF4) run_steps = run_netcdf4;
#endif
  const bool is_write = strcmp(argv[2], "write") == 0;
  memset(values, 'n', LENGTH);
  run_steps(true, is_write);
  if (!is_write) {
    memset(values, 0, LENGTH);
    run_steps(false, true);
  }
  for (int index = 0; index < LENGTH; index++) {
    if (values[index] != 'n') MPI_Abort(MPI_COMM_WORLD, WRONG_RESULT_STATUS);
  }
  return MPI_Finalize();
}
