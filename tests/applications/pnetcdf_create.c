// Usage: pnetcdf_create clobber|noclobber PATH
// PATH has contents, and its first lookup fails; see failed_lookup.c.
#include <pnetcdf.h>

#include "mpiio_cases.h"

static void check_create(int mode) {
  int dataset;
  EXPECT(ncmpi_create(MPI_COMM_WORLD, path, mode, MPI_INFO_NULL, &dataset) == NC_EFILE);
  const int result = ncmpi_create(MPI_COMM_WORLD, path, mode, MPI_INFO_NULL, &dataset);
  EXPECT(result == (mode == NC_CLOBBER ? NC_NOERR : NC_EEXIST));
  EXPECT(result != NC_NOERR || ncmpi_close(dataset) == NC_NOERR);
}

static void check_clobber(void) { check_create(NC_CLOBBER); }
static void check_noclobber(void) { check_create(NC_NOCLOBBER); }

int main(int argc, char** argv) {
  const Case cases[] = {{"clobber", check_clobber, MPI_THREAD_SINGLE},
                        {"noclobber", check_noclobber, MPI_THREAD_SINGLE},
                        {0}};
  return run_case(cases, argc, argv);
}
