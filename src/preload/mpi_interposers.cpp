// The MPI_File_* functions, for any ABI: each has at most six integer or pointer arguments, which
// are passed in registers and forwarded unchanged. The first call loads the backend for the ABI.
#include <dlfcn.h>
#include <pthread.h>

#include <atomic>

#include "preload/fatal_error.h"
#include "preload/loaded_objects.h"
#include "preload/mount_lookup.h"
#include "preload/mpi_backend.h"

namespace ldfs::preload {
namespace {

using MpiFunction = int (*)(void*, void*, void*, void*, void*, void*);

struct MpiCall {
  const char* symbol;  // PMPI_File_NAME
  std::atomic<void*> library_function = nullptr;
  std::atomic<void*> backend_function = nullptr;
};

pthread_once_t load_flag = PTHREAD_ONCE_INIT;
void* mpi_library = nullptr;
MpiBackend backend{};
PathBuffer load_error{};  // Why `backend` is empty.

const char* detect_abi() {
  // From version 5, both libraries have a second build, with the standard's own ABI.
  const auto get_abi_version =
      reinterpret_cast<int (*)(int*, int*)>(dlsym(mpi_library, "PMPI_Abi_get_version"));
  int major_version = -1;
  int minor_version = -1;
  if (get_abi_version) get_abi_version(&major_version, &minor_version);
  if (major_version > 0) return nullptr;
  if (dlsym(mpi_library, "ompi_mpi_comm_world")) return "openmpi";
  return dlsym(mpi_library, "MPIR_Dup_fn") ? "mpich" : nullptr;
}

// Returns the reason of a failure.
const char* load_backend() {
  const char* const abi = detect_abi();
  if (!abi) return "the MPI library has neither the MPICH nor the Open MPI ABI";
  // The backend's undefined symbols must find a library that was loaded with RTLD_LOCAL.
  Dl_info object{};
  dladdr(dlsym(mpi_library, "PMPI_File_open"), &object);
  dlopen(object.dli_fname, RTLD_LAZY | RTLD_NOLOAD | RTLD_GLOBAL);

  PathBuffer path;
  std::snprintf(path.data(), path.size(), "$ORIGIN/libldfs_mpiio_%s.so", abi);
  void* const library = dlopen(path.data(), RTLD_NOW);
  void* const initialize = library ? dlsym(library, "ldfs_mpiio_initialize") : nullptr;
  if (!initialize) return dlerror();
  reinterpret_cast<decltype(&ldfs_mpiio_initialize)>(initialize)(mpi_library, &backend);
  return "";
}

// `ldfs run` sets these hints for a statically linked ROMIO, whose calls never arrive here. They
// would slow down other file systems.
void remove_fallback_hints() {
  const char* const path = std::getenv("ROMIO_HINTS");
  if (path != nullptr && std::string_view(path).ends_with(kFallbackHintsPath))
    unsetenv("ROMIO_HINTS");
}

bool has_backend() {
  pthread_once(&load_flag, [] {
    // Profilers also define the second name, and stub libraries may lack the first.
    mpi_library = open_hidden_library("PMPI_File_get_info", nullptr);
    if (!mpi_library) mpi_library = open_hidden_library("MPI_File_open", nullptr);
    if (!mpi_library) exit_with_error("no loaded library defines MPI_File_open");
    remove_fallback_hints();
    std::snprintf(load_error.data(), load_error.size(), "%s", load_backend());
  });
  return backend.find_file != nullptr;
}

MpiFunction get_function(MpiCall& call, bool is_for_backend) {
  std::atomic<void*>& function = is_for_backend ? call.backend_function : call.library_function;
  if (!function) {
    function = is_for_backend ? backend.find_function(call.symbol + std::strlen("PMPI_File_"))
                              : dlsym(mpi_library, call.symbol);
    if (!function) function = dlsym(mpi_library, call.symbol + std::strlen("P"));
    if (!function) exit_with_error("the MPI library does not define %s", call.symbol);
  }
  return reinterpret_cast<MpiFunction>(function.load());
}

// Each of these selects the function for a call from its first two arguments.

MpiFunction route_open(MpiCall& call, void* /*communicator*/, void* name) {
  const auto* const path = static_cast<const char*>(name);
  // Without the ABI, there is no way to return an error class or a null handle.
  if (!has_backend() && path != nullptr && find_mount_path(remove_driver_prefix(path))) {
    exit_with_error("MPI_File_open of %s is not supported: %s", path, load_error.data());
  }
  return get_function(call, has_backend());
}

MpiFunction route_close(MpiCall& call, void* /*handle*/, void* /*unused*/) {
  return get_function(call, has_backend());
}

MpiFunction route_by_handle(MpiCall& call, void*& handle, void* /*argument*/) {
  void* const file = has_backend() ? backend.find_file(handle) : nullptr;
  if (file) handle = file;
  return get_function(call, file != nullptr);
}

}  // namespace
}  // namespace ldfs::preload

// Fortran bindings and profilers call the PMPI names.
#define LDFS_DEFINE_ROUTED_CALL(name, route)                                              \
  int PMPI_File_##name(void* first, void* second, void* third, void* fourth, void* fifth, \
                       void* sixth) {                                                     \
    static constinit ldfs::preload::MpiCall call{"PMPI_File_" #name};                     \
    const auto function = ldfs::preload::route(call, first, second);                      \
    return function(first, second, third, fourth, fifth, sixth);                          \
  }                                                                                       \
  [[gnu::alias("PMPI_File_" #name)]] decltype(PMPI_File_##name) MPI_File_##name;

#define LDFS_DEFINE_CALL(name) LDFS_DEFINE_ROUTED_CALL(name, route_by_handle)

#define LDFS_DEFINE_COUNTED_CALL(name) LDFS_DEFINE_CALL(name) LDFS_DEFINE_CALL(name##_c)

#define LDFS_DEFINE_COLLECTIVE_CALLS(name) \
  LDFS_DEFINE_COUNTED_CALL(name)           \
  LDFS_DEFINE_COUNTED_CALL(name##_begin)   \
  LDFS_DEFINE_CALL(name##_end)

#define LDFS_DEFINE_DATA_CALLS(operation)          \
  LDFS_DEFINE_COUNTED_CALL(operation)              \
  LDFS_DEFINE_COUNTED_CALL(operation##_at)         \
  LDFS_DEFINE_COUNTED_CALL(operation##_shared)     \
  LDFS_DEFINE_COUNTED_CALL(i##operation)           \
  LDFS_DEFINE_COUNTED_CALL(i##operation##_at)      \
  LDFS_DEFINE_COUNTED_CALL(i##operation##_shared)  \
  LDFS_DEFINE_COUNTED_CALL(i##operation##_all)     \
  LDFS_DEFINE_COUNTED_CALL(i##operation##_at_all)  \
  LDFS_DEFINE_COLLECTIVE_CALLS(operation##_all)    \
  LDFS_DEFINE_COLLECTIVE_CALLS(operation##_at_all) \
  LDFS_DEFINE_COLLECTIVE_CALLS(operation##_ordered)

#pragma GCC visibility push(default)
extern "C" {
LDFS_DEFINE_ROUTED_CALL(open, route_open)
LDFS_DEFINE_ROUTED_CALL(close, route_close)
LDFS_FOR_EACH_MPI_CONTROL_CALL(LDFS_DEFINE_CALL)
LDFS_DEFINE_DATA_CALLS(read)
LDFS_DEFINE_DATA_CALLS(write)
}
#pragma GCC visibility pop
