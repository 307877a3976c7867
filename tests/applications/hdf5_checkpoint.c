// Checkpoint and restart of a 2-D dataset, decomposed by columns, through parallel HDF5. Modes:
//   independent  contiguous layout, independent transfer (the HDF5 default)
//   collective   contiguous layout, collective transfer
//   chunked      chunks shared by all ranks, independent transfer
#include <hdf5.h>

#include "checkpoint_mpi.h"

enum { INDEPENDENT, COLLECTIVE, CHUNKED };
static const char* const MODE_NAMES[] = {"independent", "collective", "chunked", NULL};

#define CHECK(call) check_result(call, #call)

static hid_t check_result(hid_t result, const char* call) {
  if (result < 0) abort_job(call, "see the HDF5 error stack");
  return result;
}

static hid_t select_columns(const Job* job, int rank) {
  hsize_t shape[] = {RECORDS_PER_RANK, (hsize_t)job->rank_count * job->record_bytes};
  hsize_t start[] = {0, (hsize_t)rank * job->record_bytes};
  hsize_t count[] = {RECORDS_PER_RANK, job->record_bytes};
  hid_t space = CHECK(H5Screate_simple(2, shape, NULL));
  CHECK(H5Sselect_hyperslab(space, H5S_SELECT_SET, start, NULL, count, NULL));
  return space;
}

static void write_checkpoint(const Job* job, int mode, hid_t file_access, hid_t memory_space) {
  hid_t file = CHECK(H5Fcreate(job->path, H5F_ACC_TRUNC, H5P_DEFAULT, file_access));
  hid_t creation = H5Pcreate(H5P_DATASET_CREATE);
  hsize_t chunk_shape[] = {4, (hsize_t)job->rank_count * job->record_bytes};
  if (mode == CHUNKED) CHECK(H5Pset_chunk(creation, 2, chunk_shape));
  hid_t transfer = H5Pcreate(H5P_DATASET_XFER);
  if (mode == COLLECTIVE) CHECK(H5Pset_dxpl_mpio(transfer, H5FD_MPIO_COLLECTIVE));
  hid_t file_space = select_columns(job, job->rank);
  hid_t dataset = CHECK(
      H5Dcreate2(file, "state", H5T_NATIVE_UCHAR, file_space, H5P_DEFAULT, creation, H5P_DEFAULT));
  CHECK(H5Dwrite(dataset, H5T_NATIVE_UCHAR, memory_space, file_space, transfer, job->records));
  CHECK(H5Dclose(dataset));
  CHECK(H5Fflush(file, H5F_SCOPE_GLOBAL));
  CHECK(H5Fclose(file));
  H5Sclose(file_space);
  H5Pclose(transfer);
  H5Pclose(creation);
}

static void read_checkpoint(const Job* job, hid_t file_access, hid_t memory_space) {
  hid_t file = CHECK(H5Fopen(job->path, H5F_ACC_RDONLY, file_access));
  hid_t dataset = CHECK(H5Dopen2(file, "state", H5P_DEFAULT));
  hid_t file_space = select_columns(job, job->next_rank);
  CHECK(H5Dread(dataset, H5T_NATIVE_UCHAR, memory_space, file_space, H5P_DEFAULT, job->restored));
  CHECK(H5Dclose(dataset));
  CHECK(H5Fclose(file));
  H5Sclose(file_space);
}

int main(int argc, char** argv) {
  int mode = parse_mode(argc, argv, MODE_NAMES);
  Job job = start_job(argc, argv);
  hid_t file_access = H5Pcreate(H5P_FILE_ACCESS);
  CHECK(H5Pset_fapl_mpio(file_access, MPI_COMM_WORLD, MPI_INFO_NULL));
  hsize_t local_shape[] = {RECORDS_PER_RANK, job.record_bytes};
  hid_t memory_space = CHECK(H5Screate_simple(2, local_shape, NULL));
  write_checkpoint(&job, mode, file_access, memory_space);
  MPI_Barrier(MPI_COMM_WORLD);
  read_checkpoint(&job, file_access, memory_space);
  H5Sclose(memory_space);
  H5Pclose(file_access);
  return finish_job(&job);
}
