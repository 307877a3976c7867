// Usage: hdf5_partial_read PATH
// Writes the first half of a dataset, and then reads all of it, past the end of the file, into an
// array with ghost cells. With $OUTAGE_COMMAND, rank 0 runs that command and then reads alone.
#include <hdf5.h>
#include <stdio.h>
#include <stdlib.h>

enum { SIZE = 16, GHOST = -1 };

static int count_wrong_cells(hid_t dataset, H5FD_mpio_xfer_t mode,
                             H5FD_mpio_collective_opt_t calls) {
  const hid_t transfer_list = H5Pcreate(H5P_DATASET_XFER);
  H5Pset_dxpl_mpio(transfer_list, mode);
  H5Pset_dxpl_mpio_collective_opt(transfer_list, calls);
  int field[SIZE + 2][SIZE + 2];
  for (int row = 0; row < SIZE + 2; row++) {
    for (int column = 0; column < SIZE + 2; column++) field[row][column] = GHOST;
  }
  const hid_t space = H5Screate_simple(2, (hsize_t[]){SIZE + 2, SIZE + 2}, NULL);
  H5Sselect_hyperslab(space, H5S_SELECT_SET, (hsize_t[]){1, 1}, NULL, (hsize_t[]){SIZE, SIZE},
                      NULL);
  int wrong_count = H5Dread(dataset, H5T_NATIVE_INT, space, H5S_ALL, transfer_list, field) < 0;
  for (int row = -1; row <= SIZE; row++) {
    for (int column = -1; column <= SIZE; column++) {
      const int is_ghost = row < 0 || row == SIZE || column < 0 || column == SIZE;
      const int value = row < SIZE / 2 ? row * SIZE + column + 1 : 0;
      wrong_count += field[row + 1][column + 1] != (is_ghost ? GHOST : value);
    }
  }
  return wrong_count;
}

// Whether the program's own read of the file's last byte and the next one transfers one byte.
static int is_own_read_short(const char* path) {
  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
  MPI_Offset size;
  MPI_File_get_size(file, &size);
  MPI_Datatype type;
  MPI_Type_vector(2, 1, 2, MPI_BYTE, &type);
  MPI_Type_commit(&type);
  char bytes[] = "abc";
  MPI_Status status;
  MPI_File_read_at(file, size - 1, bytes, 1, type, &status);
  int count;
  MPI_Get_count(&status, MPI_BYTE, &count);
  MPI_Type_free(&type);
  MPI_File_close(&file);
  return count == 1 && bytes[2] == 'c';
}

// Returns only if the job survives a failed independent read on rank 0.
static void read_during_outage(hid_t dataset, const char* outage_command) {
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0 && system(outage_command) == 0) {
    count_wrong_cells(dataset, H5FD_MPIO_INDEPENDENT, H5FD_MPIO_COLLECTIVE_IO);
  }
  MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argc, char** argv) {
  if (argc != 2) return 64;
  MPI_Init(NULL, NULL);
  const hid_t access_list = H5Pcreate(H5P_FILE_ACCESS);
  H5Pset_fapl_mpio(access_list, MPI_COMM_WORLD, MPI_INFO_NULL);
  const hid_t file = H5Fcreate(argv[1], H5F_ACC_TRUNC, H5P_DEFAULT, access_list);
  const hid_t space = H5Screate_simple(2, (hsize_t[]){SIZE, SIZE}, NULL);
  const hid_t dataset =
      H5Dcreate2(file, "field", H5T_NATIVE_INT, space, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
  int values[SIZE][SIZE];
  for (int index = 0; index < SIZE * SIZE; index++) values[index / SIZE][index % SIZE] = index + 1;
  H5Sselect_hyperslab(space, H5S_SELECT_SET, (hsize_t[]){0, 0}, NULL, (hsize_t[]){SIZE / 2, SIZE},
                      NULL);
  if (H5Dwrite(dataset, H5T_NATIVE_INT, space, space, H5P_DEFAULT, values) < 0) return 2;
  MPI_Barrier(MPI_COMM_WORLD);
  if (getenv("OUTAGE_COMMAND")) {
    read_during_outage(dataset, getenv("OUTAGE_COMMAND"));
    MPI_Abort(MPI_COMM_WORLD, 4);
  }

  const int wrong_count =
      count_wrong_cells(dataset, H5FD_MPIO_COLLECTIVE, H5FD_MPIO_COLLECTIVE_IO) +
      count_wrong_cells(dataset, H5FD_MPIO_COLLECTIVE, H5FD_MPIO_INDIVIDUAL_IO) +
      count_wrong_cells(dataset, H5FD_MPIO_INDEPENDENT, H5FD_MPIO_COLLECTIVE_IO);
  if (wrong_count > 0) fprintf(stderr, "%d cells are wrong\n", wrong_count);
  H5Dclose(dataset);
  H5Fclose(file);
  if (!is_own_read_short(argv[1])) return 3;
  MPI_Finalize();
  return wrong_count > 0;
}
