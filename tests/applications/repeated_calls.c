// Usage: repeated_calls redefine|read|write PATH
// Uses serial netCDF on a file whose first variables have VALUE_COUNT integers, equal to their
// indexes. It repeats each failed call once, and exits with 2 if that fails too.
#include <netcdf.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum { VALUE_COUNT = 300000 };

#define CALL_TWICE(call) \
  if ((call) != NC_NOERR && (call) != NC_NOERR) _exit(2)

int main(int argc, char** argv) {
  int dataset, value;
  if (argc != 3) return 2;
  const int is_read = strcmp(argv[1], "read") == 0;
  CALL_TWICE(nc_open(argv[2], is_read ? NC_NOWRITE : NC_WRITE, &dataset));
  if (is_read) {
    for (size_t index = 1; index < VALUE_COUNT; index += VALUE_COUNT / 2) {
      CALL_TWICE(nc_get_var1_int(dataset, 0, &index, &value));
      printf("%d\n", value);
    }
  } else if (strcmp(argv[1], "write") == 0) {
    CALL_TWICE(nc_put_var1_int(dataset, 1, &(size_t){5}, &(int){77}));
    CALL_TWICE(nc_sync(dataset));
  } else {
    CALL_TWICE(nc_redef(dataset));
    CALL_TWICE(nc_def_var(dataset, "added", NC_INT, 1, &(int){0}, &value));
    CALL_TWICE(nc_enddef(dataset));
  }
  CALL_TWICE(nc_close(dataset));
  _exit(fflush(stdout));  // A crash in the exit handler of HDF5 must not pass for a reported error.
}
