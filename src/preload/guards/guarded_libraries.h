// How the guards recognize each library.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace ldfs::preload {

// An index into kLibrarySignatures.
enum class GuardedLibrary : uint8_t {
  kGfortran,
  kFlang,
  kNetcdf,
  kNumpy,
  kPnetcdf,
  kHdf5,
  kRomio,
  kOpenMpiIo,
  kPnetcdfDriver,
};

struct LibrarySignature {
  std::string_view marker;         // In a read-only segment of every copy, also a stripped one.
  std::string_view import_prefix;  // Starts the name of a function that every copy calls.
};

inline constexpr auto kLibrarySignatures = std::to_array<LibrarySignature>({
    {"GFORTRAN_UNBUFFERED_PRECONNECTED", "ftruncate"},
    {"fatal Fortran runtime error", "ftruncate"},
    {"NetCDF: Not a valid ID", "unlink"},
    {"numpy.ndarray", "PyErr_"},
    {"ncmpio_", "MPI_"},          // Function names in error messages.
    {"H5FDsec2.c", "ftruncate"},  // The default driver's source file, in error messages.
    {"/etc/romio-hints", "ftruncate"},
    {"Priority of the fs ufs component", "mca_"},
    {"gio_open.c", "MPI_"},
});
static_assert(kLibrarySignatures.size() == static_cast<size_t>(GuardedLibrary::kPnetcdfDriver) + 1);

}  // namespace ldfs::preload
