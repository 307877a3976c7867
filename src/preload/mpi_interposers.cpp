// The MPI_File_*, wait and test functions, for any ABI: each has at most six integer or pointer
// arguments, which are passed in registers and forwarded unchanged. The first call loads the
// backend for the ABI.
#include <dlfcn.h>
#include <pthread.h>

#include <array>
#include <atomic>
#include <cstdio>
#include <cstring>
#include <string_view>
#include <tuple>

#include "preload/guards/loaded_objects.h"
#include "preload/guards/mpi_io_guard.h"
#include "preload/messages.h"
#include "preload/mount_lookup.h"
#include "preload/mpi_backend.h"
#include "preload/next_function.h"

namespace ldfs::preload {
namespace {

using MpiFunction = int (*)(void*, void*, void*, void*, void*, void*);

// One of the names of a function.
struct MpiSymbol {
  const char* name;
  // Serves the same call without a profiler. Null for that function's own symbol.
  MpiFunction direct_function = nullptr;
  std::atomic<bool> is_resolved = false;
  std::atomic<MpiFunction> profiler_function = nullptr;  // Passes every call back to this library.
  std::atomic<MpiFunction> next_function = nullptr;      // For calls that do not concern ldfs.
  std::atomic<MpiFunction> backend_function = nullptr;
};

struct MpiCall {
  MpiSymbol& symbol;
  std::array<void*, 6> arguments;

  int run(MpiFunction function) const { return std::apply(function, arguments); }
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

// Whether `function` is a wrapper in a linked profiler, whose own call arrives in this library.
bool connect_profiler(const MpiSymbol& symbol, const void* function) {
  std::array<char, 64> variable_name;
  std::snprintf(variable_name.data(), variable_name.size(), "__real_P%s",
                std::strchr(symbol.name, 'M'));
  // Darshan defines both names, and finds the MPI library with dlsym() unless this variable is set.
  if (void* const variable = find_symbol_beside(function, variable_name.data())) {
    *static_cast<MpiFunction*>(variable) = symbol.direct_function;
    return true;
  }
  return imports_symbol(function, std::strchr(variable_name.data(), 'P'));
}

void* find_next_function(const char* name) {
  void* const library = open_hidden_library(name, nullptr);
  return library ? dlsym(library, name) : nullptr;
}

void resolve_symbol(MpiSymbol& symbol) {
  void* function = nullptr;
  if (symbol.direct_function) {
    function = find_next_function(symbol.name);
    // Stub libraries lack the PMPI names.
    if (!function) function = find_next_function(std::strchr(symbol.name, 'M'));
    if (function && connect_profiler(symbol, function)) {
      symbol.profiler_function = reinterpret_cast<MpiFunction>(function);
    }
  } else {
    has_backend();
    function = dlsym(mpi_library, symbol.name);
  }
  symbol.next_function = reinterpret_cast<MpiFunction>(function);
  symbol.is_resolved = true;
}

int run_in_library(const MpiCall& call) {
  const MpiFunction function = call.symbol.next_function;
  if (!function) exit_with_error("the MPI library does not define %s", call.symbol.name);
  return call.run(function);
}

int run_in_backend(const MpiCall& call) {
  std::atomic<MpiFunction>& function = call.symbol.backend_function;
  if (!function) {
    const char* name = std::strchr(call.symbol.name, '_') + 1;
    if (std::string_view(name).starts_with("File_")) name = std::strchr(name, '_') + 1;
    function = reinterpret_cast<MpiFunction>(backend.find_function(name));
  }
  return call.run(function);
}

// Each of these runs a call in the backend or in the MPI library.

int route_open(MpiCall& call) {
  if (has_backend()) {
    const int result = run_in_backend(call);
    return result == kNotOnMount ? run_in_library(call) : result;
  }
  const auto* const path = static_cast<const char*>(call.arguments[1]);
  // Without the ABI, there is no way to return an error class or a null handle.
  if (path != nullptr && find_mount_path(remove_driver_prefix(path))) {
    exit_with_error("MPI_File_open of %s is not supported: %s", path, load_error.data());
  }
  return run_in_library(call);
}

int route_close(MpiCall& call) {
  auto* const handle = static_cast<void**>(call.arguments[0]);
  const bool is_on_mount =
      has_backend() && handle != nullptr && backend.find_file(*handle) != nullptr;
  return is_on_mount ? run_in_backend(call) : run_in_library(call);
}

int route_to_backend(MpiCall& call) {
  return has_backend() ? run_in_backend(call) : run_in_library(call);
}

int route_by_handle(MpiCall& call) {
  void* const file = has_backend() ? backend.find_file(call.arguments[0]) : nullptr;
  if (!file) return run_in_library(call);
  call.arguments[0] = file;
  return run_in_backend(call);
}

// This loads no backend, so that a program without MPI-IO pays only for one more call.
int route_completion(MpiCall& call) {
  return backend.request_count > 0 ? run_in_backend(call) : run_in_library(call);
}

int run_call(MpiCall call, int (*route)(MpiCall&)) {
  if (!call.symbol.is_resolved) resolve_symbol(call.symbol);
  const MpiFunction profiler_function = call.symbol.profiler_function;
  return profiler_function ? call.run(profiler_function) : route(call);
}

}  // namespace
}  // namespace ldfs::preload

#define LDFS_DEFINE_FUNCTION(function, route, ...)                                               \
  int function(void* first, void* second, void* third, void* fourth, void* fifth, void* sixth) { \
    using namespace ldfs::preload;                                                               \
    static constinit MpiSymbol symbol{__VA_ARGS__};                                              \
    return run_call({symbol, {first, second, third, fourth, fifth, sixth}}, route);              \
  }

// Fortran bindings and profilers call the PMPI names.
#define LDFS_DEFINE_NAMES(name, route)                                           \
  static LDFS_DEFINE_FUNCTION(run_direct_##name, route, "PMPI_" #name)           \
      LDFS_DEFINE_FUNCTION(PMPI_##name, route, "PMPI_" #name, run_direct_##name) \
          LDFS_DEFINE_FUNCTION(MPI_##name, route, "MPI_" #name, run_direct_##name)

#define LDFS_DEFINE_CALL(name) LDFS_DEFINE_NAMES(File_##name, route_by_handle)

#define LDFS_DEFINE_COMPLETION_CALL(name) LDFS_DEFINE_NAMES(name, route_completion)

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

// NOLINTBEGIN(misc-use-anonymous-namespace): a namespace would not hide a function with C linkage.
#pragma GCC visibility push(default)
extern "C" {
// The loader takes the caller's search path and $ORIGIN from the return address.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc uses reserved names.
void* dlopen(const char* path, int flags) noexcept {
  ldfs::preload::record_library_load(flags);
  const auto next = ldfs::preload::get_next_function<dlopen>("dlopen");
  [[clang::musttail]] return next(path, flags);
}

LDFS_DEFINE_NAMES(File_open, route_open)
LDFS_DEFINE_NAMES(File_close, route_close)
LDFS_DEFINE_NAMES(File_create_errhandler, route_to_backend)
LDFS_FOR_EACH_MPI_CONTROL_CALL(LDFS_DEFINE_CALL)
LDFS_FOR_EACH_MPI_COMPLETION_CALL(LDFS_DEFINE_COMPLETION_CALL)
LDFS_DEFINE_DATA_CALLS(read)
LDFS_DEFINE_DATA_CALLS(write)
}
#pragma GCC visibility pop
// NOLINTEND(misc-use-anonymous-namespace)
