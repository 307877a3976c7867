#include "mpiio/directory_entry.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <cerrno>
#include <climits>

#include "mpiio/error.h"

namespace ldfs::mpiio {
namespace {

constexpr int kMaxLinkCount = 40;  // As in the kernel.

bool read_identity(int directory, const char* name, FileIdentity& identity) {
  struct statx status{};
  if (statx(directory, name, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) != 0)
    return false;
  identity = {makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
  return true;
}

DirectoryEntry open_entry_at(int base_directory, const std::string& path) {
  const size_t name_index = path.rfind('/') + 1;
  const std::string parent_path = name_index == 0 ? "." : path.substr(0, name_index);
  FileDescriptor directory(
      openat(base_directory, parent_path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  check_system_call(directory.is_open(), "open of the file's directory");
  return {std::move(directory), path.substr(name_index)};
}

}  // namespace

FileIdentity get_file_identity(const FileDescriptor& descriptor) {
  FileIdentity identity;
  check_system_call(read_identity(descriptor.get(), "", identity), "statx");
  return identity;
}

DirectoryEntry open_entry(const std::string& path) { return open_entry_at(AT_FDCWD, path); }

DirectoryEntry open_target_entry(const std::string& path) {
  DirectoryEntry entry = open_entry(path);
  for (int link_count = 0; link_count < kMaxLinkCount; ++link_count) {
    std::array<char, PATH_MAX + 1> target{};
    if (readlinkat(entry.directory.get(), entry.name.c_str(), target.data(), PATH_MAX) < 0) break;
    entry = open_entry_at(entry.directory.get(), target.data());
  }
  return entry;
}

void remove_entry(const DirectoryEntry& entry, FileIdentity identity) {
  FileIdentity current_identity;
  if (!read_identity(entry.directory.get(), entry.name.c_str(), current_identity)) {
    check_system_call(errno == ENOENT, "statx");
  } else if (current_identity == identity) {
    check_system_call(
        unlinkat(entry.directory.get(), entry.name.c_str(), 0) == 0 || errno == ENOENT, "unlink");
  }
}

}  // namespace ldfs::mpiio
