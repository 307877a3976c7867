// The variables with which `ldfs run` protects MPI-IO implementations that the preload library
// cannot replace: a static one, one that RTLD_DEEPBIND binds, and PnetCDF's own driver. Each
// predicate takes a variable's value, which is empty if it is unset.
#pragma once

#include <algorithm>
#include <string_view>

namespace ldfs::preload {

// If it is "1", the user accepts the risk of such an implementation.
inline constexpr const char* kOptOutVariable = "LDFS_ALLOW_MPI_WITHOUT_PRELOAD";

// Without the hints in this file, which is relative to the installation prefix, ROMIO rewrites the
// gaps of a collective write.
inline constexpr const char* kRomioVariable = "ROMIO_HINTS";
inline constexpr const char* kFallbackHintsPath = "share/ldfs/romio-hints";

constexpr bool has_fallback_hints(std::string_view value) {
  return value.ends_with(kFallbackHintsPath);
}

// Without byte-range locks, Open MPI falls back to this component, which corrupts the file. The
// value lists the allowed components, or after "^" the excluded ones.
inline constexpr const char* kSharedPointerVariable = "OMPI_MCA_sharedfp";
inline constexpr std::string_view kUnsafeSharedPointer = "individual";

constexpr bool excludes_unsafe_shared_pointer(std::string_view value) {
  const bool is_listed = value.find(kUnsafeSharedPointer) != std::string_view::npos;
  return !value.empty() && value.starts_with('^') == is_listed;
}

// By default, PnetCDF 1.15 does not use MPI-IO. The last hint with a name counts.
inline constexpr const char* kPnetcdfVariable = "PNETCDF_HINTS";
inline constexpr std::string_view kPnetcdfDriverHint = "nc_driver=mpiio";

constexpr bool selects_mpi_io_driver(std::string_view value) {
  value.remove_prefix(std::min(value.rfind("nc_driver"), value.size()));
  return value.starts_with(kPnetcdfDriverHint);
}

}  // namespace ldfs::preload
