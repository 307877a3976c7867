// Serial netCDF reads and rewrites classic files in blocks of one size, 8 KiB on a mount. Small
// blocks make a copy slow, and large ones a time series. After a failed read it can also take an
// old block for the new one, and nc_close() ignores the failure of its last write. So on a mount, a
// RegionBuffer replaces the library's buffer.
#include <dlfcn.h>
#include <sys/types.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <new>
#include <utility>

#include "preload/guards/loaded_objects.h"
#include "preload/lookup_interposers.h"
#include "preload/messages.h"
#include "preload/mount_lookup.h"
#include "preload/region_buffer.h"

namespace ldfs::preload {
namespace {

// The block size for a library whose buffer cannot be replaced: one of an unknown version, or one
// that was linked with -Bsymbolic-functions.
constexpr size_t kFallbackBlockSize = size_t{64} << 10U;

constexpr int kWriteMode = 0x0001;      // NC_WRITE.
constexpr int kNoClobberMode = 0x0004;  // NC_NOCLOBBER.
// NC_SHARE turns buffering off. NC_DISKLESS, NC_MMAP and NC_INMEMORY keep the file in memory.
constexpr int kUnbufferedModes = 0x0800 | 0x0008 | 0x0010 | 0x8000;
constexpr int kWritableRegion = 0x4;  // RGN_WRITE.
constexpr int kModifiedRegion = 0x8;  // RGN_MODIFIED.

// The library's internal `struct ncio`, which is the same in the versions 4.4 to 4.10.
struct NetcdfIo {
  int mode;
  int descriptor;
  int (*release_region)(NetcdfIo*, off_t offset, int flags);
  int (*get_region)(NetcdfIo*, off_t offset, size_t length, int flags, void** bytes);
  int (*move_bytes)(NetcdfIo*, off_t target, off_t source, size_t length, int flags);
  int (*synchronize_file)(NetcdfIo*);
  int (*pad_file)(NetcdfIo*, off_t size);
  int (*get_size)(NetcdfIo*, off_t* size);
  int (*close_file)(NetcdfIo*, int unlinks);
  const char* path;
  void* state;
};

// Leaves only the file's size and its descriptor to the library's own object.
struct MountIo : NetcdfIo {
  explicit MountIo(NetcdfIo& library_io);

  NetcdfIo* original;
  RegionBuffer buffer;
};

RegionBuffer& get_buffer(NetcdfIo* io) { return static_cast<MountIo*>(io)->buffer; }

// Calls `kMethod` of the library's object, once the file has all writes.
template <auto kMethod, typename Argument>
int call_original(NetcdfIo* io, Argument argument) {
  NetcdfIo* original = static_cast<MountIo*>(io)->original;
  const int error_number = get_buffer(io).write_modified_regions();
  return error_number != 0 ? error_number : (original->*kMethod)(original, argument);
}

MountIo::MountIo(NetcdfIo& library_io)
    : NetcdfIo(library_io), original(&library_io), buffer(descriptor) {
  get_region = [](NetcdfIo* io, off_t offset, size_t length, int flags, void** bytes) {
    const bool is_writable = (flags & kWritableRegion) != 0;
    if (is_writable && (io->mode & kWriteMode) == 0) return EPERM;
    char* region = nullptr;
    const int error_number =
        get_buffer(io).load_region({static_cast<uint64_t>(offset), length}, is_writable, region);
    if (error_number == 0) *bytes = region;
    return error_number;
  };
  release_region = [](NetcdfIo* io, off_t /*offset*/, int flags) {
    if ((flags & kModifiedRegion) != 0) get_buffer(io).mark_modified();
    return 0;
  };
  move_bytes = [](NetcdfIo* io, off_t target, off_t source, size_t length, int /*flags*/) {
    return get_buffer(io).move_bytes({static_cast<uint64_t>(source), length}, target);
  };
  synchronize_file = [](NetcdfIo* io) { return get_buffer(io).synchronize_file(); };
  pad_file = call_original<&NetcdfIo::pad_file>;
  get_size = call_original<&NetcdfIo::get_size>;
  close_file = [](NetcdfIo* io, int unlinks) {
    auto* self = static_cast<MountIo*>(io);
    const int write_error = self->buffer.write_modified_regions();
    const int close_error = self->original->close_file(self->original, unlinks);
    std::destroy_at(self);
    std::free(self);
    return write_error != 0 ? write_error : close_error;
  };
}

// The netCDF library that the code at `caller` uses.
class NetcdfLibrary {
 public:
  NetcdfLibrary(const char* symbol, const void* caller)
      : symbol_(symbol), handle_(open_hidden_library(symbol, caller), dlclose) {
    if (!handle_) exit_with_error("no loaded library defines %s", symbol);
  }

  template <typename... Arguments>
  int call_function(Arguments... arguments) const {
    return reinterpret_cast<int (*)(Arguments...)>(dlsym(handle_.get(), symbol_))(arguments...);
  }

  bool has_known_version() const {
    const auto get_version =
        reinterpret_cast<const char* (*)()>(dlsym(handle_.get(), "nc_inq_libvers"));
    unsigned minor = 0;
    return get_version != nullptr && std::sscanf(get_version(), "4.%u", &minor) == 1 &&
           minor >= 4 && minor <= 10;
  }

