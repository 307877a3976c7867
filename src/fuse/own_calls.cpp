#include "fuse/own_calls.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>

#include "common/file_descriptor.h"

namespace ldfs {

OwnCalls::OwnCalls(EventLoop& loop, int device, std::string mount_point)
    : clock_(loop.get_runtime().clock),
      mount_point_(std::move(mount_point)),
      change_thread_(loop, device),
      query_thread_(loop, device),
      size_thread_(loop, device),
      open_thread_(loop, device) {}

Task<bool> OwnCalls::change_attributes(InodeId inode) {
  return change_thread_.run(
      [path = make_path({inode}, /*name_index=*/0)] { return chown(path.c_str(), -1, -1) == 0; });
}

// If the kernel discards the first reply for an outdated one, it discards all other outdated ones
// too.
Task<> OwnCalls::query_attributes(Target target, Duration timeout) {
  const auto query_twice = [path = make_path(target, /*name_index=*/1)] {
    struct stat status{};
    stat(path.c_str(), &status);
    return stat(path.c_str(), &status);
  };
  co_await run_with_timeout(clock_, query_thread_.run(query_twice), timeout, -1);
}

Task<std::optional<uint64_t>> OwnCalls::read_cached_size(const Target& target) {
  const auto read_size = [path = make_path(target, /*name_index=*/2), inode = target.inode] {
    struct statx status{};
    const bool is_found =
        statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO | STATX_SIZE, &status) == 0 &&
        status.stx_ino == inode;
    return is_found ? std::optional<uint64_t>(status.stx_size) : std::nullopt;
  };
  return run_with_timeout(clock_, size_thread_.run(read_size), kTimeout, std::nullopt);
}

Task<> OwnCalls::reopen_file(InodeId inode) {
  const auto reopen = [path = make_path({inode}, /*name_index=*/3)] {
    return FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)).is_open();
  };
  co_await run_with_timeout(clock_, open_thread_.run(reopen), kTimeout, false);
}

bool OwnCalls::is_own_thread(pid_t thread_id) const {
  return is_changing_attributes(thread_id) || is_querying_attributes(thread_id) ||
         thread_id == size_thread_.get_thread_id() || thread_id == open_thread_.get_thread_id();
}

std::optional<InodeId> OwnCalls::parse_name(std::string_view name) {
  InodeId inode = 0;
  return absl::SimpleAtoi(std::string(name), &inode) ? std::optional(inode) : std::nullopt;
}

std::string OwnCalls::make_path(const Target& target, size_t name_index) const {
  if (!target.descriptor_path.empty()) return target.descriptor_path;
  return fmt::format("{}/{:0{}}", mount_point_, target.inode, NAME_MAX + 1 + name_index);
}

}  // namespace ldfs
