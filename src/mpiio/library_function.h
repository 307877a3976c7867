#pragma once

#include <dlfcn.h>

namespace ldfs::mpiio {

inline void* mpi_library = nullptr;  // A handle of dlopen().

}  // namespace ldfs::mpiio

// The MPI library's own definition of a function that the preload library hides.
#define LDFS_LIBRARY_FUNCTION(name)                                                              \
  [] {                                                                                           \
    static const auto function = reinterpret_cast<decltype(&(name))>(dlsym(mpi_library, #name)); \
    return function;                                                                             \
  }()
