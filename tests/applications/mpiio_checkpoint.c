// Checkpoint and restart of interleaved records through MPI-IO. Modes:
//   contiguous   one MPI_File_write_at per record
//   nonblocking  one MPI_File_iwrite_at per record
//   atomic       contiguous, after MPI_File_set_atomicity
//   ordered      MPI_File_write_ordered (shared file pointer)
//   strided      one independent write through a strided file view
//   collective   one collective write through a strided file view
//   coupled      collective, with even and odd ranks in separate communicators, as two
//                components of a coupled model; each collective write has gaps
#include "checkpoint_mpi.h"

enum { CONTIGUOUS, NONBLOCKING, ATOMIC, ORDERED, STRIDED, COLLECTIVE, COUPLED };
static const char* const MODE_NAMES[] = {"contiguous", "nonblocking", "atomic",  "ordered",
                                         "strided",    "collective",  "coupled", NULL};

#define CHECK(call) check_status(call, #call)

static void check_status(int status, const char* call) {
  if (status == MPI_SUCCESS) return;
  char reason[MPI_MAX_ERROR_STRING];
  int reason_length;
  MPI_Error_string(status, reason, &reason_length);
  abort_job(call, reason);
}

static MPI_Offset get_record_offset(const Job* job, int rank, long local_index) {
  return (local_index * job->rank_count + rank) * job->record_bytes;
}

static void write_each_record(const Job* job, MPI_File file, int mode) {
  if (mode == ATOMIC) CHECK(MPI_File_set_atomicity(file, 1));
  for (long i = 0; i < RECORDS_PER_RANK; i++) {
    const unsigned char* record = job->records + i * job->record_bytes;
    MPI_Offset offset = get_record_offset(job, job->rank, i);
    if (mode == NONBLOCKING) {
      MPI_Request request;
      CHECK(MPI_File_iwrite_at(file, offset, record, job->record_bytes, MPI_BYTE, &request));
      CHECK(MPI_Wait(&request, MPI_STATUS_IGNORE));
    } else if (mode == ORDERED) {
      CHECK(MPI_File_write_ordered(file, record, job->record_bytes, MPI_BYTE, MPI_STATUS_IGNORE));
    } else {
      CHECK(
          MPI_File_write_at(file, offset, record, job->record_bytes, MPI_BYTE, MPI_STATUS_IGNORE));
    }
  }
}

static void write_strided_view(const Job* job, MPI_File file, int mode) {
  MPI_Datatype file_type;
  MPI_Type_vector(RECORDS_PER_RANK, job->record_bytes, job->rank_count * job->record_bytes,
                  MPI_BYTE, &file_type);
  MPI_Type_commit(&file_type);
  CHECK(MPI_File_set_view(file, get_record_offset(job, job->rank, 0), MPI_BYTE, file_type, "native",
                          MPI_INFO_NULL));
  int byte_count = RECORDS_PER_RANK * job->record_bytes;
  MPI_Barrier(MPI_COMM_WORLD);
  if (mode == STRIDED)
    CHECK(MPI_File_write(file, job->records, byte_count, MPI_BYTE, MPI_STATUS_IGNORE));
  else
    CHECK(MPI_File_write_all(file, job->records, byte_count, MPI_BYTE, MPI_STATUS_IGNORE));
  MPI_Type_free(&file_type);
}

static void write_checkpoint(const Job* job, int mode) {
  MPI_Comm communicator;
  MPI_Comm_split(MPI_COMM_WORLD, mode == COUPLED ? job->rank % 2 : 0, job->rank, &communicator);
  MPI_File file;
  CHECK(MPI_File_open(communicator, job->path, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL,
                      &file));
  if (mode == STRIDED || mode == COLLECTIVE || mode == COUPLED)
    write_strided_view(job, file, mode);
  else
    write_each_record(job, file, mode);
  CHECK(MPI_File_sync(file));
  CHECK(MPI_File_close(&file));
  MPI_Comm_free(&communicator);
}

static void read_checkpoint(const Job* job) {
  MPI_File file;
  CHECK(MPI_File_open(MPI_COMM_WORLD, job->path, MPI_MODE_RDONLY, MPI_INFO_NULL, &file));
  for (long i = 0; i < RECORDS_PER_RANK; i++)
    CHECK(MPI_File_read_at(file, get_record_offset(job, job->next_rank, i),
                           job->restored + i * job->record_bytes, job->record_bytes, MPI_BYTE,
                           MPI_STATUS_IGNORE));
  CHECK(MPI_File_close(&file));
}

int main(int argc, char** argv) {
  int mode = parse_mode(argc, argv, MODE_NAMES);
  Job job = start_job(argc, argv);
  write_checkpoint(&job, mode);
  MPI_Barrier(MPI_COMM_WORLD);
  read_checkpoint(&job);
  return finish_job(&job);
}
