// Checkpoint and restart of a 2-D CDF-5 variable, decomposed by columns, through PnetCDF. Modes:
//   independent  ncmpi_put_vara in independent data mode
//   collective   ncmpi_put_vara_all
#include <pnetcdf.h>

#include "checkpoint_mpi.h"

enum { INDEPENDENT, COLLECTIVE };
static const char* const MODE_NAMES[] = {"independent", "collective", NULL};

#define CHECK(call) check_status(call, #call)

static void check_status(int status, const char* call) {
  if (status != NC_NOERR) abort_job(call, ncmpi_strerror(status));
}

static void write_checkpoint(const Job* job, int mode) {
  int file, variable, dimensions[2];
  CHECK(ncmpi_create(MPI_COMM_WORLD, job->path, NC_CLOBBER | NC_64BIT_DATA, MPI_INFO_NULL, &file));
  CHECK(ncmpi_def_dim(file, "y", RECORDS_PER_RANK, &dimensions[0]));
  CHECK(ncmpi_def_dim(file, "x", (MPI_Offset)job->rank_count * job->record_bytes, &dimensions[1]));
  CHECK(ncmpi_def_var(file, "state", NC_UBYTE, 2, dimensions, &variable));
  CHECK(ncmpi_enddef(file));
  MPI_Offset start[] = {0, (MPI_Offset)job->rank * job->record_bytes};
  MPI_Offset count[] = {RECORDS_PER_RANK, job->record_bytes};
  if (mode == INDEPENDENT) {
    CHECK(ncmpi_begin_indep_data(file));
    CHECK(ncmpi_put_vara_uchar(file, variable, start, count, job->records));
    CHECK(ncmpi_end_indep_data(file));
  } else {
    CHECK(ncmpi_put_vara_uchar_all(file, variable, start, count, job->records));
  }
  CHECK(ncmpi_close(file));
}

static void read_checkpoint(const Job* job) {
  int file, variable;
  CHECK(ncmpi_open(MPI_COMM_WORLD, job->path, NC_NOWRITE, MPI_INFO_NULL, &file));
  CHECK(ncmpi_inq_varid(file, "state", &variable));
  MPI_Offset start[] = {0, (MPI_Offset)job->next_rank * job->record_bytes};
  MPI_Offset count[] = {RECORDS_PER_RANK, job->record_bytes};
  CHECK(ncmpi_get_vara_uchar_all(file, variable, start, count, job->restored));
  CHECK(ncmpi_close(file));
}

int main(int argc, char** argv) {
  int mode = parse_mode(argc, argv, MODE_NAMES);
  Job job = start_job(argc, argv);
  write_checkpoint(&job, mode);
  MPI_Barrier(MPI_COMM_WORLD);
  read_checkpoint(&job);
  return finish_job(&job);
}
