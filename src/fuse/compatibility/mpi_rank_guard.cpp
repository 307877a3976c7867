#include "fuse/compatibility/mpi_rank_guard.h"

#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "preload/mpi_environment.h"

namespace ldfs {
namespace {

using preload::kOptOutVariable;
using preload::kPreloadLibraryName;

// A string of ROMIO and one of Open MPI's MPI-IO. The halves are separate so that the ldfs
// executable contains neither string.
constexpr std::array<std::array<const char*, 2>, 2> kMpiIoMarkers = {
    {{"ADIOI_GEN_WRITE", "CONTIG"}, {"common_ompio", "_file_open"}}};
constexpr size_t kMaxMarkerLength = 32;
constexpr size_t kScanBufferSize = 4 * kMiB;

// The other errors, such as a timeout, say nothing about the caller.
bool is_hidden(const Status& status) {
  const int error_number = get_errno(status);
  return error_number == ESRCH || error_number == ENOENT || error_number == EACCES ||
         error_number == EPERM;
}

Status make_unknown_caller_error(const Status& status) {
  return make_error(EIO, "a change by a process that may be a rank of an MPI job: {}",
                    get_message(status));
}

bool contains_mpi_io_marker(std::string_view bytes) {
  return std::ranges::any_of(kMpiIoMarkers, [bytes](const auto& halves) {
    return bytes.find(std::string(halves[0]) + halves[1]) != std::string_view::npos;
  });
}

}  // namespace

bool is_launched_as_rank(std::string_view environment) {
  return preload::has_rank_variables(
      [environment](const char* name) { return find_variable(environment, name); });
}

bool allows_mpi_without_preload(std::string_view environment) {
  return find_variable(environment, kOptOutVariable) == "1";
}

Task<Status> MpiRankGuard::check_writer(pid_t thread_id, Duration timeout) {
  const StatusOr<std::string> environment =
      co_await callers_.read_file(thread_id, "environ", timeout);
  if (!environment.ok()) {
    co_return is_hidden(environment.status()) ? OkStatus()
                                              : make_unknown_caller_error(environment.status());
  }
  if (!is_launched_as_rank(*environment) || allows_mpi_without_preload(*environment))
    co_return OkStatus();
  const StatusOr<MemoryMap> map = co_await callers_.read_memory_map(thread_id, timeout);
  if (!map.ok()) co_return make_unknown_caller_error(map.status());
  const bool has_shared_mpi =
      std::ranges::any_of(*map, preload::is_mpi_library, &MemoryMapping::path);
  std::string remedy;
  if (has_mapping_of(*map, kPreloadLibraryName)) {
    // That library refuses the opens of a static MPI library itself.
    if (!has_shared_mpi ||
        !has_mapping_of(*map, fmt::format("memfd:{}", preload::kDeepBindingName)))
      co_return OkStatus();
    remedy = "load its MPI library without RTLD_DEEPBIND";
  } else if (has_shared_mpi ||
             co_await thread_.run([this, thread_id] { return has_static_mpi_io(thread_id); })) {
    remedy = fmt::format(
        "it lacks {}, so start each rank with `ldfs run --`, inside its container if it has one, "
        "and link it with a shared MPI library",
        kPreloadLibraryName);
  } else {
    co_return OkStatus();
  }
  co_return make_error(
      EPERM,
      "a change by a rank of an MPI job whose own MPI-IO could overwrite the bytes "
      "of other ranks; {}; or set {}=1 in its environment to accept that risk",
      remedy, kOptOutVariable);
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
