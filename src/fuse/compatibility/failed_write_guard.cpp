#include "fuse/compatibility/failed_write_guard.h"

#include <unistd.h>

#include <algorithm>
#include <array>

#include "preload/mpi_environment.h"

namespace ldfs {
namespace {

constexpr std::array kGuardedRuntimes = {"libgfortran", "libFortranRuntime", "libflang_rt"};
// Those of Intel, NVIDIA, AMD and Cray.
constexpr std::array kUnguardedRuntimes = {"libifcore", "libnvf.so", "libpgf90", "libflang.so",
                                           "libf.so"};

}  // namespace

Task<bool> may_ignore_failed_write(CallerReader& callers, pid_t thread_id, InodeId inode) {
  if (!is_program_visible(thread_id)) co_return true;
  // A log has no other writer's records past its end. numpy and R load such a runtime too.
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    if (co_await callers.is_descriptor_of(thread_id, descriptor, inode)) co_return false;
  }
  const StatusOr<MemoryMap> map = co_await callers.read_memory_map(thread_id);
  if (!map.ok()) co_return true;
  const auto is_mapped = [&map](const char* prefix) { return has_mapping_of(*map, prefix); };
  co_return std::ranges::any_of(kUnguardedRuntimes, is_mapped) ||
      (!is_mapped(preload::kPreloadLibraryName) &&
       std::ranges::any_of(kGuardedRuntimes, is_mapped));
}

}  // namespace ldfs
