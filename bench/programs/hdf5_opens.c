// Usage: hdf5_opens RANK_COUNT PATH...
// Creates an HDF5 file, and prints the seconds until RANK_COUNT processes have opened it with
// HDF5's default shared lock. The paths lead to one file through different mounts.
#include <fcntl.h>
#include <hdf5.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static double read_clock(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec + ((double)now.tv_nsec / 1e9);
}

// Returns how many of the next `count` bytes of the pipe are 1.
static int count_successes(int descriptor, int count) {
  int success_count = 0;
  for (char result = 0; count > 0 && read(descriptor, &result, 1) == 1; --count) {
    success_count += result;
  }
  return success_count;
}

// Reports `result`, and waits until the parent closes the pipe of `barrier`.
static void report_and_wait(int results, char result, int barrier) {
  if (write(results, &result, 1) != 1 || read(barrier, &result, 1) != 0) _exit(1);
}

int main(int argc, char** argv) {
  int start_barrier[2];
  int end_barrier[2];
  int results[2];
  if (argc < 3 || pipe(start_barrier) != 0 || pipe(end_barrier) != 0 || pipe(results) != 0 ||
      H5Fclose(H5Fcreate(argv[2], H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT)) < 0) {
    return 2;
  }
  const int rank_count = (int)strtol(argv[1], NULL, 10);
  for (int rank = 0; rank < rank_count; ++rank) {
    const pid_t pid = fork();
    if (pid < 0) return 2;
    if (pid > 0) continue;
    close(start_barrier[1]);
    close(end_barrier[1]);
    report_and_wait(results[1], 1, start_barrier[0]);
    const hid_t file = H5Fopen(argv[2 + (rank % (argc - 2))], H5F_ACC_RDONLY, H5P_DEFAULT);
    report_and_wait(results[1], (char)(file >= 0), end_barrier[0]);
    _exit(0);
  }

  count_successes(results[0], rank_count);
  const double start_time = read_clock();
  close(start_barrier[1]);
  const int open_count = count_successes(results[0], rank_count);
  printf("%f\n", read_clock() - start_time);
  const int is_locked = flock(open(argv[2], O_RDONLY), LOCK_EX | LOCK_NB) != 0;
  close(end_barrier[1]);
  for (int rank = 0; rank < rank_count; ++rank) wait(NULL);
  return open_count == rank_count && is_locked ? 0 : 1;
}
