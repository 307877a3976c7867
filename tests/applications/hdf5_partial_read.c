// Usage: hdf5_partial_read PATH
// Writes the first half of a dataset, and then reads all of it, past the end of the file, into an
// array with ghost cells.
#include <hdf5.h>
#include <stdio.h>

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

  const int wrong_count =
      count_wrong_cells(dataset, H5FD_MPIO_COLLECTIVE, H5FD_MPIO_COLLECTIVE_IO) +
      count_wrong_cells(dataset, H5FD_MPIO_COLLECTIVE, H5FD_MPIO_INDIVIDUAL_IO) +
      count_wrong_cells(dataset, H5FD_MPIO_INDEPENDENT, H5FD_MPIO_COLLECTIVE_IO);
  if (wrong_count > 0) fprintf(stderr, "%d cells are wrong\n", wrong_count);
  H5Dclose(dataset);
  H5Fclose(file);
  MPI_Finalize();
  return wrong_count > 0;
}
