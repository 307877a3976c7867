// The mount's interface to /proc. Each function reports why /proc does not show a thread.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "common/status.h"

namespace ldfs {

// Returns "/proc/TID/`name`". Fails with ESRCH if `thread_id` is 0, which FUSE passes for a thread
// outside this process's pid namespace, or if /proc shows another pid namespace.
StatusOr<std::string> get_proc_path(pid_t thread_id, std::string_view name);
// Also fails if /proc hides the thread, or this process may not read that file.
StatusOr<std::string> read_proc_file(pid_t thread_id, std::string_view name);

// Returns the supplementary groups of the thread that has sent a request as `uid`.
StatusOr<std::vector<uint32_t>> read_supplementary_gids(pid_t thread_id, uid_t uid);
// The same, from the contents of /proc/TID/status. Fails with ESRCH unless `uid` is one of the
// thread's uids: overlayfs, for example, sends its requests with the credentials of its mounter.
StatusOr<std::vector<uint32_t>> parse_supplementary_gids(std::string_view status, uid_t uid);

// A line of /proc/TID/maps.
struct MemoryMapping {
  uint64_t begin = 0;
  uint64_t end = 0;
  uint64_t file_offset = 0;
  uint64_t inode = 0;
  std::string path;  // Empty for an anonymous mapping.
};
using MemoryMap = std::vector<MemoryMapping>;
MemoryMap parse_memory_map(std::string_view text);

// Fails, with the remedy in its message, if /proc can hide callers of a mount of this process.
Status check_caller_visibility(bool serves_other_users);

}  // namespace ldfs
