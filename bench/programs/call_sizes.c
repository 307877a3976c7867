// Usage: mpiexec -n RANKS ldfs run -- call_sizes METHOD PATH
// Writes 2,000 interleaved records of 4 KiB for each rank with one of the methods below. Verifies
// every byte, and prints the seconds from the open to the close.
#include <hdf5.h>
#include <mpi.h>
#include <pnetcdf.h>
#include <stdbool.h>
#include <stdio.h>
#include <string.h>

enum { RECORD_COUNT = 2000, RECORD_SIZE = 4096 };

static char records[RECORD_COUNT][RECORD_SIZE], restored[RECORD_COUNT][RECORD_SIZE];
static int rank, rank_count;

static void check_result(long long result) {
  if (result < 0) MPI_Abort(MPI_COMM_WORLD, 2);
}

// The view selects this rank's records of the array that starts at `data_offset`.
static MPI_File open_with_view(const char* path, int mode, MPI_Offset data_offset) {
  MPI_File file;
  MPI_Datatype view;
  MPI_File_open(MPI_COMM_WORLD, path, mode, MPI_INFO_NULL, &file);
  MPI_Type_vector(RECORD_COUNT, RECORD_SIZE, rank_count * RECORD_SIZE, MPI_BYTE, &view);
  MPI_Type_commit(&view);
  MPI_File_set_view(file, data_offset + (MPI_Offset)rank * RECORD_SIZE, MPI_BYTE, view, "native",
                    MPI_INFO_NULL);
  MPI_Type_free(&view);
  return file;
}

// Each write function returns the offset of the array in the file.
static MPI_Offset write_mpi_io(const char* path, bool is_batched) {
  MPI_File file = open_with_view(path, MPI_MODE_CREATE | MPI_MODE_WRONLY, 0);
  if (is_batched) {
    MPI_File_write_all(file, records, sizeof(records), MPI_BYTE, MPI_STATUS_IGNORE);
  } else {
    for (int index = 0; index < RECORD_COUNT; index++) {
      MPI_File_write(file, records[index], RECORD_SIZE, MPI_BYTE, MPI_STATUS_IGNORE);
    }
  }
  MPI_File_close(&file);
  return 0;
}

static MPI_Offset write_pnetcdf(const char* path, bool is_batched) {
  int file, dimensions[3], variable;
  check_result(ncmpi_create(MPI_COMM_WORLD, path, NC_64BIT_DATA, MPI_INFO_NULL, &file));
  check_result(ncmpi_def_dim(file, "record", RECORD_COUNT, &dimensions[0]));
  check_result(ncmpi_def_dim(file, "rank", rank_count, &dimensions[1]));
  check_result(ncmpi_def_dim(file, "byte", RECORD_SIZE, &dimensions[2]));
  check_result(ncmpi_def_var(file, "state", NC_CHAR, 3, dimensions, &variable));
  check_result(ncmpi_enddef(file));
  for (int index = 0; index < RECORD_COUNT; index++) {
    const MPI_Offset start[] = {index, rank, 0}, count[] = {1, 1, RECORD_SIZE};
    check_result(is_batched
                     ? ncmpi_iput_vara_text(file, variable, start, count, records[index], NULL)
                     : ncmpi_put_vara_text_all(file, variable, start, count, records[index]));
  }
  check_result(ncmpi_wait_all(file, NC_REQ_ALL, NULL, NULL));
  MPI_Offset data_offset;
  check_result(ncmpi_inq_varoffset(file, variable, &data_offset));
  check_result(ncmpi_close(file));
  return data_offset;
}

// Both variants make one H5Dwrite. An independent one makes an MPI-IO call for each record.
static MPI_Offset write_hdf5(const char* path, bool is_batched) {
  const hid_t file_access = H5Pcreate(H5P_FILE_ACCESS), transfer = H5Pcreate(H5P_DATASET_XFER);
  check_result(H5Pset_fapl_mpio(file_access, MPI_COMM_WORLD, MPI_INFO_NULL));
  check_result(
      H5Pset_dxpl_mpio(transfer, is_batched ? H5FD_MPIO_COLLECTIVE : H5FD_MPIO_INDEPENDENT));
  const hsize_t dimensions[] = {RECORD_COUNT, rank_count, RECORD_SIZE};
  const hsize_t start[] = {0, rank, 0}, count[] = {RECORD_COUNT, 1, RECORD_SIZE};
  const hid_t file = H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, file_access);
  const hid_t file_space = H5Screate_simple(3, dimensions, NULL);
  const hid_t dataset =
      H5Dcreate2(file, "state", H5T_NATIVE_CHAR, file_space, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
  check_result(H5Sselect_hyperslab(file_space, H5S_SELECT_SET, start, NULL, count, NULL));
  check_result(H5Dwrite(dataset, H5T_NATIVE_CHAR, H5Screate_simple(3, count, NULL), file_space,
                        transfer, records));
  const MPI_Offset data_offset = H5Dget_offset(dataset);
  check_result(H5Dclose(dataset));
  check_result(H5Fclose(file));
  return data_offset;
}

static const struct Method {
  const char* name;
  MPI_Offset (*write_file)(const char* path, bool is_batched);
  bool is_batched;
} methods[] = {
    {"mpi_io_records", write_mpi_io, false}, {"mpi_io_view", write_mpi_io, true},
    {"pnetcdf_put", write_pnetcdf, false},   {"pnetcdf_iput", write_pnetcdf, true},
    {"hdf5_independent", write_hdf5, false}, {"hdf5_collective", write_hdf5, true},
};

static const struct Method* find_method(const char* name) {
  for (size_t index = 0; index < sizeof(methods) / sizeof(*methods); index++) {
    if (strcmp(methods[index].name, name) == 0) return &methods[index];
  }
  return NULL;
}

int main(int argc, char** argv) {
  const struct Method* method = argc == 3 ? find_method(argv[1]) : NULL;
  if (!method) return 64;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  unsigned state = rank;
  for (size_t index = 0; index < sizeof(records); index++) {
    state = state * 1664525 + 1013904223;
    records[index / RECORD_SIZE][index % RECORD_SIZE] = (char)(state >> 24);
  }

  MPI_Barrier(MPI_COMM_WORLD);
  const double start_time = MPI_Wtime();
  const MPI_Offset data_offset = method->write_file(argv[2], method->is_batched);
  MPI_Barrier(MPI_COMM_WORLD);
  const double seconds = MPI_Wtime() - start_time;

  MPI_File file = open_with_view(argv[2], MPI_MODE_RDONLY | MPI_MODE_DELETE_ON_CLOSE, data_offset);
  MPI_File_read_all(file, restored, sizeof(restored), MPI_BYTE, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  if (memcmp(records, restored, sizeof(records)) != 0) MPI_Abort(MPI_COMM_WORLD, 1);
  if (rank == 0) printf("%f\n", seconds);
  return MPI_Finalize();
}