 private:
  const char* symbol_;
  std::unique_ptr<void, int (*)(void*)> handle_;
};

// The last arguments of ncio_open() and ncio_create().
struct IoResults {
  ListRange first_region;  // To be loaded, unless it is empty.
  size_t* max_region_size;
  NetcdfIo** io;
  void** first_region_bytes;
};

// To be called when the library has opened a file. Returns 0 or an errno.
int replace_buffer(const NetcdfLibrary& library, const IoResults& results) {
  if (!library.has_known_version()) return 0;
  NetcdfIo& original = **results.io;
  if ((original.mode & kUnbufferedModes) != 0 || !is_mount_descriptor(original.descriptor))
    return 0;
  void* memory = std::malloc(sizeof(MountIo));
  if (!memory) return 0;
  NetcdfIo* io = *results.io = new (memory) MountIo(original);
  *results.max_region_size = RegionBuffer::kMaxWindowSize;
  if (results.first_region.length == 0) return 0;
  const auto offset = static_cast<off_t>(results.first_region.offset);
  original.release_region(&original, offset, 0);
  const int error_number = io->get_region(io, offset, results.first_region.length,
                                          (io->mode & kWriteMode) != 0 ? kWritableRegion : 0,
                                          results.first_region_bytes);
  if (error_number != 0) std::exchange(*results.io, nullptr)->close_file(io, /*unlinks=*/0);
  return error_number;
}

// To append, netCDF4-python creates the file anew if stat() has failed with any error. NCO then
// creates a file with a longer name, in any mode, and moves it over the existing one.
int take_create_error(const char* path, int mode) {
  if (const int error_number = take_prefix_stat_error(path)) return error_number;
  const int error_number = take_stat_error(path);
  return (mode & kNoClobberMode) == 0 ? error_number : 0;
}

int create_dataset(const char* symbol, const void* caller, const char* path, int mode,
                   auto... arguments) {
  if (const int error_number = take_create_error(path, mode)) return error_number;
  return NetcdfLibrary(symbol, caller).call_function(path, mode, arguments...);
}

// Calls nc__open or nc__create, which has an additional argument after `mode`.
template <typename... Arguments>
int open_dataset(const char* symbol, const void* caller, const char* path, int mode,
                 size_t* block_size, int* dataset_id, Arguments... arguments) {
  constexpr bool kCreates = sizeof...(arguments) > 0;
  if (!kCreates) {
    take_stat_error(path);
  } else if (const int error_number = take_create_error(path, mode)) {
    return error_number;
  }
  size_t default_size = 0;
  if (!block_size) block_size = &default_size;
  if (*block_size == 0 && (mode & kUnbufferedModes) == 0 && path != nullptr &&
      find_mount_path(path)) {
    *block_size = kFallbackBlockSize;
  }
  return NetcdfLibrary(symbol, caller)
      .call_function(path, mode, arguments..., block_size, dataset_id);
}

}  // namespace
}  // namespace ldfs::preload

using ldfs::preload::create_dataset;
using ldfs::preload::NetcdfIo;
using ldfs::preload::NetcdfLibrary;
using ldfs::preload::open_dataset;
using ldfs::preload::replace_buffer;

#pragma GCC visibility push(default)
extern "C" {

int nc_open(const char* path, int mode, int* dataset_id) {
  return open_dataset("nc__open", __builtin_return_address(0), path, mode, nullptr, dataset_id);
}

int nc__open(const char* path, int mode, size_t* block_size, int* dataset_id) {
  return open_dataset("nc__open", __builtin_return_address(0), path, mode, block_size, dataset_id);
}

int nc_create(const char* path, int mode, int* dataset_id) {
  return open_dataset("nc__create", __builtin_return_address(0), path, mode, nullptr, dataset_id,
                      size_t{0});
}

int nc__create(const char* path, int mode, size_t initial_size, size_t* block_size,
               int* dataset_id) {
  return open_dataset("nc__create", __builtin_return_address(0), path, mode, block_size, dataset_id,
                      initial_size);
}

// The MPI handles are integers or pointers, which are passed in registers and forwarded unchanged.
int nc_create_par(const char* path, int mode, void* communicator, void* info, int* dataset_id) {
  return create_dataset("nc_create_par", __builtin_return_address(0), path, mode, communicator,
                        info, dataset_id);
}

int nc_create_par_fortran(const char* path, int mode, int communicator, int info, int* dataset_id) {
  return create_dataset("nc_create_par_fortran", __builtin_return_address(0), path, mode,
                        communicator, info, dataset_id);
}

int nc__create_mp(const char* path, int mode, size_t initial_size, int base_rank,
                  size_t* block_size, int* dataset_id) {
  return create_dataset("nc__create_mp", __builtin_return_address(0), path, mode, initial_size,
                        base_rank, block_size, dataset_id);
}

// Versions before 4.4 lack `parameters`. The last argument is then undefined, and only passed on.
int ncio_open(const char* path, int mode, uint64_t offset, size_t length, size_t* block_size,
              void* parameters, void* io, void** bytes) {
  const NetcdfLibrary library("ncio_open", __builtin_return_address(0));
  const int result =
      library.call_function(path, mode, offset, length, block_size, parameters, io, bytes);
  if (result != 0) return result;
  return replace_buffer(library,
                        {{offset, length}, block_size, static_cast<NetcdfIo**>(io), bytes});
}

int ncio_create(const char* path, int mode, size_t initial_size, uint64_t offset, size_t length,
                size_t* block_size, void* parameters, void* io, void** bytes) {
  const NetcdfLibrary library("ncio_create", __builtin_return_address(0));
  const int result = library.call_function(path, mode, initial_size, offset, length, block_size,
                                           parameters, io, bytes);
  if (result != 0) return result;
  return replace_buffer(library,
                        {{offset, length}, block_size, static_cast<NetcdfIo**>(io), bytes});
}

}  // extern "C"
#pragma GCC visibility pop
