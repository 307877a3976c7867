// Several processes update disjoint columns of one classic file through serial netCDF.
// netCDF supports one writer only: this case demonstrates its read-modify-write. Modes:
//   buffered  nc_open with NC_WRITE
//   share     nc_open with NC_WRITE | NC_SHARE
#include <netcdf.h>

#include "checkpoint_mpi.h"

enum { BUFFERED, SHARE };
static const char* const MODE_NAMES[] = {"buffered", "share", NULL};

#define CHECK(call) check_status(call, #call)

static void check_status(int status, const char* call) {
  if (status != NC_NOERR) abort_job(call, nc_strerror(status));
}

static void create_checkpoint(const Job* job) {
  int file, variable, dimensions[2];
  CHECK(nc_create(job->path, NC_CLOBBER | NC_64BIT_DATA, &file));
  CHECK(nc_set_fill(file, NC_NOFILL, NULL));
  CHECK(nc_def_dim(file, "y", RECORDS_PER_RANK, &dimensions[0]));
  CHECK(nc_def_dim(file, "x", (size_t)job->rank_count * job->record_bytes, &dimensions[1]));
  CHECK(nc_def_var(file, "state", NC_UBYTE, 2, dimensions, &variable));
  CHECK(nc_close(file));
}

int main(int argc, char** argv) {
  int mode = parse_mode(argc, argv, MODE_NAMES);
  Job job = start_job(argc, argv);
  if (job.rank == 0) create_checkpoint(&job);
  MPI_Barrier(MPI_COMM_WORLD);

  int file, variable;
  size_t count[] = {RECORDS_PER_RANK, job.record_bytes};
  size_t write_start[] = {0, (size_t)job.rank * job.record_bytes};
  CHECK(nc_open(job.path, mode == SHARE ? NC_WRITE | NC_SHARE : NC_WRITE, &file));
  CHECK(nc_inq_varid(file, "state", &variable));
  CHECK(nc_put_vara_uchar(file, variable, write_start, count, job.records));
  CHECK(nc_close(file));
  MPI_Barrier(MPI_COMM_WORLD);

  size_t read_start[] = {0, (size_t)job.next_rank * job.record_bytes};
  CHECK(nc_open(job.path, NC_NOWRITE, &file));
  CHECK(nc_get_vara_uchar(file, variable, read_start, count, job.restored));
  CHECK(nc_close(file));
  return finish_job(&job);
}
