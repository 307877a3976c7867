// How the preload library and the mount recognize an MPI-IO implementation that ldfs cannot
// replace: a static one, one that RTLD_DEEPBIND binds, and PnetCDF's own driver. Also the variables
// with which `ldfs run` limits their hazards. Each predicate on a `value` takes a variable's value,
// which is empty if it is unset.
#pragma once

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>

namespace ldfs::preload {

inline constexpr const char* kPreloadLibraryName = "libldfs_preload.so";

// gfortran repeats a refused open with O_RDONLY, and keeps the other two flags.
constexpr bool can_open_change_file(int flags) {
  return (flags & O_ACCMODE) != O_RDONLY || (flags & (O_CREAT | O_TRUNC)) != 0;
}

// Whether an MPI launcher has started the process, or one of its ancestors. `find_variable` takes
// a name, and returns a std::optional<std::string_view>.
bool has_rank_variables(const auto& find_variable) {
  // Set by the mpiexec of Open MPI, MPICH and Intel MPI, MVAPICH, and Cray.
  constexpr std::array kMpiexecVariables = {"OMPI_COMM_WORLD_RANK", "MPI_LOCALRANKID",
                                            "MV2_COMM_WORLD_RANK", "PALS_RANKID", "ALPS_APP_PE"};
  // Also set by the launchers of resource managers, such as srun. A batch script has none.
  constexpr std::array kProcessManagerVariables = {"PMI_RANK", "PMIX_RANK", "PMI_ID"};
  const auto is_set = [&](const char* name) { return find_variable(name).has_value(); };
  if (std::ranges::any_of(kMpiexecVariables, is_set)) return true;
  // srun also starts serial programs and interactive shells, as a step of one task.
  return std::ranges::any_of(kProcessManagerVariables, is_set) &&
         (find_variable("SLURM_STEP_NUM_TASKS") != "1" ||
          find_variable("PMI_SIZE").value_or("1") != "1");
}

constexpr bool has_file_name_prefix(std::string_view path, std::string_view prefix) {
  path.remove_prefix(path.rfind('/') + 1);
  return path.starts_with(prefix);
}

constexpr bool is_mpi_library(std::string_view path) {
  return std::ranges::any_of(
      std::array{"libmpi.so", "libmpi_", "libmpich"},
      [path](const char* prefix) { return has_file_name_prefix(path, prefix); });
}

// The calls of a library that RTLD_DEEPBIND has loaded bypass the preload library. While that may
// apply to the MPI library, the process maps a memfd with this name, which /proc shows to the
// mount.
inline constexpr const char* kDeepBindingName = "ldfs-deep-binding";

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
