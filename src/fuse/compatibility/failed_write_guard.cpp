#include "fuse/compatibility/failed_write_guard.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "preload/mpi_environment.h"

namespace ldfs {
namespace {

constexpr std::array kGuardedRuntimes = {"libgfortran", "libFortranRuntime", "libflang_rt"};
// Those of Intel, NVIDIA, AMD and Cray.
constexpr std::array kUnguardedRuntimes = {"libifcore", "libnvf.so", "libpgf90", "libflang.so",
                                           "libf.so"};

// A file of another file system can have the same inode number.
Task<bool> is_descriptor_of(CallerReader& callers, pid_t thread_id, int descriptor, InodeId inode) {
  constexpr std::string_view kMountKey = "\nmnt_id:\t";
  const auto text = co_await callers.read_file(thread_id, fmt::format("fdinfo/{}", descriptor));
  if (!text.ok() || text->find(fmt::format("\nino:\t{}\n", inode)) == std::string::npos)
    co_return false;
  const size_t key_index = text->find(kMountKey);
  const auto mounts = co_await callers.read_file(thread_id, "mountinfo");
  if (key_index == std::string::npos || !mounts.ok()) co_return false;
  const size_t id_index = key_index + kMountKey.size();
  const std::string prefix = text->substr(id_index, text->find('\n', id_index) - id_index) + " ";
  std::istringstream lines(*mounts);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(prefix)) co_return line.find(" - fuse.ldfs ") != std::string::npos;
  }
  co_return false;
}

}  // namespace

Task<bool> may_ignore_failed_write(CallerReader& callers, pid_t thread_id, InodeId inode) {
  if (!is_program_visible(thread_id)) co_return true;
  // A log has no other writer's records past its end. numpy and R load such a runtime too.
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    if (co_await is_descriptor_of(callers, thread_id, descriptor, inode)) co_return false;
  }
  const StatusOr<MemoryMap> map = co_await callers.read_memory_map(thread_id);
  if (!map.ok()) co_return true;
  const auto is_mapped = [&map](const char* prefix) { return has_mapping_of(*map, prefix); };
  co_return std::ranges::any_of(kUnguardedRuntimes, is_mapped) ||
      (!is_mapped(preload::kPreloadLibraryName) &&
       std::ranges::any_of(kGuardedRuntimes, is_mapped));
}

}  // namespace ldfs
