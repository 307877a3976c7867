// Rank r owns records r, r + rank_count, ... and restores those of the next rank.
#pragma once

#include <mpi.h>
#include <unistd.h>

#include "checkpoint.h"

typedef struct {
  int rank;
  int next_rank;
  int rank_count;
  int record_bytes;  // $CHECKPOINT_RECORD_BYTES, or RECORD_BYTES if unset.
  const char* path;
  unsigned char* records;   // This rank's records, filled with the pattern.
  unsigned char* restored;  // Read buffer for the records of next_rank.
} Job;

static inline Job start_job(int argc, char** argv) {
  Job job;
  const char* record_bytes = getenv("CHECKPOINT_RECORD_BYTES");
  job.record_bytes = record_bytes ? atoi(record_bytes) : RECORD_BYTES;
  if (job.record_bytes <= 0) {
    fprintf(stderr, "CHECKPOINT_RECORD_BYTES=%s: expected a positive integer\n", record_bytes);
    exit(EXIT_USAGE);
  }
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &job.rank);
  MPI_Comm_size(MPI_COMM_WORLD, &job.rank_count);
  job.next_rank = (job.rank + 1) % job.rank_count;
  job.path = get_rank_path(argc, argv, job.rank);
  job.records = calloc(RECORDS_PER_RANK, job.record_bytes);
  job.restored = calloc(RECORDS_PER_RANK, job.record_bytes);
  for (long i = 0; i < RECORDS_PER_RANK; i++)
    fill_record(job.records + i * job.record_bytes, i * job.rank_count + job.rank,
                job.record_bytes);
  // A file from an earlier run already holds the pattern and would hide lost writes.
  if (job.rank == 0) unlink(job.path);
  MPI_Barrier(MPI_COMM_WORLD);
  return job;
}

static inline void abort_job(const char* call, const char* reason) {
  fprintf(stderr, "%s failed: %s\n", call, reason);
  MPI_Abort(MPI_COMM_WORLD, EXIT_IO_ERROR);
}

// Verifies job->restored on every rank, prints the total and returns the exit code.
static inline int finish_job(Job* job) {
  long wrong_bytes = 0;
  for (long i = 0; i < RECORDS_PER_RANK; i++)
    wrong_bytes += count_wrong_bytes(job->restored + i * job->record_bytes,
                                     i * job->rank_count + job->next_rank, job->record_bytes);
  MPI_Allreduce(MPI_IN_PLACE, &wrong_bytes, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
  if (job->rank == 0)
    printf("wrong_bytes=%ld total_bytes=%ld\n", wrong_bytes,
           (long)job->rank_count * RECORDS_PER_RANK * job->record_bytes);
  free(job->records);
  free(job->restored);
  MPI_Finalize();
  return wrong_bytes ? EXIT_WRONG_BYTES : EXIT_SUCCESS;
}
