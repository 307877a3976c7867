// numpy.fromfile() takes a failed read for the end of the file, and returns a shorter array. It
// reads through a stream of its own, which it then closes.
#include <stdio_ext.h>

#include <cerrno>
#include <cstdio>

#include "preload/fatal_error.h"
#include "preload/loaded_objects.h"
#include "preload/mount_lookup.h"
#include "preload/next_function.h"

using ldfs::preload::exit_with_error;
using ldfs::preload::get_next_function;
using ldfs::preload::has_constant;
using ldfs::preload::is_mount_descriptor;
using ldfs::preload::read_descriptor_path;

extern "C" [[gnu::visibility("default")]] int fclose(FILE* stream) {
  if (ferror(stream) != 0 && __freading(stream) != 0) {
    const int saved_errno = errno;
    if (is_mount_descriptor(fileno(stream)) &&
        has_constant(__builtin_return_address(0), "numpy.ndarray")) {
      exit_with_error(
          "a read of %s failed. Ending the program, because numpy would return a shorter array.",
          read_descriptor_path(fileno(stream)).data());
    }
    errno = saved_errno;
  }
  return get_next_function<fclose>("fclose")(stream);
}
