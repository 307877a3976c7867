// Usage: mpiexec -n RANKS ldfs run -- mpi_nonblocking PATH [ROUND_COUNT]
// Build: mpicc -O2 -o mpi_nonblocking mpi_nonblocking.c
// Times 32 interleaved records of each rank in three ways, which take turns: one call with a
// strided view, 32 nonblocking calls and MPI_Waitall, and 32 blocking calls. Verifies every byte,
// and prints rank 0's medians.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { RECORD_COUNT = 32, RECORD_SIZE = 47008 };
enum { STRIDED, NONBLOCKING, BLOCKING, METHOD_COUNT };

static char records[RECORD_COUNT][RECORD_SIZE], expected[RECORD_COUNT][RECORD_SIZE];

// `offset` counts the bytes of the view. Returns the seconds.
static double time_calls(MPI_File file, int method, int is_write, MPI_Offset offset) {
  MPI_Request requests[RECORD_COUNT];
  MPI_Status statuses[RECORD_COUNT];
  const int call_count = method == STRIDED ? 1 : RECORD_COUNT;
  const int length = sizeof(records) / call_count;
  const double start_time = MPI_Wtime();
  for (int index = 0; index < call_count; index++, offset += length) {
    if (method == NONBLOCKING && is_write) {
      MPI_File_iwrite_at(file, offset, records[index], length, MPI_BYTE, &requests[index]);
    } else if (method == NONBLOCKING) {
      MPI_File_iread_at(file, offset, records[index], length, MPI_BYTE, &requests[index]);
    } else if (is_write) {
      MPI_File_write_at(file, offset, records[index], length, MPI_BYTE, MPI_STATUS_IGNORE);
    } else {
      MPI_File_read_at(file, offset, records[index], length, MPI_BYTE, MPI_STATUS_IGNORE);
    }
  }
  if (method == NONBLOCKING) MPI_Waitall(RECORD_COUNT, requests, statuses);
  return MPI_Wtime() - start_time;
}

static void generate_records(unsigned seed) {
  unsigned* words = (unsigned*)expected;
  for (size_t index = 0; index < sizeof(expected) / sizeof(*words); index++) {
    words[index] = seed = seed * 1664525 + 1013904223;
  }
}

static int compare_doubles(const void* left, const void* right) {
  return (*(const double*)left > *(const double*)right) -
         (*(const double*)left < *(const double*)right);
}

int main(int argc, char** argv) {
  if (argc < 2) return 64;
  const int round_count = argc > 2 ? atoi(argv[2]) : 100;
  int rank, rank_count;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  MPI_File file;
  MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
  MPI_File_open(MPI_COMM_WORLD, argv[1],
                MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE,
                MPI_INFO_NULL, &file);
  // As in a job of 64 ranks or more, so that each record is in another stripe.
  const MPI_Aint period = (MPI_Aint)(rank_count > 64 ? rank_count : 64) * RECORD_SIZE;
  MPI_Datatype record_type, file_type;
  MPI_Type_contiguous(RECORD_SIZE, MPI_BYTE, &record_type);
  MPI_Type_create_resized(record_type, 0, period, &file_type);
  MPI_Type_commit(&file_type);
  MPI_File_set_view(file, (MPI_Offset)rank * RECORD_SIZE, MPI_BYTE, file_type, "native",
                    MPI_INFO_NULL);

  double(*seconds)[round_count] = malloc(METHOD_COUNT * sizeof(*seconds));
  for (int is_write = 1; is_write >= 0; is_write--) {
    for (int step = 0; step < round_count * METHOD_COUNT; step++) {
      generate_records(step * rank_count + rank);
      if (is_write) memcpy(records, expected, sizeof(records));
      seconds[step % METHOD_COUNT][step / METHOD_COUNT] =
          time_calls(file, step % METHOD_COUNT, is_write, (MPI_Offset)step * sizeof(records));
      if (memcmp(records, expected, sizeof(records)) != 0) MPI_Abort(MPI_COMM_WORLD, 1);
    }
    double medians[METHOD_COUNT];
    for (int method = 0; method < METHOD_COUNT; method++) {
      qsort(seconds[method], round_count, sizeof(double), compare_doubles);
      medians[method] = seconds[method][round_count / 2] * 1000;
    }
    if (rank == 0) {
      printf("%s, ms: strided %.3f, nonblocking %.3f (%.2fx), blocking %.3f\n",
             is_write ? "write" : "read", medians[STRIDED], medians[NONBLOCKING],
             medians[NONBLOCKING] / medians[STRIDED], medians[BLOCKING]);
    }
  }
  free(seconds);
  MPI_Type_free(&file_type);
  MPI_Type_free(&record_type);
  MPI_File_close(&file);
  return MPI_Finalize();
}
