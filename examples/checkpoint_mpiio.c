/* Writes a checkpoint with MPI-IO on a mount, and publishes it.
 *
 *   mpicc checkpoint_mpiio.c -o checkpoint_mpiio
 *   mpiexec -n 4 ldfs run -- ./checkpoint_mpiio /mnt/ldfs/checkpoint
 */
#include <mpi.h>
#include <stdio.h>
#include <string.h>

enum { RECORD_SIZE = 47008, RECORD_COUNT = 64 };

int main(int argc, char** argv) {
  static char record[RECORD_SIZE];
  char temporary_path[4096];
  int rank, rank_count;
  if (argc != 2) {
    fputs("usage: checkpoint_mpiio PATH\n", stderr);
    return 2;
  }
  snprintf(temporary_path, sizeof(temporary_path), "%s.partial", argv[1]);
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);

  MPI_File file;
  MPI_File_open(MPI_COMM_WORLD, temporary_path, MPI_MODE_WRONLY | MPI_MODE_CREATE, MPI_INFO_NULL,
                &file);
  MPI_File_set_size(file, (MPI_Offset)RECORD_COUNT * RECORD_SIZE);
  for (int index = rank; index < RECORD_COUNT; index += rank_count) {
    memset(record, index, RECORD_SIZE);
    MPI_File_write_at(file, (MPI_Offset)index * RECORD_SIZE, record, RECORD_SIZE, MPI_BYTE,
                      MPI_STATUS_IGNORE);
  }
  /* There is nothing to flush, but Open MPI reports a failed write only here. */
  MPI_File_sync(file);
  MPI_File_close(&file);

  /* Until the rename, the previous checkpoint is intact. */
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0 && rename(temporary_path, argv[1]) != 0) {
    perror(argv[1]);
    MPI_Abort(MPI_COMM_WORLD, 1);
  }
  return MPI_Finalize();
}
