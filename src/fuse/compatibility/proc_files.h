// The mount's interface to /proc. A StatusOr result has the reason why /proc does not show a
// thread.
#pragma once

#include <sys/types.h>

#include <optional>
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

// `environment` has the contents of /proc/TID/environ.
std::optional<std::string_view> find_variable(std::string_view environment, std::string_view name);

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
bool has_mapping_of(const MemoryMap& map, std::string_view file_name_prefix);

// Fails, with the remedy in its message, if /proc can hide callers of a mount of this process.
Status check_caller_visibility(bool serves_other_users);

// The remaining functions serve decisions that have a safe default, and return that default if
// /proc does not show the thread: 0 or false, unless they state another.
int read_status_flags(pid_t thread_id, int descriptor);
bool has_file_size_limit(pid_t thread_id);
bool is_io_uring_thread(pid_t thread_id);  // A worker, or the one that polls a queue.
bool is_io_uring_worker(pid_t thread_id);
bool is_program_visible(pid_t thread_id);

// Returns the soft RLIMIT_FSIZE, unless it is unknown.
std::optional<uint64_t> read_file_size_limit(pid_t thread_id);
// The same, from the contents of /proc/TID/limits.
std::optional<uint64_t> parse_file_size_limit(std::string_view limits);

// Returns the file offset, which a running call has not advanced yet, if `descriptor` has `inode`.
std::optional<uint64_t> read_file_offset(pid_t thread_id, int descriptor, uint64_t inode);

constexpr uint64_t get_signal_bit(int signal_number) { return uint64_t{1} << (signal_number - 1); }
struct SignalMasks {
  // Those that the thread will receive when its call returns. The kernel turns a fatal signal
  // without a core dump into SIGKILL.
  uint64_t pending = 0;
  uint64_t caught_or_ignored = 0;
};
// `deferred_signals` count as not blocked.
SignalMasks read_signal_masks(pid_t thread_id, uint64_t deferred_signals = 0);
// Returns 0 for a thread in another pid namespace.
uint32_t read_process_id(pid_t thread_id);

}  // namespace ldfs
