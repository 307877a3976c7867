// The interface between the preload library and its MPI-IO backends, libldfs_mpiio_ABI.so.
#pragma once

#include <strings.h>

#include <atomic>
#include <cstring>
#include <initializer_list>

// The MPI_File_* functions that a backend implements, apart from open, close, reads and writes.
#define LDFS_FOR_EACH_MPI_CONTROL_CALL(APPLY) \
  APPLY(get_amode)                            \
  APPLY(get_atomicity)                        \
  APPLY(get_byte_offset)                      \
  APPLY(get_group)                            \
  APPLY(get_position)                         \
  APPLY(get_position_shared)                  \
  APPLY(get_size)                             \
  APPLY(get_view)                             \
  APPLY(preallocate)                          \
  APPLY(seek)                                 \
  APPLY(seek_shared)                          \
  APPLY(set_atomicity)                        \
  APPLY(set_size)                             \
  APPLY(set_view)                             \
  APPLY(sync)

// The MPI_* functions that a backend serves while it has requests.
#define LDFS_FOR_EACH_MPI_COMPLETION_CALL(APPLY) \
  APPLY(Request_free)                            \
  APPLY(Request_get_status)                      \
  APPLY(Request_get_status_all)                  \
  APPLY(Request_get_status_any)                  \
  APPLY(Request_get_status_some)                 \
  APPLY(Test)                                    \
  APPLY(Testall)                                 \
  APPLY(Testany)                                 \
  APPLY(Testsome)                                \
  APPLY(Wait)                                    \
  APPLY(Waitall)                                 \
  APPLY(Waitany)                                 \
  APPLY(Waitsome)

namespace ldfs::preload {

// The result of a backend's "open" for a file that the MPI library must open.
inline constexpr int kNotOnMount = -1;

struct MpiBackend {
  // Returns the backend's object for an MPI_File, or null for a file of another file system.
  void* (*find_file)(void* handle);
  // Returns the implementation of MPI_File_NAME or MPI_NAME. If its first parameter is an MPI_File,
  // it takes the result of `find_file` instead.
  void* (*find_function)(const char* name);
  std::atomic<size_t> request_count;  // Of nonblocking calls.
};

// Returns the path in an MPI file name, which may select a ROMIO driver as in "ufs:/path".
inline const char* remove_driver_prefix(const char* name) {
  for (const char* prefix : {"ufs:", "nfs:", "lustre:", "gpfs:", "panfs:", "xfs:"}) {
    if (strncasecmp(name, prefix, std::strlen(prefix)) == 0) return name + std::strlen(prefix);
  }
  return name;
}

}  // namespace ldfs::preload

// `mpi_library` is a handle of dlopen().
extern "C" [[gnu::visibility("default")]] void ldfs_mpiio_initialize(
    void* mpi_library, ldfs::preload::MpiBackend* backend);
