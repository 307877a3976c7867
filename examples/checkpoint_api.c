/* Writes a checkpoint through the C API, publishes it, and verifies it.
 *
 *   mpicc checkpoint_api.c -o checkpoint_api $(pkg-config --cflags --libs ldfs)
 *   mpiexec -n 4 ./checkpoint_api /checkpoint
 */
#include <ldfs/ldfs.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>

enum { RECORD_SIZE = 47008, RECORD_COUNT = 64 };

static void require(int condition, const char* message) {
  if (condition) return;
  fprintf(stderr, "%s\n", message);
  MPI_Abort(MPI_COMM_WORLD, 1);
}

static ssize_t check_result(ssize_t result) {
  require(result >= 0, ldfs_get_last_error());
  return result;
}

int main(int argc, char** argv) {
  static char record[RECORD_SIZE], expected[RECORD_SIZE];
  char temporary_path[4096];
  int rank, rank_count;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  require(argc == 2, "usage: checkpoint_api PATH");
  snprintf(temporary_path, sizeof(temporary_path), "%s.partial", argv[1]);

  ldfs_client* client;
  ldfs_file* file;
  check_result(ldfs_connect(NULL, &client));
  /* Only one rank truncates, and it does so before the others write. */
  if (rank == 0) {
    check_result(ldfs_open(client, temporary_path, O_WRONLY | O_CREAT | O_TRUNC, 0644, &file));
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank != 0) check_result(ldfs_open(client, temporary_path, O_WRONLY, 0, &file));
  for (int index = rank; index < RECORD_COUNT; index += rank_count) {
    memset(record, index, RECORD_SIZE);
    check_result(ldfs_pwrite(file, record, RECORD_SIZE, (uint64_t)index * RECORD_SIZE));
  }
  check_result(ldfs_close(file));

  /* Every write is durable by now. Until the rename, the previous checkpoint is intact. */
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) check_result(ldfs_rename(client, temporary_path, argv[1]));
  MPI_Barrier(MPI_COMM_WORLD);

  check_result(ldfs_open(client, argv[1], O_RDONLY, 0, &file));
  for (int index = (rank + 1) % rank_count; index < RECORD_COUNT; index += rank_count) {
    memset(expected, index, RECORD_SIZE);
    ssize_t size =
        check_result(ldfs_pread(file, record, RECORD_SIZE, (uint64_t)index * RECORD_SIZE));
    require(size == RECORD_SIZE && memcmp(record, expected, RECORD_SIZE) == 0, "wrong record");
  }
  check_result(ldfs_close(file));
  ldfs_disconnect(client);
  return MPI_Finalize();
}
