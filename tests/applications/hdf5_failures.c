// Usage: hdf5_failures read|write PATH
// A collective transfer of the dataset "x" fails, because rank 0's descriptor is replaced
// meanwhile. If the job survives that, with HDF5's view still set, it ends with SURVIVAL_STATUS.
#include <hdf5.h>

#include "mpiio_cases.h"

enum { LENGTH = 10, SURVIVAL_STATUS = 4 };

// HDF5's own exit handler would write through the view.
static void report_exit_handler(void) { fputs("an exit handler has run\n", stderr); }

static void fail_transfer(bool is_write) {
  static int values[LENGTH];
  const hid_t access_list = H5Pcreate(H5P_FILE_ACCESS), transfer = H5Pcreate(H5P_DATASET_XFER);
  H5Pset_fapl_mpio(access_list, MPI_COMM_WORLD, MPI_INFO_NULL);
  H5Pset_dxpl_mpio(transfer, H5FD_MPIO_COLLECTIVE);
  const hid_t file = H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, access_list);
  const hid_t space = H5Screate_simple(1, (hsize_t[]){LENGTH * rank_count}, NULL);
  const hid_t memory = H5Screate_simple(1, (hsize_t[]){LENGTH}, NULL);
  const hid_t dataset =
      H5Dcreate2(file, "x", H5T_NATIVE_INT, space, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
  H5Sselect_hyperslab(space, H5S_SELECT_SET, (hsize_t[]){LENGTH * rank}, NULL, (hsize_t[]){LENGTH},
                      NULL);
  EXPECT(H5Dwrite(dataset, H5T_NATIVE_INT, memory, space, transfer, values) == 0);
  atexit(report_exit_handler);
  const int descriptor = find_descriptor(path);
  EXPECT(rank > 0 || dup2(open("/dev/full", O_WRONLY), descriptor) == descriptor);
  is_write ? H5Dwrite(dataset, H5T_NATIVE_INT, memory, space, transfer, values)
           : H5Dread(dataset, H5T_NATIVE_INT, memory, space, transfer, values);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Abort(MPI_COMM_WORLD, SURVIVAL_STATUS);
}

static void fail_read(void) { fail_transfer(false); }
static void fail_write(void) { fail_transfer(true); }

int main(int argc, char** argv) {
  const Case cases[] = {
      {"read", fail_read, MPI_THREAD_SINGLE}, {"write", fail_write, MPI_THREAD_SINGLE}, {0}};
  return run_case(cases, argc, argv);
}
