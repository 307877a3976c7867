#include "fuse/compatibility/mpi_rank_guard.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "preload/mpi_environment.h"

namespace ldfs {
namespace {

using preload::kOptOutVariable;

constexpr const char* kPreloadLibraryName = "libldfs_preload.so";

// Set by the mpiexec of Open MPI, MPICH and Intel MPI, MVAPICH, and Cray.
constexpr std::array kMpiexecVariables = {"OMPI_COMM_WORLD_RANK", "MPI_LOCALRANKID",
                                          "MV2_COMM_WORLD_RANK", "PALS_RANKID", "ALPS_APP_PE"};
// Also set by the launchers of resource managers, such as srun. A batch script has none.
constexpr std::array kProcessManagerVariables = {"PMI_RANK", "PMIX_RANK", "PMI_ID"};
constexpr std::array kMpiLibraryPrefixes = {"libmpi.so", "libmpi_", "libmpich"};

// A string of ROMIO and one of Open MPI's MPI-IO. The halves are separate so that the ldfs
// executable contains neither string.
constexpr std::array<std::array<const char*, 2>, 2> kMpiIoMarkers = {
    {{"ADIOI_GEN_WRITE", "CONTIG"}, {"common_ompio", "_file_open"}}};
constexpr size_t kMaxMarkerLength = 32;
constexpr size_t kScanBufferSize = 4 * kMiB;

bool maps_library(const MemoryMap& map, std::string_view prefix) {
  return std::ranges::any_of(map, [prefix](const MemoryMapping& mapping) {
    return std::string_view(mapping.path).substr(mapping.path.rfind('/') + 1).starts_with(prefix);
  });
}

// A fully static program cannot load the library, so `ldfs run` protects it with variables.
bool has_variables_of_ldfs_run(std::string_view environment) {
  const auto get_value = [environment](const char* name) {
    return find_variable(environment, name).value_or("");
  };
  return get_value("LD_PRELOAD").find(kPreloadLibraryName) != std::string_view::npos &&
         preload::has_fallback_hints(get_value(preload::kRomioVariable)) &&
         preload::excludes_unsafe_shared_pointer(get_value(preload::kSharedPointerVariable)) &&
         preload::selects_mpi_io_driver(get_value(preload::kPnetcdfVariable));
}

bool contains_mpi_io_marker(std::string_view bytes) {
  return std::ranges::any_of(kMpiIoMarkers, [bytes](const auto& halves) {
    return bytes.find(std::string(halves[0]) + halves[1]) != std::string_view::npos;
  });
}

}  // namespace

bool is_launched_as_rank(std::string_view environment) {
  const auto is_set = [environment](const char* name) {
    return find_variable(environment, name).has_value();
  };
  if (std::ranges::any_of(kMpiexecVariables, is_set)) return true;
  // srun also starts serial programs and interactive shells, as a step of one task.
  const auto task_count = find_variable(environment, "SLURM_STEP_NUM_TASKS");
  return std::ranges::any_of(kProcessManagerVariables, is_set) &&
         (task_count != "1" || find_variable(environment, "PMI_SIZE").value_or("1") != "1");
}

bool allows_mpi_without_preload(std::string_view environment) {
  return find_variable(environment, kOptOutVariable) == "1";
}

Task<Status> MpiRankGuard::check_writer(pid_t thread_id) {
  const std::string environment = (co_await callers_.read_file(thread_id, "environ")).value_or("");
  if (!is_launched_as_rank(environment) || allows_mpi_without_preload(environment))
    co_return OkStatus();
  const StatusOr<MemoryMap> map = co_await callers_.read_memory_map(thread_id);
  if (!map.ok() || maps_library(*map, kPreloadLibraryName)) co_return OkStatus();
  const bool has_shared_mpi = std::ranges::any_of(
      kMpiLibraryPrefixes, [&](const char* prefix) { return maps_library(*map, prefix); });
  if (!has_shared_mpi &&
      (has_variables_of_ldfs_run(environment) ||
       !co_await thread_.run([this, thread_id] { return has_static_mpi_io(thread_id); }))) {
    co_return OkStatus();
  }
  co_return make_error(
      EPERM,
      "an open for writing by a rank of an MPI job without {}, whose MPI-IO could overwrite the "
      "bytes of other ranks; start each rank with `ldfs run --`, inside its container if it has "
      "one, and for a static program do not override ROMIO_HINTS, OMPI_MCA_sharedfp or PnetCDF's "
      "nc_driver; or set {}=1 in its environment to accept that risk",
      kPreloadLibraryName, kOptOutVariable);
}

bool MpiRankGuard::has_static_mpi_io(pid_t thread_id) {
  const std::string path = get_proc_path(thread_id, "exe").value_or("");
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return false;
  const std::tuple executable(status.st_dev, status.st_ino, status.st_size, status.st_ctim.tv_sec,
                              status.st_ctim.tv_nsec);
  if (last_executable_ == executable) return last_result_;
  std::ifstream file(path, std::ios::binary);
  std::string buffer(kScanBufferSize, '\0');
  bool is_found = false;
  for (off_t offset = 0; !is_found && file.seekg(offset);
       offset += kScanBufferSize - kMaxMarkerLength) {
    file.read(buffer.data(), kScanBufferSize);
    is_found = contains_mpi_io_marker({buffer.data(), static_cast<size_t>(file.gcount())});
  }
  if (!is_found && (!file.is_open() || file.bad())) return false;
  last_executable_ = executable;
  last_result_ = is_found;
  return is_found;
}

}  // namespace ldfs
