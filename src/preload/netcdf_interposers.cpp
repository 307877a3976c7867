// Serial netCDF sizes its buffer for classic files from st_blksize, which gives 8 KiB on a mount.
// These functions pass a larger size for files on a mount, unless the caller has chosen one.
#include <dlfcn.h>

#include <cstddef>

#include "preload/fatal_error.h"
#include "preload/loaded_objects.h"
#include "preload/mount_lookup.h"

namespace ldfs::preload {
namespace {

constexpr size_t kBufferSize = size_t{1} << 20U;
constexpr int kShareMode = 0x0800;  // NC_SHARE, which turns buffering off.

// Calls nc__open or nc__create, which has an additional argument after `mode`.
template <typename... Arguments>
int open_dataset(const char* symbol, const void* caller, const char* path, int mode,
                 size_t* buffer_size, int* dataset_id, Arguments... arguments) {
  size_t default_size = 0;
  if (!buffer_size) buffer_size = &default_size;
  if (*buffer_size == 0 && (mode & kShareMode) == 0 && path != nullptr && find_mount_path(path)) {
    *buffer_size = kBufferSize;
  }
  void* const library = open_hidden_library(symbol, caller);
  if (!library) exit_with_error("no loaded library defines %s", symbol);
  const auto function = reinterpret_cast<int (*)(const char*, int, Arguments..., size_t*, int*)>(
      dlsym(library, symbol));
  const int result = function(path, mode, arguments..., buffer_size, dataset_id);
  dlclose(library);
  return result;
}

}  // namespace
}  // namespace ldfs::preload

using ldfs::preload::open_dataset;

#pragma GCC visibility push(default)
extern "C" {

int nc_open(const char* path, int mode, int* dataset_id) {
  return open_dataset("nc__open", __builtin_return_address(0), path, mode, nullptr, dataset_id);
}

int nc__open(const char* path, int mode, size_t* buffer_size, int* dataset_id) {
  return open_dataset("nc__open", __builtin_return_address(0), path, mode, buffer_size, dataset_id);
}

int nc_create(const char* path, int mode, int* dataset_id) {
  return open_dataset("nc__create", __builtin_return_address(0), path, mode, nullptr, dataset_id,
                      size_t{0});
}

int nc__create(const char* path, int mode, size_t initial_size, size_t* buffer_size,
               int* dataset_id) {
  return open_dataset("nc__create", __builtin_return_address(0), path, mode, buffer_size,
                      dataset_id, initial_size);
}

}  // extern "C"
#pragma GCC visibility pop
