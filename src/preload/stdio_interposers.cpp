// numpy and netCDF transfer whole arrays and files through streams of their own. Both take a failed
// read for the end of the file, and ignore the result of fclose(). nc_close() also ignores every
// other failure to store a file that is kept in memory. One of HDF5's drivers uses streams too.
#include <stdio_ext.h>

#include <cerrno>
#include <cstdio>
#include <cstring>
#include <optional>

#include "preload/announced_open.h"
#include "preload/descriptor_lock.h"
#include "preload/guards/fortran_guard.h"
#include "preload/guards/hdf5_guard.h"
#include "preload/guards/loaded_objects.h"
#include "preload/messages.h"
#include "preload/mount_lookup.h"
#include "preload/next_function.h"
#include "preload/path_errors.h"

namespace ldfs::preload {
namespace {

// A later dlsym() would clear the program's dlerror().
[[gnu::constructor]] void resolve_stream_functions() {
  get_next_function<::fopen>("fopen");
  get_next_function<::fopen64>("fopen64");
  get_next_function<::fseeko>("fseeko");
  get_next_function<::fseeko64>("fseeko64");
  get_next_function<::fclose>("fclose");
}

// Whether a mount has failed HDF5's call of `function` on `path`. Leaves errno alone.
bool is_hdf5_failure(const char* function, const void* caller, const char* path) {
  const int error_number = errno;
  const bool is_failure = !is_path_error(error_number) &&
                          is_hdf5_lookup(skip_interposers(function, caller), error_number) &&
                          is_mount_failure(path, error_number);
  errno = error_number;
  return is_failure;
}

template <auto kInterposer>
FILE* open_stream(const char* name, const void* caller, const char* path, const char* mode) {
  const auto next = get_next_function<kInterposer>(name);
  std::optional<AnnouncedOpen> announcement;
  if (mode[0] != 'r') announcement.emplace(path);
  FILE* stream = next(path, mode);
  announcement.reset();
  for (int attempt_count = 1; !stream && mode[0] == 'r' && is_hdf5_failure(name, caller, path);
       ++attempt_count) {
    exit_unless_repeatable("HDF5", name, path, errno, attempt_count);
    stream = next(path, mode);
  }
  if (stream != nullptr || mode[0] != 'w') return stream;
  const int error_number = errno;
  if (!is_path_error(error_number) &&
      contains_library(skip_interposers(name, caller), GuardedLibrary::kNetcdf) &&
      is_mount_failure(path, error_number)) {
    exit_with_error("cannot create %s: %s. Ending the program, because netCDF would hide that.",
                    path, std::strerror(error_number));
  }
  errno = error_number;
  return nullptr;
}

// HDF5 finds a file's size with SEEK_END, whose failure sets no error on the stream.
template <auto kInterposer>
int seek_stream(const char* name, const void* caller, FILE* stream, off_t offset, int whence) {
  for (;;) {
    const int result = get_next_function<kInterposer>(name)(stream, offset, whence);
    if (result == 0 || whence != SEEK_END || errno == EINVAL || errno == ESPIPE) return result;
    if (!check_hdf5_query(name, get_stream_descriptor(stream), caller)) return result;
  }
}

int close_stream(FILE* stream, const void* caller) {
  int error_number = errno;
  const bool is_reading = __freading(stream) != 0;
  const bool has_numpy_reported = !is_reading && ferror(stream) != 0;
  // After fclose(), the descriptor could not be examined.
  const bool has_flush_failed =
      __fpending(stream) > 0 && has_anonymous_device(fileno(stream)) && fflush(stream) != 0;
  if (has_flush_failed) error_number = errno;
  if (ferror(stream) != 0 && is_mount_descriptor(fileno(stream))) {
    caller = skip_interposers("fclose", caller);
    const char* library = nullptr;
    if (contains_library(caller, GuardedLibrary::kNetcdf)) {
      library = "netCDF";
    } else if (!has_numpy_reported && contains_library(caller, GuardedLibrary::kNumpy)) {
      library = "numpy";
    } else if (is_serial_hdf5_driver(caller)) {
      library = "HDF5";
    }
    if (library) {
      exit_with_error("a %s of %s failed. Ending the program, because %s would hide that.",
                      is_reading ? "read" : "write", read_descriptor_path(fileno(stream)).data(),
                      library);
    }
  }
  errno = error_number;
  wait_for_calls(get_stream_descriptor(stream));
  const int result = get_next_function<::fclose>("fclose")(stream);
  return has_flush_failed ? EOF : result;
}

}  // namespace
}  // namespace ldfs::preload

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc uses reserved names.
#pragma GCC visibility push(default)
extern "C" {

FILE* fopen(const char* path, const char* mode) {
  return ldfs::preload::open_stream<fopen>("fopen", __builtin_return_address(0), path, mode);
}

FILE* fopen64(const char* path, const char* mode) {
  return ldfs::preload::open_stream<fopen64>("fopen64", __builtin_return_address(0), path, mode);
}

int fseeko(FILE* stream, off_t offset, int whence) {
  return ldfs::preload::seek_stream<fseeko>("fseeko", __builtin_return_address(0), stream, offset,
                                            whence);
}

int fseeko64(FILE* stream, off64_t offset, int whence) {
  return ldfs::preload::seek_stream<fseeko64>("fseeko64", __builtin_return_address(0), stream,
                                              offset, whence);
}

int fclose(FILE* stream) {
  return ldfs::preload::close_stream(stream, __builtin_return_address(0));
}

}  // extern "C"
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
