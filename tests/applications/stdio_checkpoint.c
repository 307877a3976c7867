// Checkpoint and restart of interleaved records through fseeko, fwrite and fread.
// MPI provides only process startup, barriers and the result reduction. Modes:
//   buffered    the default stdio buffer
//   unbuffered  setvbuf with _IONBF
//   update      a 1 MiB buffer, and each record is read before it is overwritten
#include <errno.h>

#include "checkpoint_mpi.h"

enum { BUFFERED, UNBUFFERED, UPDATE };
static const char* const MODE_NAMES[] = {"buffered", "unbuffered", "update", NULL};

#define CHECK(condition) ((condition) ? (void)0 : abort_job(#condition, strerror(errno)))

static void seek_record(const Job* job, FILE* file, int rank, long local_index) {
  CHECK(fseeko(file, (local_index * job->rank_count + rank) * job->record_bytes, SEEK_SET) == 0);
}

static void create_checkpoint(const Job* job) {
  FILE* file = fopen(job->path, "wb");
  CHECK(file != NULL);
  off_t file_bytes = (off_t)job->rank_count * RECORDS_PER_RANK * job->record_bytes;
  CHECK(ftruncate(fileno(file), file_bytes) == 0);
  CHECK(fclose(file) == 0);
}

static void write_checkpoint(const Job* job, int mode) {
  static char stream_buffer[1 << 20];
  FILE* file = fopen(job->path, "r+b");
  CHECK(file != NULL);
  if (mode == UNBUFFERED) setvbuf(file, NULL, _IONBF, 0);
  if (mode == UPDATE) setvbuf(file, stream_buffer, _IOFBF, sizeof stream_buffer);
  for (long i = 0; i < RECORDS_PER_RANK; i++) {
    if (mode == UPDATE) {
      seek_record(job, file, job->rank, i);
      CHECK(fread(job->restored, job->record_bytes, 1, file) == 1);
    }
    seek_record(job, file, job->rank, i);
    CHECK(fwrite(job->records + i * job->record_bytes, job->record_bytes, 1, file) == 1);
  }
  CHECK(fclose(file) == 0);
}

static void read_checkpoint(const Job* job) {
  FILE* file = fopen(job->path, "rb");
  CHECK(file != NULL);
  for (long i = 0; i < RECORDS_PER_RANK; i++) {
    seek_record(job, file, job->next_rank, i);
    CHECK(fread(job->restored + i * job->record_bytes, job->record_bytes, 1, file) == 1);
  }
  CHECK(fclose(file) == 0);
}

int main(int argc, char** argv) {
  int mode = parse_mode(argc, argv, MODE_NAMES);
  Job job = start_job(argc, argv);
  if (job.rank == 0) create_checkpoint(&job);
  MPI_Barrier(MPI_COMM_WORLD);
  write_checkpoint(&job, mode);
  MPI_Barrier(MPI_COMM_WORLD);
  read_checkpoint(&job);
  return finish_job(&job);
}
