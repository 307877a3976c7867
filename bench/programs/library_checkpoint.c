// Usage: library_checkpoint mpi_io|pnetcdf|hdf5 independent|collective SIZE PATH
// Writes about SIZE bytes of interleaved 47,008-byte records with one call for each rank, reads
// them back and compares them. Prints the byte count, and the seconds from open to close of both
// passes.
#include <hdf5.h>
#include <mpi.h>
#include <pnetcdf.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { RECORD_SIZE = 47008 };

// The file is an array of `record_count` rows, and each rank has RECORD_SIZE of its columns.
static int rank, rank_count, record_count, is_collective;

#define CHECK(call) check_result((call) == 0, #call)
#define CHECK_ID(call) check_id(call, #call)

static void check_result(int is_ok, const char* call) {
  if (is_ok) return;
  fprintf(stderr, "rank %d: %s failed\n", rank, call);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

static hid_t check_id(hid_t id, const char* call) {
  check_result(id >= 0, call);
  return id;
}

static void transfer_with_mpi_io(const char* path, void* data, int is_write) {
  MPI_File file;
  MPI_Datatype records;
  const int size = record_count * RECORD_SIZE;
  MPI_Type_vector(record_count, RECORD_SIZE, rank_count * RECORD_SIZE, MPI_BYTE, &records);
  MPI_Type_commit(&records);
  const int mode = is_write ? MPI_MODE_CREATE | MPI_MODE_WRONLY : MPI_MODE_RDONLY;
  CHECK(MPI_File_open(MPI_COMM_WORLD, path, mode, MPI_INFO_NULL, &file));
  CHECK(MPI_File_set_view(file, (MPI_Offset)rank * RECORD_SIZE, MPI_BYTE, records, "native",
                          MPI_INFO_NULL));
  if (is_write) {
    CHECK((is_collective ? MPI_File_write_all : MPI_File_write)(file, data, size, MPI_BYTE,
                                                                MPI_STATUS_IGNORE));
  } else {
    CHECK((is_collective ? MPI_File_read_all : MPI_File_read)(file, data, size, MPI_BYTE,
                                                              MPI_STATUS_IGNORE));
  }
  CHECK(MPI_File_close(&file));
  MPI_Type_free(&records);
}

static void transfer_with_pnetcdf(const char* path, void* data, int is_write) {
  int file, variable = 0, dimensions[2];
  const MPI_Offset start[] = {0, (MPI_Offset)rank * RECORD_SIZE};
  const MPI_Offset count[] = {record_count, RECORD_SIZE};
  if (is_write) {
    CHECK(ncmpi_create(MPI_COMM_WORLD, path, NC_64BIT_DATA, MPI_INFO_NULL, &file));
    CHECK(ncmpi_def_dim(file, "rows", record_count, &dimensions[0]));
    CHECK(ncmpi_def_dim(file, "columns", (MPI_Offset)rank_count * RECORD_SIZE, &dimensions[1]));
    CHECK(ncmpi_def_var(file, "state", NC_UBYTE, 2, dimensions, &variable));
    CHECK(ncmpi_enddef(file));
  } else {
    CHECK(ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, &file));
  }
  if (!is_collective) CHECK(ncmpi_begin_indep_data(file));
  if (is_write) {
    CHECK((is_collective ? ncmpi_put_vara_uchar_all : ncmpi_put_vara_uchar)(file, variable, start,
                                                                            count, data));
  } else {
    CHECK((is_collective ? ncmpi_get_vara_uchar_all : ncmpi_get_vara_uchar)(file, variable, start,
                                                                            count, data));
  }
  CHECK(ncmpi_close(file));
}

static void transfer_with_hdf5(const char* path, void* data, int is_write) {
  const hsize_t shape[] = {record_count, (hsize_t)rank_count * RECORD_SIZE};
  const hsize_t start[] = {0, (hsize_t)rank * RECORD_SIZE};
  const hsize_t count[] = {record_count, RECORD_SIZE};
  const hid_t access = CHECK_ID(H5Pcreate(H5P_FILE_ACCESS));
  CHECK(H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL));
  const hid_t transfer = CHECK_ID(H5Pcreate(H5P_DATASET_XFER));
  CHECK(H5Pset_dxpl_mpio(transfer, is_collective ? H5FD_MPIO_COLLECTIVE : H5FD_MPIO_INDEPENDENT));
  const hid_t file_space = CHECK_ID(H5Screate_simple(2, shape, NULL));
  const hid_t memory_space = CHECK_ID(H5Screate_simple(2, count, NULL));
  const hid_t file = CHECK_ID(is_write ? H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, access)
                                       : H5Fopen(path, H5F_ACC_RDONLY, access));
  const hid_t dataset = CHECK_ID(is_write ? H5Dcreate2(file, "state", H5T_NATIVE_UCHAR, file_space,
                                                       H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT)
                                          : H5Dopen2(file, "state", H5P_DEFAULT));
  CHECK(H5Sselect_hyperslab(file_space, H5S_SELECT_SET, start, NULL, count, NULL));
  CHECK(is_write ? H5Dwrite(dataset, H5T_NATIVE_UCHAR, memory_space, file_space, transfer, data)
                 : H5Dread(dataset, H5T_NATIVE_UCHAR, memory_space, file_space, transfer, data));
  CHECK(H5Dclose(dataset) || H5Fclose(file));
  CHECK(H5Sclose(file_space) || H5Sclose(memory_space) || H5Pclose(transfer) || H5Pclose(access));
}

static double measure_pass(const char* library, const char* path, void* data, int is_write) {
  MPI_Barrier(MPI_COMM_WORLD);
  const double start_time = MPI_Wtime();
  if (strcmp(library, "mpi_io") == 0) {
    transfer_with_mpi_io(path, data, is_write);
  } else if (strcmp(library, "pnetcdf") == 0) {
    transfer_with_pnetcdf(path, data, is_write);
  } else {
    CHECK(strcmp(library, "hdf5"));
    transfer_with_hdf5(path, data, is_write);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Wtime() - start_time;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  check_result(argc == 5, "parsing the four arguments");
  is_collective = strcmp(argv[2], "collective") == 0;
  record_count = (int)(atol(argv[3]) / rank_count / RECORD_SIZE);
  const size_t size = (size_t)record_count * RECORD_SIZE;
  uint64_t* const expected = malloc(size);
  uint64_t* const restored = malloc(size);
  check_result(expected && restored, "malloc");
  for (size_t index = 0; index < size / sizeof(uint64_t); index++) {
    expected[index] = (index * rank_count + rank + 1) * 0x9E3779B97F4A7C15u;
    restored[index] = ~expected[index];
  }
  const double write_seconds = measure_pass(argv[1], argv[4], expected, 1);
  const double read_seconds = measure_pass(argv[1], argv[4], restored, 0);
  CHECK(memcmp(expected, restored, size));
  if (rank == 0) printf("%zu %f %f\n", size * rank_count, write_seconds, read_seconds);
  free(expected);
  free(restored);
  MPI_Finalize();
  return 0;
}
