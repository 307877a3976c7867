#include "preload/mount_lookup.h"

#include <alloca.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <new>

#include "preload/next_function.h"
#include "preload/path_errors.h"
#include "preload/protocol.h"

namespace ldfs::preload {
namespace {

constexpr int kMaxLinkCount = 40;  // As in the kernel.
constexpr int kFuseMagic = 0x65735546;

// Returns nothing for a detached mount, or if the mount table is unavailable.
std::optional<bool> is_mount_device(const struct statx& status) {
  if (status.stx_dev_major != 0) return false;
  // The guard in this library's fopen() would call this function again after a failure.
  FILE* const table = get_next_function<::fopen>("fopen")("/proc/self/mountinfo", "re");
  if (!table) return std::nullopt;
  char* line = nullptr;
  size_t capacity = 0;
  std::optional<bool> is_mount;
  while (getline(&line, &capacity, table) > 0) {
    unsigned minor = 0;
    if (std::sscanf(line, "%*u %*u 0:%u", &minor) != 1 || minor != status.stx_dev_minor) continue;
    is_mount = std::strstr(line, " - fuse.ldfs ") != nullptr;
    break;
  }
  std::free(line);
  std::fclose(table);
  return is_mount;
}

bool is_disconnection(int error_number) {
  return error_number == ENOTCONN || error_number == ECONNABORTED;
}

// Directories have no ioctls, so an unlisted one of any FUSE file system counts.
bool is_mount_entry(const char* path, const struct statx& status) {
  if (const std::optional<bool> is_mount = is_mount_device(status)) return *is_mount;
  if (S_ISLNK(status.stx_mode)) return false;
  struct statfs file_system;
  return statfs(path, &file_system) == 0 ? file_system.f_type == kFuseMagic
                                         : is_disconnection(errno);
}

bool read_cached_status(int directory, const char* path, int flags, struct statx& status) {
  return statx(directory, path, flags | AT_STATX_DONT_SYNC, STATX_TYPE, &status) == 0;
}

struct LookupBuffers {
  MountPath result;
  PathBuffer full_path;
  PathBuffer original_path;
  PathBuffer link_target;
};

// Replaces the symbolic link that `buffers.full_path` has from `begin` to `end` with its target.
bool expand_link(const char* link_path, LookupBuffers& buffers, size_t begin, size_t end) {
  auto& [result, path, original, target] = buffers;
  target.fill('\0');
  if (readlink(link_path, target.data(), target.size() - 1) <= 0) return false;
  original = path;
  const int length = std::snprintf(path.data(), path.size(), "%.*s%s%s",
                                   target[0] == '/' ? 0 : static_cast<int>(begin), original.data(),
                                   target.data(), &original[end]);
  return length < PATH_MAX;
}

// As find_mount_path(). Returns whether it has set `buffers.result`.
bool resolve_mount_path(const char* path, LookupBuffers& buffers) {
  // The first component is the working directory or the root.
  PathBuffer& full_path = buffers.full_path;
  auto& [mount_point, remainder] = buffers.result;
  if (std::snprintf(full_path.data(), full_path.size(), "%s%s", path[0] == '/' ? "/." : "./",
                    path) >= PATH_MAX) {
    return false;
  }
  int link_count = 0;
  for (size_t end = 0; full_path[end] != '\0';) {
    const size_t begin = end + std::strspn(&full_path[end], "/");
    end = begin + std::strcspn(&full_path[begin], "/");
    mount_point = full_path;
    mount_point[end] = '\0';
    struct statx status;
    if (!read_cached_status(AT_FDCWD, mount_point.data(), AT_SYMLINK_NOFOLLOW, status)) break;
    if (is_mount_entry(mount_point.data(), status)) {
      std::strcpy(remainder.data(), &full_path[end]);
      return true;
    }
    if (!S_ISLNK(status.stx_mode)) continue;
    if (++link_count > kMaxLinkCount) break;
    if (!expand_link(mount_point.data(), buffers, begin, end)) break;
    end = 0;
  }
  return false;
}

}  // namespace

bool is_mount_descriptor(int descriptor) {
  struct statx status;
  if (!read_cached_status(descriptor, "", AT_EMPTY_PATH, status) || !S_ISREG(status.stx_mode))
    return false;
  if (const std::optional<bool> is_mount = is_mount_device(status)) return *is_mount;
  // The kernel refuses ioctls on another user's mount with EACCES.
  ReadFailure failure;
  return ioctl(descriptor, kGetReadFailure, &failure) == 0 || is_disconnection(errno) ||
         errno == EACCES;
}

bool has_anonymous_device(int descriptor) {
  struct statx status;
  return read_cached_status(descriptor, "", AT_EMPTY_PATH, status) && S_ISREG(status.stx_mode) &&
         status.stx_dev_major == 0;
}

bool is_program_on_mount() {
  constexpr const char* kPath = "/proc/self/exe";
  struct statx status;
  struct statfs file_system;
  return read_cached_status(AT_FDCWD, kPath, 0, status) && status.stx_dev_major == 0 &&
         statfs(kPath, &file_system) == 0 && file_system.f_type == kFuseMagic &&
         is_mount_device(status).value_or(true);
}

PathBuffer read_descriptor_path(int descriptor) {
  PathBuffer link_path{};
  std::snprintf(link_path.data(), link_path.size(), "/proc/self/fd/%d", descriptor);
  PathBuffer path{};
  return readlink(link_path.data(), path.data(), path.size() - 1) > 0 ? path : link_path;
}

std::optional<MountPath> find_mount_path(const char* path) {
  LookupBuffers buffers{};
  if (!resolve_mount_path(path, buffers)) return std::nullopt;
  return buffers.result;
}

bool is_mount_failure(const char* path, int error_number) {
  if (is_path_error(error_number)) return false;
  // Any file system's EACCES leads here, also on a small stack or in a signal handler.
  void* const mapping = mmap(nullptr, sizeof(LookupBuffers), PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  void* const memory = mapping != MAP_FAILED ? mapping : alloca(sizeof(LookupBuffers));
  LookupBuffers& buffers = *new (memory) LookupBuffers;
  char value = 0;
  const bool is_failure = resolve_mount_path(path, buffers) &&
                          (error_number != EACCES || getxattr(buffers.result.mount_point.data(),
                                                              kRefusalAttribute, &value, 1) == 1);
  if (mapping != MAP_FAILED) munmap(mapping, sizeof(LookupBuffers));
  return is_failure;
}

}  // namespace ldfs::preload
