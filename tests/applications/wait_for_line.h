#pragma once

#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

// Rank 0 prints a line and reads one. Unlike in MPI_Barrier, the others use no core meanwhile.
static inline void wait_for_line(void) {
  int rank;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 0) {
    puts("");
    fflush(stdout);
    getchar();
  }
  MPI_Request request;
  MPI_Ibarrier(MPI_COMM_WORLD, &request);
  for (int is_complete = 0; !is_complete; usleep(20000))
    MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
}
